"""Many clients that ask at once, where the nodes' links are slow."""

from concurrent.futures import ThreadPoolExecutor

from .clusters import synth


def test_forty_waits_get_a_long_history_over_the_leaders_slow_link(local_cluster):
    cluster = local_cluster(nodes=8)
    rows = synth("data", rows=50, features=20, classes=2)
    job = cluster.run("submit", rows, "--epochs", 400, "--wait")["job"]
    cluster.restart("--link-rate", "3Mbit")
    cluster.ask("status", job)
    with ThreadPoolExecutor(40) as pool:
        waits = pool.map(lambda _: cluster.attempt("wait", job, limit_seconds=90), range(40))
        assert [wait.status for wait in waits] == [0] * 40
