"""Ordinary tests of bugs that are fixed, which need the real clusters of this folder."""

import json
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from sklearn.datasets import dump_svmlight_file

from .clusters import MIB, PATIENT, PROGRAM, attempt, eventually, run, write_connection, write_table


class _FailingRelay:
    """Stands in for a node that is out of reach, then answers, and then hears nothing more.

    It drops all that clients send once the node has sent `last_words`.
    """

    def __init__(self, node: str, away_seconds: float, last_words: bytes):
        host, port = node.split(":")
        self._node, self._last_words = (host, int(port)), last_words
        self._listener = socket.socket()
        self._listener.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.has_answered = False
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._serve, args=[away_seconds])
        self._thread.start()

    def close(self):
        self._closed.set()
        self._thread.join()

    def _serve(self, away_seconds: float):
        self._closed.wait(away_seconds)
        self._listener.listen()
        other_end, heard = {}, {}
        while not self._closed.is_set():
            for ready in select.select([self._listener, *other_end], [], [], 0.1)[0]:
                if ready is self._listener:
                    client, node = ready.accept()[0], socket.create_connection(self._node)
                    other_end |= {client: node, node: client}
                    heard[node] = b""
                    continue
                data = b""
                with suppress(OSError):
                    data = ready.recv(1 << 16)
                    if ready in heard:
                        heard[ready] += data
                        self.has_answered |= self._last_words in heard[ready]
                    if ready in heard or not self.has_answered:
                        other_end[ready].sendall(data)
                if not data:
                    del other_end[ready]
        self._listener.close()


def test_a_command_by_name_gives_up_in_time(plain_cluster, rows, clean_up):
    cluster, name = plain_cluster(), "weekly-model"
    cluster.run("submit", rows, "--epochs", 1, "--name", name, "--wait")
    leader = cluster.run("cluster", "status")["leader"]
    address = cluster.addresses[int(leader.removeprefix("node-"))]
    relay = _FailingRelay(address, away_seconds=11, last_words=name.encode())
    clean_up.callback(relay.close)

    connection = write_connection(Path("relay.toml"), [relay.address])
    outcome = attempt("status", name, "--cluster", connection)
    assert relay.has_answered and outcome.status in (0, 1), outcome
    assert outcome.seconds <= 30, f"`status NAME` gave up after {outcome.seconds:.0f} s"


def test_tune_warns_of_copies_in_rows_that_it_does_not_keep():
    texts = [" ".join(f"k{text}x{word}" for word in range(10)) for text in range(100)]
    write_table("rows.csv", "label,text", ((row % 2, texts[row % 100]) for row in range(100_000)))
    for memory in "2GiB", "96MiB":
        options = ["--try", "C=1,2", "--hold-out", 2, "--epochs", 1, "--threads", 2]
        outcome = attempt("tune", "rows.csv", *options, "--memory", memory, "--out", memory)
        assert outcome.status == 0, outcome.error
        assert "held out together" in " ".join(outcome.error.split()), memory


def test_old_records_are_refused_before_anything_changes(local_cluster):
    cluster, key = local_cluster(nodes=2, options=PATIENT), "rotamax/history"
    cluster.kill(*cluster.nodes)
    get = ["etcd-0", "get", key, "--print-value-only"]
    record = json.loads(eventually("etcd answers", lambda: cluster.etcdctl(*get)))
    old = json.dumps(record | {"version": 2})
    eventually("etcd has the old record", lambda: cluster.etcdctl("etcd-0", "put", key, old))
    shutil.rmtree(cluster.folder / "nodes")
    files = [path for path in cluster.folder.iterdir() if path.is_file()]
    before = [path.read_bytes() for path in files]
    # It leaves etcd as it finds it: first running, and then not.
    for running in 3, 0:
        outcome = attempt("cluster", "up", "--dir", cluster.folder, "--nodes", 3)
        assert outcome.status != 0 and "version 2" in outcome.error, outcome.error
        assert [path.read_bytes() for path in files] == before
        assert not (cluster.folder / "nodes").exists()
        assert run("cluster", "down", "--dir", cluster.folder)["ended"] == running


def test_a_cluster_whose_nodes_have_no_folders_starts_again(local_cluster):
    cluster = local_cluster(nodes=2, options=PATIENT)
    run("cluster", "down", "--dir", cluster.folder)
    shutil.rmtree(cluster.folder / "nodes")
    assert run("cluster", "up", "--dir", cluster.folder, "--nodes", 3)["nodes"] == 3


