"""`rotamax serve`, through real sockets and a real Triton client."""

import http.client
import json
import os
import re
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pandas as pd
import pytest
import tritonclient.http as triton
from conftest import COMMAND, command, eventually, examples
from tritonclient.utils import InferenceServerException

import rotamax
from rotamax import Client, Model


class Server:
    def __init__(self, process):
        self.process = process
        self.address = urlsplit(json.loads(process.stdout.readline())["url"]).netloc

    def connect(self):
        return http.client.HTTPConnection(self.address, timeout=120)

    def ask(self, path, body=None, headers=None, connection=None):
        """The status and the body of the answer to a GET, or to a POST if there is a `body`."""
        connection = connection or self.connect()
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        connection.request("GET" if body is None else "POST", path, body, headers or {})
        response = connection.getresponse()
        text = response.read().decode()
        is_json = response.getheader("content-type") == "application/json"
        return response.status, json.loads(text) if is_json else text

    def metric(self, name):
        found = re.search(rf"^rotamax_serve_{re.escape(name)} (.*)", self.ask("/metrics")[1], re.M)
        return float(found[1]) if found else 0

    def peak_bytes(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10


@contextmanager
def serving(model, *options):
    words = [COMMAND, "--json", "serve", model, "--listen=127.0.0.1:0", "--threads=2", *options]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as process:
        try:
            yield Server(process)
            process.terminate()
            assert process.wait(60) == 0
        finally:
            process.kill()


@pytest.fixture(scope="module")
def compact(catalogue, tmp_path_factory):
    file = tmp_path_factory.mktemp("serve") / "model.rmx"
    command("compact", catalogue.model, "--out", file)
    return file


@pytest.fixture(scope="module")
def lines(catalogue):
    return [line.partition(" ")[2] for line in catalogue.test.read_text().splitlines()]


@pytest.fixture(scope="module")
def server(compact):
    with serving(compact, "--name=shop", "--max-request=1MiB") as server:
        yield server


def test_it_answers_as_predict_does(server, catalogue, compact, lines):
    expected = command("predict", compact, catalogue.test, "--top", 3)["predictions"]
    objects = [{i: float(v) for i, v in (p.split(":") for p in line.split())} for line in lines]
    for rows in lines, objects, lines[:1], []:
        status, answer = server.ask("/predict", {"rows": rows, "top": 3})
        assert (status, answer["fingerprint"]) == (200, catalogue.fingerprint)
        assert answer["predictions"] == expected[: len(rows)]
    chunks = iter([b'{"rows": ', json.dumps(lines[:1]).encode(), b"}"])
    assert server.ask("/predict", chunks)[1]["predictions"] == [expected[0][:1]]
    assert server.ask("/health") == (200, {"ready": True})
    assert server.metric("rows_total") > 2 * len(lines)


def test_a_number_is_no_index_for_a_model_whose_names_replaced_other_numbers(tmp_path):
    frame = pd.DataFrame([[1.0, 0.0], [0.0, 1.0]] * 10, columns=[1, 0])
    rotamax.train(frame, ["a", "b"] * 10, feature_names=["x", "y"], out=tmp_path / "model")
    command("compact", tmp_path / "model", "--out", tmp_path / "model.rmx")
    with serving(tmp_path / "model.rmx") as server:
        assert server.ask("/predict", {"rows": [{"x": 1}]})[0] == 200
        status, answer = server.ask("/predict", {"rows": [{"1": 1}]})
        assert status == 400 and "is not the name of a feature" in str(answer)


def test_a_cluster_job_is_compacted_and_served(cluster, catalogue, compact, lines, tmp_path):
    client = Client(cluster)
    job = client.wait(client.submit(catalogue.train, **catalogue.OPTIONS), progress=False)
    try:
        command("compact", job.id, "--cluster", cluster, "--out", tmp_path / "there")
        assert (tmp_path / "there").read_bytes() == compact.read_bytes()
        expected = command("predict", catalogue.model, catalogue.test, "--top", 1)["predictions"]
        for model in [str(job.id), "--cluster", cluster], [catalogue.model]:
            with serving(*model) as server:
                assert server.ask("/predict", {"rows": lines})[1]["predictions"] == expected
                assert server.ask("/reload", b"")[1]["fingerprint"] == catalogue.fingerprint
    finally:
        client.delete(job)


def test_health_fails_when_predictions_do(cluster, catalogue):
    client = Client(cluster)
    job = client.wait(client.submit(catalogue.test, epochs=1), progress=False)
    with serving(str(job.id), "--cluster", cluster) as server:
        assert server.ask("/health")[0] == 200
        client.delete(job)
        eventually(lambda: server.ask("/predict", {"rows": ["1:1"]})[0] != 200)
        eventually(lambda: server.ask("/health") == (503, {"ready": False}), 30)
        assert server.ask("/v2/health/ready")[0] == server.ask("/v2/models/model/ready")[0] == 503
        assert server.ask("/v2/health/live")[0] == 200


def test_a_folder_that_is_overwritten_in_place_is_read_again(catalogue, tmp_path):
    shutil.copytree(catalogue.model, tmp_path / "served")
    new = rotamax.train(catalogue.train, **catalogue.OPTIONS, seed=1)
    new.save(tmp_path / "new")
    with serving(tmp_path / "served") as server:
        for file in filter(Path.is_file, (tmp_path / "new").rglob("*")):
            shutil.copyfile(file, tmp_path / "served" / file.relative_to(tmp_path / "new"))
        eventually(lambda: server.ask("/model")[1]["fingerprint"] == new.fingerprint, 30)


def test_a_matrix_is_read_by_position_even_if_a_name_is_a_number(tmp_path):
    X, y = np.eye(3, dtype=np.float32), ["a", "b", "c"]
    model = rotamax.train(np.tile(X, (30, 1)), y * 30, feature_names=["2", "cup", "0"])
    model.save(tmp_path / "m")
    with serving(tmp_path / "m") as server:
        client = triton.InferenceServerClient(server.address)
        labels = client.infer("model", [tensor("rows", X, "FP32", True)]).as_numpy("labels")
        assert [label.decode() for label in labels[:, 0]] == y
        halves = client.infer("model", [tensor("rows", X.astype(np.float16), "FP16", True)])
        assert halves.as_numpy("labels").tolist() == labels.tolist()
        with pytest.raises(InferenceServerException, match="2 columns, but the model has 3"):
            client.infer("model", [tensor("rows", X[:, :2], "FP32", True)])
        assert server.ask("/predict", {"rows": [{"2": 1}]})[1]["predictions"][0][0]["label"] == "a"
        assert server.ask("/predict", {"rows": [{"1": 1}]})[0] == 400


def tensor(name, values, datatype, binary):
    values = np.array(values, object if datatype == "BYTES" else None)
    return triton.InferInput(name, values.shape, datatype).set_data_from_numpy(values, binary)


@pytest.mark.parametrize("binary", [True, False])
def test_a_triton_client(server, catalogue, compact, lines, binary):
    client = triton.InferenceServerClient(server.address)
    assert client.is_server_live() and client.is_server_ready()
    assert client.is_model_ready("shop") and not client.is_model_ready("other")
    assert client.get_server_metadata()["name"] == "rotamax"
    assert client.get_model_metadata("shop")["versions"] == [catalogue.fingerprint]

    X = catalogue.X_test[:20]
    expected = Model.load(compact).predict(X, top=2)
    outputs = [triton.InferRequestedOutput(name, binary) for name in ("labels", "probabilities")]
    for rows in (
        tensor("rows", lines[:20], "BYTES", binary),
        tensor("rows", X.toarray().astype(np.float32), "FP32", binary),
    ):
        for wanted in outputs, None:
            result = client.infer(
                "shop", [rows], catalogue.fingerprint, wanted, "r1", parameters={"top": 2}
            )
            assert result.get_response()["id"] == "r1"
            assert result.get_response()["model_version"] == catalogue.fingerprint
            labels = np.char.decode(result.as_numpy("labels").astype(bytes))
            assert labels.tolist() == expected.labels.tolist()
            np.testing.assert_allclose(
                result.as_numpy("probabilities"), expected.probabilities, 1e-6
            )
    with pytest.raises(InferenceServerException, match="only the model `shop`"):
        client.infer("shop", [rows], model_version="1")


def test_a_table_model_takes_objects_and_columns(tmp_path):
    rows = [f"{kind},red cup,{brand},{price}" for kind, brand, price in TABLE] * 40
    (tmp_path / "t.csv").write_text("\n".join(["kind,title,brand,price", *rows]))
    columns = "--text-column=title", "--category-column=brand", "--number-column=price"
    command("train", tmp_path / "t.csv", "--label-column=kind", *columns, "--out", tmp_path / "m")
    command("compact", tmp_path / "m", "--out", tmp_path / "m.rmx")
    kinds, brands, prices = map(list, zip(*TABLE, strict=True))
    with serving(tmp_path / "m.rmx") as server:
        rows = [{"title": "cup", "brand": brand, "price": price} for _, brand, price in TABLE]
        answer = server.ask("/predict", {"rows": rows})[1]
        assert [row[0]["label"] for row in answer["predictions"]] == kinds
        status, answer = server.ask("/predict", {"rows": [{"title": "cup", "brnad": "acme"}]})
        assert status == 400 and "`brand`" in answer["error"] and "brnad" in answer["error"]
        assert server.ask("/predict", {"rows": [{"title": "cup"}, rows[0] | {"sku": 1}]})[0] == 200
        client = triton.InferenceServerClient(server.address)
        advertised = client.get_model_metadata("model")["inputs"]
        cells = {"title": ["cup"], "brand": ["acme"], "price": [900.0]}
        inputs = [tensor(it["name"], cells[it["name"]], it["datatype"], True) for it in advertised]
        assert client.infer("model", inputs).as_numpy("labels").tolist() == [[b"dear"]]
        for binary in True, False:
            inputs = [
                tensor("title", ["cup"] * 3, "BYTES", binary),
                tensor("brand", brands, "BYTES", binary),
                tensor("price", prices, "INT64", binary),
            ]
            labels = client.infer("model", inputs).as_numpy("labels")
            assert [label.decode() for label in labels[:, 0]] == kinds


TABLE = [("cheap", "acme", -2), ("dear", "acme", 900), ("other", "zeta", 900)]
INFER = "/v2/models/shop/infer"


def rows_input(**changes):
    return {
        "inputs": [{"name": "rows", "datatype": "BYTES", "shape": [1], "data": ["1:1"]} | changes]
    }


BAD_REQUESTS = [
    ("/predict", b"", 400),
    ("/predict", b"\xff\xfe", 400),
    ("/predict", b'{"rows": [{"1": ' + b"[" * 100_000 + b"]" * 100_000 + b"}]}", 400),
    ("/predict", {"rows": ["1:1"], "tpo": 1}, 400),
    ("/predict", {"rows": ["1:1"], "top": 0}, 400),
    ("/predict", {"rows": ["1:1"], "top": -1}, 400),
    ("/predict", {"rows": [7]}, 400),
    ("/predict", {"rows": ["1:nan"]}, 400),
    ("/predict", {"rows": ["1:1 " * 100_000]}, 400),
    ("/predict", {"rows": [""] * 100_001}, 413),
    ("/predict", {"rows": [""] * 100_000, "top": 2**32 - 1}, 413),
    ("/predict", b" " * (20 << 20), 413),
    ("/predict", None, 405),
    ("/elsewhere", None, 404),
    (INFER, {"inputs": []}, 400),
    (INFER, rows_input(shape=[]), 400),
    (INFER, rows_input(shape=[2]), 400),
    (INFER, rows_input(shape=[2**62]), 413),
    (INFER, rows_input(shape=[2**62, 2**62], datatype="FP32"), 400),
    (INFER, rows_input(shape=[1, 1], datatype="FP32"), 400),
    (INFER, rows_input(datatype="FP8"), 400),
    (INFER, rows_input(data=None, parameters={"binary_data_size": 9}), 400),
    (INFER, rows_input() | {"outputs": [{"name": "scores"}]}, 400),
    (INFER, rows_input() | {"parameters": {"min_probabilty": 0.9}}, 400),
    (INFER, rows_input() | {"top": 3}, 400),
    (INFER, rows_input(parameters={"top": 3}), 400),
    (INFER, rows_input() | {"outputs": [{"name": "labels", "parameters": {"top": 3}}]}, 400),
]


@pytest.mark.parametrize("case", range(len(BAD_REQUESTS)))
def test_a_bad_request_gets_a_4xx(server, case):
    path, body, status = BAD_REQUESTS[case]
    assert server.ask(path, body)[0] == status
    assert server.ask(INFER, rows_input())[0] == 200


def test_what_other_clients_add_to_a_request_is_accepted(server):
    added = {"model_name": "shop", "parameters": {"content_type": "np", "headers": None}}
    assert server.ask(INFER, rows_input(parameters={"content_type": "str"}) | added)[0] == 200


def test_overload_gets_a_503_and_spares_single_rows(compact, lines):
    with serving(compact, "--max-request=2MiB", "--request-memory=16MiB") as server:
        # These two declare large bodies and send nothing, which takes all the memory.
        stalled = [server.connect(), server.connect()]
        for connection in stalled:
            connection.request("POST", "/predict", headers={"Content-Length": str(2 << 20)})
        eventually(lambda: server.metric("reserved_bytes") > 15 << 20)
        batch = json.dumps({"rows": (lines * 100)[:5000]}).encode()
        assert server.ask("/predict", batch)[0] == 503
        assert server.ask("/predict", {"rows": lines[:1]})[0] == 200
        for connection in stalled:
            connection.close()
        eventually(lambda: server.metric("reserved_bytes") == 0)

        before = server.peak_bytes()
        with ThreadPoolExecutor(200) as pool:
            statuses = set(pool.map(lambda _: server.ask("/predict", batch)[0], range(600)))
        assert 200 in statuses and statuses <= {200, 503}
        assert server.peak_bytes() - before < 100 << 20 < 200 * len(batch)
        eventually(lambda: server.metric("reserved_bytes") == 0)


def test_replacing_the_model_fails_no_request(catalogue, compact, lines, tmp_path):
    served, other = tmp_path / "served", tmp_path / "other"
    shutil.copy(compact, served)
    new = rotamax.train(catalogue.train, epochs=1, seed=1).compact(other)
    expected = {
        answer["fingerprint"]: answer["predictions"]
        for answer in (command("predict", m, catalogue.test, "--top", 1) for m in (compact, other))
    }
    stop = threading.Event()

    def keep_asking(rows):
        connection, seen = server.connect(), set()
        while not stop.is_set():
            status, answer = server.ask("/predict", {"rows": lines[:rows]}, connection=connection)
            assert status == 200
            assert answer["predictions"] == expected[answer["fingerprint"]][:rows]
            seen.add(answer["fingerprint"])
        return seen

    def current():
        return server.ask("/model")[1]["fingerprint"]

    with serving(served) as server, ThreadPoolExecutor() as pool:
        clients = [pool.submit(keep_asking, rows) for rows in (1, 1, 200)]
        try:
            # Overwritten in place, as `cp` does, and first with half a file.
            served.write_bytes(other.read_bytes()[:1000])
            eventually(lambda: server.metric('reloads_total{result="failed"}'))
            assert server.ask("/reload", b"")[0] == 409
            assert current() == catalogue.fingerprint
            served.write_bytes(other.read_bytes())
            eventually(lambda: current() == new.fingerprint)
            command("compact", catalogue.model, "--out", served)
            eventually(lambda: current() == catalogue.fingerprint)
        finally:
            stop.set()
        assert all(client.result() == set(expected) for client in clients)


def test_a_request_that_is_open_at_sigterm_is_answered(compact):
    with serving(compact) as server:
        body, connection = b'{"rows": ["1:1"]}'.ljust(100_000), server.connect()
        connection.request("POST", "/predict", headers={"Content-Length": str(len(body))})
        eventually(lambda: server.metric("reserved_bytes"))
        os.kill(server.process.pid, signal.SIGTERM)
        host, port = server.address.split(":")

        def is_closed():
            with socket.socket() as probe:
                return probe.connect_ex((host, int(port))) != 0

        eventually(is_closed)
        connection.send(body)
        assert connection.getresponse().status == 200
        server.process.wait(60)


def test_other_machines_need_a_token_and_tls(compact, tmp_path):
    token, cert, key = (tmp_path / name for name in ("token", "cert.pem", "key.pem"))
    token.write_text("correct-horse-battery\n")
    openssl = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost".split()
    subprocess.run([*openssl, "-keyout", key, "-out", cert], check=True, capture_output=True)
    secret, tls = ["--token-file", token], ["--tls-cert", cert, "--tls-key", key]
    for options in [], secret, tls:
        words = [COMMAND, "serve", compact, "--listen=0.0.0.0:0", *options]
        assert subprocess.run(words, capture_output=True, timeout=60).returncode == 2

    with serving(compact, *secret, *tls) as server:

        def status(path, body=None, token=None):
            context = ssl.create_default_context(cafile=cert)
            port = int(server.address.split(":")[1])
            connection = http.client.HTTPSConnection("localhost", port, context=context)
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            return server.ask(path, body, headers, connection)[0]

        assert status("/predict", {"rows": []}, "correct-horse-battery") == 200
        assert status("/predict", {"rows": []}, "correct-horse-batterx") == 401
        assert status("/reload", b"") == status("/metrics") == status("/v2/models/model") == 401
        assert status("/health") == status("/v2/health/ready") == 200


def test_clients_without_the_token_cannot_hold_every_connection(compact, tmp_path):
    (tmp_path / "token").write_text("correct-horse-battery\n")
    headers = {"Authorization": "Bearer correct-horse-battery"}
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, 8192), hard))
    with serving(compact, "--token-file", tmp_path / "token") as server:
        early, late = server.connect(), http.client.HTTPConnection(server.address, timeout=30)
        assert server.ask("/predict", {"rows": []}, headers, early)[0] == 200
        strangers = [server.connect() for _ in range(4095)]
        for connection in strangers[:2000]:
            connection.connect()
        for connection in strangers[2000:]:
            assert server.ask("/health", connection=connection)[0] == 200
        for connection in late, early:
            assert server.ask("/predict", {"rows": []}, headers, connection)[0] == 200
        for connection in strangers:
            connection.close()


