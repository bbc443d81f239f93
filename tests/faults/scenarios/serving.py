"""A served model is replaced under load, from a job that trains while its nodes fail."""

import http.client
import json
import subprocess
import threading
import time
from dataclasses import replace
from pathlib import Path

from .. import inject, triggers
from ..cluster import SPECS, Cluster
from ..datasets import summarise
from ..hosts import run
from ..record import spawn
from .common import victims

_QUERY = 2
_CALLERS = 3


class _Server:
    """Runs `rotamax serve`, and several callers who ask it the same question again and again."""

    def __init__(self, cluster: Cluster, model: Path, rows: list[str]):
        command = [cluster.binary, "serve", model, "--listen=127.0.0.1:0", "--threads=2", "--json"]
        with open(cluster.folder / "logs/serve.log", "w") as log:
            self._process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self._address = json.loads(self._process.stdout.readline())["url"].removeprefix("http://")
        self._over = threading.Event()
        self.answers, self.errors = [], []  # An answer is its start, its end and its body.
        body = json.dumps({"rows": rows, "top": 5})
        self._callers = [spawn(self._ask, body) for _ in range(_CALLERS)]

    def _ask(self, body: str):
        connection = http.client.HTTPConnection(self._address, timeout=30)
        while not self._over.wait(0.01):
            start = time.time()
            try:
                connection.request("POST", "/predict", body)
                response = connection.getresponse()
                answer = json.loads(response.read())
            except (OSError, http.client.HTTPException) as error:
                return self.errors.append(repr(error))
            if response.status == 200:
                self.answers.append((start, time.time(), answer))
            else:
                self.errors.append(answer)

    def stop(self) -> int:
        self._over.set()
        for caller in self._callers:
            caller.join()
        self._process.terminate()
        return self._process.wait()


def served_model_is_replaced(cluster: Cluster):
    """Each new file is first copied half way, as a slow `cp` would leave it, and then renamed."""
    cluster.start_with_traffic()
    job = cluster.traffic.submit(replace(SPECS[0], seed=13, epochs=60), "served/0")
    cluster.expect_soon("it trains", lambda: cluster.job_state(job.number, "epochs/1"))
    query, served = cluster.datasets.query(job.spec, _QUERY), cluster.scratch / "served.rmx"
    expected = {}

    def next_file() -> tuple[Path, str]:
        # A `compact` that meets a fault may fail. The checker compares the rest with the reference.
        file = cluster.scratch / "next.rmx"
        made = cluster.expect_soon(
            "it is compacted", lambda: cluster.client.compact(job, file)["answer"], 0.3
        )
        answer = json.loads(run(cluster.binary, "predict", file, query, "--json"))
        # A server reports the values that its model has never seen as metrics, not in its answers.
        # Nor does it sum up its probabilities.
        del answer["unseen"], answer["mean_probability"]
        expected[made["sha256"]] = summarise(answer)
        return file, made["sha256"]

    next_file()[0].replace(served)
    server = _Server(cluster, served, query.read_text().splitlines())
    for fault, who in (
        (inject.power_loss, "worker"),
        (inject.kill, "leader"),
        (inject.pause, "worker"),
    ):
        with fault(cluster, triggers.mid_lap(cluster, lambda who=who: victims(cluster, who))):
            following = cluster.job_state(job.number, "progress")["committed_epoch"] + 1
            cluster.expect_soon(
                "it goes on", lambda e=following: cluster.job_state(job.number, f"epochs/{e}")
            )
            file, checksum = next_file()
            served.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
            time.sleep(1.5)
            file.replace(served)
            that = "the new model is served"
            cluster.expect_soon(that, lambda c=checksum: server.answers[-1][2]["checksum"] == c)
        cluster.expect_all_up()
    cluster.expect("the server ends cleanly", server.stop() == 0)
    cluster.expect(f"no request fails: {server.errors[:3]}", not server.errors)
    _expect_right_answers(cluster, server.answers, expected)


def _expect_right_answers(cluster: Cluster, answers: list, expected: dict[str, dict]):
    wrong, first_seen, last_asked = 0, {}, {}
    for start, end, answer in answers:
        checksum, epoch = answer.pop("checksum"), answer["epoch"]
        wrong += summarise(answer) != expected.get(checksum)
        first_seen[epoch] = min(first_seen.get(epoch, end), end)
        last_asked[epoch] = max(last_asked.get(epoch, start), start)
    cluster.expect(
        f"{wrong} of {len(answers)} answers differ from the file that they name", not wrong
    )
    cluster.expect(f"each of four models answered: {sorted(first_seen)}", len(first_seen) == 4)
    pairs = [(old, new) for old in last_asked for new in first_seen if old < new]
    is_in_order = all(last_asked[old] < first_seen[new] for old, new in pairs)
    cluster.expect(
        "no request is answered by an old model once a new one has answered", is_in_order
    )
