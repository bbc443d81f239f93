"""Many clients that ask at once, where the nodes' links are slow."""

from concurrent.futures import ThreadPoolExecutor
from statistics import median
from threading import Event

from . import known_issue, symptom
from .clusters import PATIENT, eventually, synth


def test_forty_waits_get_a_long_history_over_the_leaders_slow_link(local_cluster):
    cluster = local_cluster(nodes=8)
    rows = synth("data", rows=50, features=20, classes=2)
    job = cluster.run("submit", rows, "--epochs", 400, "--wait")["job"]
    cluster.restart("--link-rate", "3Mbit")
    cluster.ask("status", job)
    with ThreadPoolExecutor(40) as pool:
        waits = pool.map(lambda _: cluster.attempt("wait", job, limit_seconds=90), range(40))
        assert [wait.status for wait in waits] == [0] * 40


@known_issue("polling-slows-jobs-on-slow-links")
def test_polling_slows_jobs_on_slow_links(local_cluster):
    cluster = local_cluster(nodes=2, options=PATIENT)
    few_rows = synth("few", rows=50, features=20, classes=2)
    old = cluster.run("submit", few_rows, "--epochs", 200, "--wait")["job"]
    cluster.restart("--link-rate", "3Mbit")
    rows = synth("data", rows=500, features=500, classes=50)
    job = cluster.ask("submit", rows, "--epochs", 1000)["job"]

    def seconds_of_next_epochs() -> float:
        first = cluster.ask("status", job)["committed_epoch"] + 1

        def look():
            epochs = cluster.ask("status", job)["epochs"][first:]
            return len(epochs) >= 3 and median(epoch["seconds"] for epoch in epochs)

        return eventually("three more epochs end", look)

    def poll():
        while not ended.is_set():
            cluster.attempt("status", old)

    ended, quiet = Event(), seconds_of_next_epochs()
    with ThreadPoolExecutor(20) as pool:
        try:
            for _ in range(20):
                pool.submit(poll)
            polled = seconds_of_next_epochs()
        finally:
            ended.set()
    symptom(polled > 2 * quiet, f"an epoch takes {polled:.1f} s, and not {quiet:.1f} s")