def test_compact_does_not_hold_the_vocabulary(local_cluster):
    # The memory went to the terms' names, so a few long terms do what many short ones do.
    with open("rows.tsv", "w") as file:
        for row in range(6000):
            words = (f"w{20 * row + word:0199}" for word in range(20))
            print(f"c{row % 4}", " ".join(words), sep="\t", file=file)
    options = ["rows.tsv", "--ngrams", 3, "--min-count", 1, "--epochs", 1]
    assert run("train", *options, "--threads", 2, "--out", "model")["features"] > 300_000
    cluster = local_cluster(nodes=2, memory="1GiB", options=PATIENT)
    job = cluster.run("submit", *options, "--wait")["job"]
    here = attempt("compact", "model", "--out", "here.rmx")
    there = cluster.attempt("compact", job, "--out", "there.rmx")
    for outcome in here, there:
        assert outcome.status == 0, outcome.error
        assert outcome.peak_memory_bytes < 256 * MIB
    assert Path("here.rmx").read_bytes() == Path("there.rmx").read_bytes()


def test_a_long_text_that_can_be_trained_on_can_be_scored(local_cluster):
    cluster = local_cluster(nodes=2, memory="256MiB", options=PATIENT)
    rows = [(f"c{row % 2}", f"item w{row % 2}") for row in range(200)]
    text = " ".join(f"k0w{word % 3000}" for word in range(100_000))
    write_table("rows.csv", "label,text", [*rows, ("c0", text)])
    options = ["--epochs", 1, "--wait", "--validation", "rows.csv"]
    first = cluster.run("submit", "rows.csv", *options)
    second = cluster.run("submit", "--data-of", first["job"], *options)
    assert first["validation"] == second["validation"]
    assert first["validation"]["done"]["rows"] == 201


def test_a_cluster_clamps_and_measures_as_one_machine_does(local_cluster):
    """The exact recipe clamps nothing, though its job shares the data of one that does."""
    random = np.random.default_rng(1)
    x = random.normal(size=(6000, 10))
    y = (x @ random.normal(size=(10, 70)) + random.gumbel(size=(6000, 70))).argmax(axis=1)
    x[:, 9] *= 1e-6
    x[::500, 9] = 0.5
    dump_svmlight_file(x[1000:], y[1000:], "rows.svm")
    dump_svmlight_file(x[:1000], y[:1000], "test.svm")
    cluster, data = local_cluster(nodes=3), ["rows.svm"]
    for name, recipe, parent in [
        ("clamped", [], None),
        ("exact", ["--exact"], None),
        ("child", [], "clamped"),
        ("exact-child", ["--exact"], "clamped"),
        ("exact-again", ["--exact"], "exact"),
    ]:
        options = [*recipe, "--epochs", 2, "--validation", "test.svm"]
        folder, job = (["--warm-start", f"{parent}{it}"] if parent else [] for it in ("", "-job"))
        here = run("train", "rows.svm", *options, *folder, "--threads", 2, "--out", name)
        there = cluster.run("submit", *data, *options, *job, "--name", f"{name}-job", "--wait")
        data = ["--data-of", "clamped-job"]
        assert there["fingerprint"] == here["fingerprint"]
        assert [it["loss"] for it in there["epochs"]] == [it["loss"] for it in here["epochs"]]
        cluster.run("export", f"{name}-job", "--out", f"{name}-copy")
        for file in ["catalogue.bin", "features.safetensors"]:
            assert Path(name, file).read_bytes() == Path(f"{name}-copy", file).read_bytes()
        assert (b"limits" in Path(name, "features.safetensors").read_bytes()) == (not recipe)
        figures = [
            here["epochs"][-1]["validation"],
            there["validation"]["done"],
            run("evaluate", name, "test.svm"),
            cluster.run("evaluate", f"{name}-job", "test.svm"),
        ]
        assert len({it["log_loss"] for it in figures}) == 1
        run("compact", name, "--out", "here.rmx")
        cluster.run("compact", f"{name}-job", "--out", "there.rmx")
        assert Path("here.rmx").read_bytes() == Path("there.rmx").read_bytes()
        compacted = run("evaluate", "here.rmx", "test.svm")["log_loss"]
        assert abs(compacted / figures[0]["log_loss"] - 1) < 0.05

    sweep = ["--try", "exact=true,false", "--epochs", 2, "--validation", "test.svm"]
    trials = run("tune", "rows.svm", *sweep, "--threads", 2, "--out", "best")["trials"]
    expected = {run("evaluate", name, "test.svm")["log_loss"] for name in ["clamped", "exact"]}
    assert {trial["log_loss"] for trial in trials} == expected


