"""Open bugs in the use of a node's memory."""

from . import known_issue, symptom
from .clusters import PATIENT, attempt, synth


@known_issue("far-too-little-memory-deletes-no-job")
def test_far_too_little_memory_deletes_no_job(local_cluster):
    cluster = local_cluster(nodes=2, memory="256MiB", options=PATIENT)
    rows = synth("wide", 2000, 100, 1000, "--nnz", 5)
    options = ["--block-width", 1, "--keep-epochs", "--epochs", 45, "--wait"]
    job = cluster.run("submit", rows, *options)["job"]

    cluster.kill(*cluster.nodes)
    attempt("cluster", "up", "--dir", cluster.folder, "--memory", "32MiB", limit_seconds=30)
    outcome = cluster.attempt("delete", job)
    symptom(outcome.status != 0, f"`delete` says: {outcome.error}")