def test_the_triton_example_in_the_documentation(compact):
    with serving(compact) as server:
        code = examples("serving.md")["The Open Inference Protocol"]
        exec(code.replace("localhost:8080", server.address), {})


@contextmanager
def serving_column(folder, name, values, kind):
    """Serves a model of one column, in which each value's class is its place among them."""
    table = pd.DataFrame({name: np.tile(values, 20), "label": np.tile(range(len(values)), 20)})
    table.to_parquet(folder / "rows.parquet")
    command("train", folder / "rows.parquet", f"--{kind}-column", name, "--out", folder / "model")
    with serving(folder / "model") as server:
        yield server, triton.InferenceServerClient(server.address)


@pytest.mark.parametrize("binary", [True, False])
def test_a_large_float32_is_the_category_that_it_is_in_parquet(binary, tmp_path):
    values = np.array([123456790, 987654300, 555555500, 0.1], np.float32)
    with serving_column(tmp_path, "code", values, "category") as (_, client):
        labels = client.infer("model", [tensor("code", values, "FP32", binary)]).as_numpy("labels")
        assert list(map(int, labels[:, 0])) == [0, 1, 2, 3]


def test_a_vector_is_a_json_array_or_a_row_of_a_tensor(tmp_path):
    vectors = np.eye(3, dtype=np.float32)
    table = {"photo": np.tile(vectors, (20, 1))}
    rotamax.train(table, [0, 1, 2] * 20, vector_column="photo").save(tmp_path / "model")
    with serving(tmp_path / "model") as server:
        client = triton.InferenceServerClient(server.address)
        for binary in True, False:
            answer = client.infer("model", [tensor("photo", vectors, "FP32", binary)])
            assert list(map(int, answer.as_numpy("labels")[:, 0])) == [0, 1, 2]
        rows = [{"photo": [0, 1.0, 0]}, {"photo": None}]
        assert server.ask("/predict", {"rows": rows})[1]["predictions"][0][0]["label"] == "1"
        status, refusal = server.ask("/predict", {"rows": [{"photo": [0, 1]}]})
        assert status == 400 and "has length 2" in str(refusal)


