"""Open bugs in the use of etcd."""

from . import known_issue, symptom
from .clusters import eventually


@known_issue("own-etcd-fills-and-stops-the-cluster")
def test_own_etcd_fills_and_stops_the_cluster(plain_cluster, rows):
    cluster = plain_cluster(etcd_options=["--quota-backend-bytes", 4 << 20])
    job = cluster.run("submit", rows, "--epochs", 1, "--wait")["job"]

    # Jobs take thousands of epochs to fill the history. Overwriting one key does the same at once.
    def is_full():
        return "space exceeded" in cluster.etcdctl("put", "filler", stdin="x" * (256 << 10)).stderr

    eventually("etcd's history fills its quota", is_full)
    cluster.etcdctl("del", "filler").check_returncode()

    outcome = cluster.attempt("keep", job)
    assert outcome.status in (0, 1), outcome
    is_explained = "compact" in outcome.error.lower()
    symptom(outcome.status == 1 and not is_explained, f"etcd is full, but: {outcome.error}")