def test_a_backup_is_restored_beside_the_cluster_that_it_came_from(
    local_cluster, rows, folder, clean_up
):
    live, second = local_cluster(nodes=3), folder / "second"
    live.run("submit", rows, "--wait")
    answers = live.attempt("predict", 1, rows.parent / "test.svm").output
    live.run("cluster", "down")
    second.mkdir()
    subprocess.run(["cp", "-a", live.folder / "credentials", live.folder / "nodes", second])
    live.up()
    live.run("delete", 1)

    clean_up.callback(attempt, "cluster", "down", "--dir", second)
    attempt("cluster", "up", "--dir", second, "--nodes", 3, "--memory", "128MiB")
    assert run("cluster", "recover", "--cluster", second)["recovered"]

    def ask_second():
        return attempt("predict", 1, rows.parent / "test.svm", "--cluster", second).output

    assert [job["job"] for job in run("jobs", "--cluster", second)["jobs"]] == [1]
    assert eventually("the restored model answers", ask_second) == answers
    assert live.run("jobs")["jobs"] == []


@pytest.mark.parametrize("forgets", [False, True])
def test_a_node_that_is_later_than_the_backup_does_not_undo_its_restore(
    local_cluster, rows, forgets
):
    cluster = local_cluster()
    cluster.run("submit", rows, "--wait")
    cluster.run("cluster", "down")
    subprocess.run(["cp", "-a", cluster.folder / "nodes", "backup"], check=True)
    cluster.up("--nodes", 3)
    cluster.run("delete", 1)
    if forgets:
        cluster.kill("node-1")
        eventually(
            "it is forgotten", lambda: not cluster.attempt("cluster", "forget", "node-1").status
        )
    records = cluster.folder / "nodes/node-2/records"
    eventually("the third node has a replica", lambda: list(records.glob("records.*")))
    cluster.run("cluster", "down")
    for node in cluster.nodes:
        shutil.rmtree(cluster.folder / "nodes" / node)
        Path("backup", node).rename(cluster.folder / "nodes" / node)

    def recover_without(*folders):
        for it in folders:
            shutil.rmtree(cluster.folder / it)
        attempt("cluster", "up", "--dir", cluster.folder)
        waiting = ["get", "--prefix", "--keys-only", "rotamax/recovery/nodes/"]
        eventually("all wait", lambda: (cluster.etcdctl("etcd-0", *waiting) or "").count("-") == 3)
        return cluster.attempt("cluster", "recover")

    names = "node-0" if forgets else "node-0, node-1"
    assert f"{names} have gone back" in recover_without("etcd").error
    cluster.run("cluster", "down")
    assert recover_without("etcd", "nodes/node-2").status == 0
    eventually("it answers", lambda: cluster.attempt("predict", 1, rows).output)


def test_cluster_up_keeps_a_renewed_key(local_cluster):
    cluster = local_cluster()
    name = cluster.run("user", "list")["users"][0]["name"]
    renewal = ["--admin", "--as-operator", "--credentials", cluster.folder, "--out", "new.toml"]
    cluster.run("user", "add", name, *renewal)
    Path("new.toml").rename(cluster.folder / "connection.toml")
    cluster.up("--nodes", 3)
    assert len(cluster.run("cluster", "status")["nodes"]) == 3
    assert cluster.run("jobs")["jobs"] == []


def test_user_add_keeps_a_key_that_the_cluster_may_have_registered(local_cluster):
    cluster = local_cluster()
    cluster.kill(*cluster.nodes)
    added = cluster.attempt("user", "add", "ann", "--credentials", cluster.folder, "--out", "ann")
    assert added.status == 1 and "may have been registered" in added.error
    assert Path("ann").exists()