def test_a_long_number_in_json_keeps_all_its_digits(tmp_path):
    values = [str(10**21 + 1), str(10**21 + 2), "0.12345678901234567891", "0.12345678901234567892"]
    with serving_column(tmp_path, "code", values, "category") as (server, _):
        rows = ",".join(f'{{"code": {value}}}' for value in values)
        answer = server.ask("/predict", f'{{"rows": [{rows}]}}'.encode())[1]
        assert [row[0]["label"] for row in answer["predictions"]] == list("0123")
        for name, data in ("code", ",".join(values)), ("rows", rows):
            column = f'{{"name": "{name}", "shape": [4], "datatype": "BYTES", "data": [{data}]}}'
            answer = server.ask("/v2/models/model/infer", f'{{"inputs": [{column}]}}'.encode())[1]
            assert answer["outputs"][0]["data"] == list("0123")


@pytest.mark.parametrize("name", ["title", "rows"])
def test_the_only_text_column_of_a_table_is_listed_and_may_have_tabs(name, tmp_path):
    values = ["cup\tnew", "kite\tnew", "shoe\tnew"]
    with serving_column(tmp_path, name, values, "text") as (_, client):
        assert [it["name"] for it in client.get_model_metadata("model")["inputs"]] == [name]
        labels = client.infer("model", [tensor(name, values, "BYTES", True)]).as_numpy("labels")
        assert list(map(int, labels[:, 0])) == [0, 1, 2]
