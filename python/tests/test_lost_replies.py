"""Writes to a bucket whose replies do not arrive."""

import http.client
import json
import re
import shutil
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from conftest import COMMAND, Catalogue, command, eventually, files
from object_store import ObjectStore


class Proxy(ThreadingHTTPServer):
    """Passes requests on to the store, and spoils the first that `is_target`."""

    def __init__(self, store: ObjectStore) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.store = store.variables["AWS_ENDPOINT_URL"].removeprefix("http://")
        self.is_target: Callable[[str], bool] = lambda request: False
        self.meanwhile: Callable[[], object] = lambda: None
        self.fault = "reset after"
        self.spoiled: list[str] = []


class Relay(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Proxy

    def relay(self) -> None:
        proxy, request = self.server, f"{self.command} {self.path}"
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_spoiled = proxy.is_target(request) and not proxy.spoiled
        if is_spoiled:
            proxy.spoiled.append(request)
            if proxy.fault == "reset before":
                return self.reset()
        elif request in proxy.spoiled and "uploadId" in request and proxy.fault != "reset before":
            return self.reply(404, [], b"<Error><Code>NoSuchUpload</Code></Error>")
        store = http.client.HTTPConnection(proxy.store)
        store.request(self.command, self.path, body, dict(self.headers))
        answer = store.getresponse()
        contents = answer.read()
        store.close()
        if is_spoiled:
            proxy.meanwhile()
        if not is_spoiled or proxy.fault == "none":
            return self.reply(answer.status, answer.getheaders(), contents)
        return self.reply(504, [], b"") if proxy.fault == "timeout" else self.reset()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def reply(self, status: int, headers: list[tuple[str, str]], body: bytes) -> None:
        self.send_response_only(status)
        named = {"content-length": str(len(body))} | {key.lower(): it for key, it in headers}
        for name in named.keys() - {"connection", "transfer-encoding"}:
            self.send_header(name, named[name])
        self.end_headers()
        self.wfile.write(body)

    def reset(self) -> None:
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        socket.close(self.connection.detach())
        self.close_connection = True


@pytest.fixture
def proxy(store: ObjectStore, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Proxy]:
    monkeypatch.chdir(tmp_path)
    with Proxy(store) as server:
        threading.Thread(target=server.serve_forever).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        yield server
        server.shutdown()
    assert server.spoiled


def train(catalogue: Catalogue, out: str, seed: int) -> str:
    trained = command("train", catalogue.test, "--epochs", 1, "--seed", seed, "--out", out)
    return str(trained["fingerprint"])


def is_pointer(request: str) -> bool:
    return request.startswith("PUT") and request.endswith("current.json")


@pytest.mark.parametrize("fault", ["reset before", "reset after", "timeout"])
def test_a_model_is_published_once_although_its_pointer_gets_no_reply(
    proxy: Proxy, store: ObjectStore, catalogue: Catalogue, fault: str
) -> None:
    proxy.is_target, proxy.fault = is_pointer, fault
    out = f"s3://shop/once/{fault}"
    assert train(catalogue, out, 1) == command("predict", out, catalogue.test)["fingerprint"]
    assert b'"model-1-' in store.get(f"once/{fault}/current.json")


@pytest.mark.parametrize("fault", ["reset after", "timeout"])
def test_a_writer_without_a_reply_leaves_a_later_model_in_place(
    proxy: Proxy, catalogue: Catalogue, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    out, later = f"s3://shop/later/{fault}", []

    def replace() -> None:
        monkeypatch.setenv("TMPDIR", str(Path.cwd()))
        later.append(train(catalogue, out, 3))

    train(catalogue, out, 1)
    proxy.is_target, proxy.fault, proxy.meanwhile = is_pointer, fault, replace
    assert train(catalogue, out, 2) not in later
    assert [command("predict", out, catalogue.test)["fingerprint"]] == later


@pytest.mark.parametrize("fault", ["reset before", "reset after", "timeout"])
def test_an_upload_in_parts_outlasts_the_loss_of_its_last_reply(
    proxy: Proxy, store: ObjectStore, catalogue: Catalogue, fault: str
) -> None:
    proxy.is_target = lambda request: request.startswith("POST") and "uploadId" in request
    proxy.fault = fault
    copies = [shutil.copytree(catalogue.train, name) for name in "ab"]
    for out in "answers.csv", f"s3://shop/parts/{fault}.csv":
        command("predict", catalogue.model, *copies, "--top", 70, "--out", out)
    assert store.get(f"parts/{fault}.csv") == Path("answers.csv").read_bytes()


@pytest.mark.parametrize("options", [[], ["--force"]])
def test_a_job_that_is_deleted_while_it_is_archived_leaves_no_part_of_a_model(
    proxy: Proxy, store: ObjectStore, catalogue: Catalogue, options: list[str]
) -> None:
    proxy.is_target = lambda request: request.startswith("PUT") and "weights" in request
    proxy.meanwhile = lambda: time.sleep(4)
    archive, cluster = f"deleted-{len(options)}", ("--cluster", "cluster")
    nodes = "--nodes", 2, "--memory", "128MiB"
    command("cluster", "up", "--dir", "cluster", *nodes, "--archive", f"s3://shop/{archive}")
    try:
        job = command("submit", catalogue.test, "--name", "weekly", *cluster)["job"]
        eventually(lambda: proxy.spoiled)
        command("delete", job, *options, *cluster)
        eventually(lambda: any(it.endswith("current.json") for it in store.keys(f"{archive}/")))
    finally:
        command("cluster", "down", *cluster)


def test_an_upload_that_the_store_has_spoilt_replaces_no_model(
    proxy: Proxy, store: ObjectStore, catalogue: Catalogue
) -> None:
    out = "s3://shop/spoilt"
    first = train(catalogue, out, 1)
    proxy.is_target = lambda request: request.startswith("PUT") and "catalogue.bin" in request
    proxy.fault = "none"
    proxy.meanwhile = lambda: store.put(proxy.spoiled[0].removeprefix("PUT /shop/"), b"spoilt")
    words = [COMMAND, "train", catalogue.test, "--epochs", "1", "--out", out]
    assert "is not saved" in subprocess.run(words, capture_output=True, text=True).stderr
    assert command("predict", out, catalogue.test)["fingerprint"] == first


@pytest.mark.parametrize("fault", ["reset before", "reset after", "timeout"])
def test_a_file_without_a_reply_is_written_unless_a_later_one_is_there(
    proxy: Proxy, store: ObjectStore, catalogue: Catalogue, fault: str
) -> None:
    key = f"single/{fault}.csv"

    def write(top: int, out: str = f"s3://shop/{key}") -> None:
        command("predict", catalogue.model, catalogue.test, "--top", top, "--out", out)

    write(1)
    proxy.is_target = lambda request: request.startswith("PUT")
    proxy.fault, proxy.meanwhile = fault, lambda: write(3)
    write(2)
    write(2 if fault == "reset before" else 3, "answers.csv")
    assert store.get(key) == Path("answers.csv").read_bytes()


def run_together(*job: object, name: str) -> str:
    """Runs three machines, which must all succeed. Returns their logs."""
    words = [COMMAND, "run", *job, "--state", "state", "--out", f"s3://shop/{name}", "--nodes", 3]
    # At this rate, a model of a few megabytes is worth sharing.
    words += ["--link-rate", "200Mbit", "--memory", "256MiB", "--threads", 1]
    words += ["--listen", "127.0.0.1:0", "--dir", "disks"]
    with open("log", "a") as log:
        machines = [subprocess.Popen(list(map(str, words)), stderr=log) for _ in range(3)]
    try:
        assert [it.wait(300) for it in machines] == [0] * 3, Path("log").read_text()
    finally:
        for machine in machines:
            machine.kill()
    return Path("log").read_text()


@pytest.fixture(scope="module")
def wordy(tmp_path_factory: pytest.TempPathFactory) -> tuple[list[object], Path]:
    """A job whose `words.json` is sent in parts, and the model that `train` makes of it."""
    folder = tmp_path_factory.mktemp("wordy")
    words = [f"{'long' * 10}{number}" for number in range(240_000)]
    rows = [f"{row % 4},{' '.join(words[row // 2 :: 4000])}\n" for row in range(8000)]
    (folder / "rows.csv").write_text("label,text\n" + "".join(rows))
    job = [folder / "rows.csv", "--label-column", "label", "--text-column", "text"]
    job += ["--ngrams", 1, "--epochs", 2]
    command("train", *job, "--out", folder / "model")
    assert (folder / "model/words.json").stat().st_size > 8 << 20
    return job, folder / "model"


@pytest.mark.parametrize("fault", ["reset before", "reset after", "flipped", "longer"])
def test_machines_that_share_a_model_publish_only_what_they_have_read_back(
    proxy: Proxy, store: ObjectStore, wordy: tuple[list[object], Path], fault: str
) -> None:
    (job, expected), name = wordy, f"shared/{fault.replace(' ', '-')}"
    proxy.is_target = lambda request: request.startswith("POST") and "json?uploadId" in request
    proxy.fault, words = fault, (expected / "words.json").read_bytes()
    spoilt = {"flipped": words[:-1] + b"?", "longer": words + b" "}.get(fault)
    if spoilt:
        proxy.fault = "none"
        proxy.meanwhile = lambda: store.put(re.split("/shop/|[?]", proxy.spoiled[0])[1], spoilt)
    log = run_together(*job, name=name)
    assert "nodes share the model's files" in log and "reading back" in log
    assert not spoilt or "does not give this file back" in log
    store.copy_out(f"{name}/{json.loads(store.get(f'{name}/current.json'))['folder']}", Path("out"))
    assert files(Path("out")) == files(expected)
