"""Open bugs in how `serve` shares its threads. The tests count requests, and measure no time."""

import http.client
import json
import statistics
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from . import known_issue, symptom
from .clusters import LIMIT_SECONDS, PROGRAM, eventually, run, synth

ROW = " ".join(f"{index}:1" for index in range(1, 41))


class BusyServer:
    """A server to which each of several clients sends one batch after another."""

    def __init__(self, clean_up, threads: int, clients: int, batch_rows: int):
        run(
            "train", synth("data", 8000, 100, 4000), "--epochs", 1, "--threads", 2, "--out", "model"
        )
        command = [PROGRAM, "serve", "model", "--listen", "127.0.0.1:0", "--json"]
        server = subprocess.Popen([*command, f"--threads={threads}"], stdout=subprocess.PIPE)
        clean_up.enter_context(server)
        self._address = json.loads(server.stdout.readline())["url"].removeprefix("http://")
        # For each batch that has been answered, how many that were sent later were answered first.
        self.overtaken: list[int] = []
        self._waiting: dict[int, int] = {}
        self._sent, self._lock = 0, threading.Lock()
        pool = clean_up.enter_context(ThreadPoolExecutor(clients))
        clean_up.callback(server.kill)
        batch = json.dumps({"rows": [ROW] * batch_rows})
        self._clients = [pool.submit(self._send_for_ever, batch) for _ in range(clients)]

    def predict(self, body: str) -> int:
        """Returns the status of the answer."""
        with closing(http.client.HTTPConnection(self._address, timeout=LIMIT_SECONDS)) as server:
            server.request("POST", "/predict", body, {"Content-Type": "application/json"})
            answer = server.getresponse()
            text = answer.read()
            assert answer.status in (200, 503), text
            return answer.status

    def counts(self) -> tuple[int, int]:
        """How many batches have been answered, and the most that have overtaken any one."""
        for client in self._clients:
            if client.done():
                client.result()
        with self._lock:
            return len(self.overtaken), max([0, *self.overtaken, *self._waiting.values()])

    def _send_for_ever(self, batch: str):
        while True:
            with self._lock:
                self._sent = mine = self._sent + 1
                self._waiting[mine] = 0
            status = self.predict(batch)
            with self._lock:
                overtaken = self._waiting.pop(mine)
                if status == 200:
                    self.overtaken.append(overtaken)
                    for earlier in [it for it in self._waiting if it < mine]:
                        self._waiting[earlier] += 1


@known_issue("serve-starves-batch-under-load")
def test_serve_starves_batch_under_load(clean_up):
    server = BusyServer(clean_up, threads=3, clients=12, batch_rows=500)

    def is_over():
        answered, overtaken = server.counts()
        symptom(overtaken > 60, f"a batch was overtaken by {overtaken} of {answered}")
        return answered > 3000

    eventually("the batches are answered", is_over)


@known_issue("serve-queues-single-row-behind-batches")
def test_serve_queues_single_row_behind_batches(clean_up):
    server = BusyServer(clean_up, threads=1, clients=8, batch_rows=2000)
    eventually("the load has begun", lambda: server.counts()[0] >= 8)

    def batches_ahead() -> int:
        before = server.counts()[0]
        status = server.predict(json.dumps({"rows": [ROW], "top": 101}))
        return server.counts()[0] - before if status == 200 else 8

    ahead = [batches_ahead() for _ in range(7)]
    symptom(statistics.median(ahead) >= 4, f"requests of one row waited for {ahead} batches")