def test_a_killed_cluster_up_leaves_no_node_that_the_next_cannot_find(local_cluster):
    cluster = local_cluster(nodes=6, memory="64MiB")
    pid_file = cluster.folder / "pids/node-1.pid"
    for milliseconds in range(1, 9):
        cluster.kill(*cluster.nodes)
        pid_file.unlink()
        with subprocess.Popen([PROGRAM, "cluster", "up", "--dir", cluster.folder]) as command:
            while command.poll() is None and not pid_file.exists():
                time.sleep(0.0005)
            time.sleep(milliseconds / 2000)
            command.kill()
        time.sleep(1)
        cluster.up()


def test_a_paused_command_does_not_blame_the_cluster(local_cluster):
    cluster = local_cluster()
    cluster.kill(*cluster.nodes)
    with subprocess.Popen([PROGRAM, "jobs", "--cluster", cluster.folder]) as command:
        time.sleep(2)
        command.send_signal(signal.SIGSTOP)
        try:
            cluster.up()
            time.sleep(26)
        finally:
            command.send_signal(signal.SIGCONT)
        assert command.wait() == 0


def test_a_paused_recovery_goes_on_trying(local_cluster):
    cluster = local_cluster()
    cluster.kill(*cluster.nodes)
    with subprocess.Popen([PROGRAM, "cluster", "recover", "--cluster", cluster.folder]) as command:
        for seconds, then in (2, signal.SIGSTOP), (21, signal.SIGCONT), (2, signal.SIGKILL):
            time.sleep(seconds)
            command.send_signal(then)
    assert command.returncode == -signal.SIGKILL


def test_a_full_temporary_folder_is_not_called_bad_input(local_cluster, rows):
    cluster = local_cluster()
    Path("small").mkdir()
    submit = f"cat {rows}/* | TMPDIR=small {PROGRAM} submit - --cluster {cluster.folder}"
    script = f"mount -t tmpfs -o size=8k none small && {submit}"
    done = subprocess.run(["unshare", "-m", "sh", "-c", script], capture_output=True, text=True)
    assert done.returncode == 1 and "set TMPDIR" in done.stderr, done.stderr


def test_a_warm_start_takes_no_stored_parquet_with_other_labels(local_cluster):
    columns = {"label": [0, 1], "y": [1, 0], "indices": [[1], [2]], "values": [[1.0], [1.0]]}
    pq.write_table(pa.table({name: it * 50 for name, it in columns.items()}), "rows.parquet")
    Path("rows.svm").write_text("1 1:1\n0 2:1\n" * 50)
    cluster = local_cluster(memory="256MiB")
    for data in ["rows.parquet", "--label-column", "y"], ["rows.parquet"], ["rows.svm"]:
        cluster.run("submit", *data, "--wait")
    copy = cluster.run("submit", "--data-of", 2, "--warm-start", 2, "--wait")["job"]
    for job in 2, copy:
        refused = cluster.attempt("submit", "--data-of", job, "--warm-start", 1)
        assert refused.status == 2 and "--label-column" in refused.error
    cluster.run("submit", "--data-of", 3, "--warm-start", 1)


def test_split_laps_do_not_strengthen_the_penalty():
    random = np.random.default_rng(0)
    weights = 0.3 * random.normal(size=(100, 10))
    for name in "train", "test":
        x = random.normal(size=(3000, 100))
        y = (x @ weights + random.gumbel(size=(len(x), 10))).argmax(axis=1)
        dump_svmlight_file(x / np.linalg.norm(x, axis=1, keepdims=True), y, f"{name}.svm")
    run("train", "train.svm", "-C", 1, "--out", "whole")
    run("train", "train.svm", "-C", 1, "--part-rows", 200, "--out", "split")
    whole, split = (run("evaluate", it, "test.svm")["top1"] for it in ["whole", "split"])
    assert split >= whole - 0.05, f"the top-1 is {split:.3f}, and {whole:.3f} with whole laps"


def test_admission_counts_the_header_of_a_job_that_names_other_columns(local_cluster):
    rows = [(f"w{it % 500} v{it // 500}", f"{it:06d}{'x' * 1000}") for it in range(12000)]
    write_table("rows.csv", "text,label", rows * 2)
    cluster = local_cluster(nodes=3)
    cluster.run("submit", "rows.csv", "--ngrams", 1, "--epochs", 1, "--wait")
    cluster.restart("--memory", "64MiB")
    cluster.run("submit", "--data-of", 1, "--epochs", 1, "--wait")
    refused = cluster.attempt("submit", "--data-of", 1, "--label-column", "label", "--epochs", 1)
    assert refused.status == 3, refused.error
