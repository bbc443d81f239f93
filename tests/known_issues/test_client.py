"""Open bugs in the commands that talk to a cluster."""

import select
import socket
import threading
from contextlib import suppress
from pathlib import Path

from . import known_issue, symptom
from .clusters import MIB, attempt, synth, write_connection


@known_issue("export-passes-its-memory-bound")
def test_export_passes_its_memory_bound(local_cluster, folder):
    # The memory goes to the terms' names. So a million long terms do what 16 million short ones do.
    word_count, per_row = 360_000, 20
    with open("rows.tsv", "w") as file:
        for first in range(0, word_count, per_row):
            words = (f"w{word:0199}" for word in range(first, first + per_row))
            print(f"c{first // per_row % 64}", " ".join(words), sep="\t", file=file)
    cluster = local_cluster(memory="3GiB")
    options = ["--ngrams", 3, "--min-count", 1, "--epochs", 1, "--wait"]
    job = cluster.run("submit", "rows.tsv", *options)
    assert job["shape"]["features"] > 2 * word_count

    outcome = cluster.attempt("export", job["job"], "--out", folder / "model")
    assert outcome.status == 0, outcome.error
    # The documents say "about 512 MiB", so a quarter more is allowed.
    peak = outcome.peak_memory_bytes
    symptom(peak > 640 * MIB, f"export took {peak // MIB} MiB")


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


@known_issue("command-by-name-waits-twice")
def test_command_by_name_waits_twice(plain_cluster, rows, clean_up):
    cluster, name = plain_cluster(), "weekly-model"
    cluster.run("submit", rows, "--epochs", 1, "--name", name, "--wait")
    leader = cluster.run("cluster", "status")["leader"]
    address = cluster.addresses[int(leader.removeprefix("node-"))]
    relay = _FailingRelay(address, away_seconds=11, last_words=name.encode())
    clean_up.callback(relay.close)

    connection = write_connection(Path("relay.toml"), [relay.address])
    outcome = attempt("status", name, "--cluster", connection)
    assert relay.has_answered and outcome.status in (0, 1), outcome
    symptom(outcome.seconds > 30, f"`status NAME` gave up after {outcome.seconds:.0f} s")


@known_issue("slow-link-fails-upload")
def test_slow_link_fails_upload(local_cluster):
    # The nodes' limit stands in for the client's link. The upload should take about a minute.
    data = synth("data", rows=60_000, features=20_000, classes=100)
    cluster = local_cluster(memory="512MiB", options=["--link-rate", "2Mbit"])
    outcome = cluster.attempt("submit", data, "--epochs", 1)
    symptom(outcome.status == 1, f"all nodes are healthy, but: {outcome.error}")
