"""Open bugs in the use of a node's memory."""

from . import known_issue, symptom
from .clusters import PATIENT, attempt, synth


@known_issue("last-resort-leader-passes-its-memory")
def test_last_resort_leader_passes_its_memory(local_cluster):
    cluster = local_cluster(nodes=2, memory="256MiB", options=PATIENT)
    rows = synth("wide", 2000, 100, 1000, "--nnz", 5)
    options = ["--block-width", 1, "--keep-epochs", "--epochs", 45, "--wait"]
    job = cluster.run("submit", rows, *options)["job"]

    cluster.kill(*cluster.nodes)
    attempt("cluster", "up", "--dir", cluster.folder, "--memory", "32MiB", limit_seconds=30)
    outcome = cluster.attempt("delete", job)
    assert outcome.status == 0, f"`delete` says: {outcome.error}"
    peak = max(node["peak_memory_bytes"] for node in cluster.ask("cluster", "status")["nodes"])
    symptom(peak > 32 << 20, f"a node of 32 MiB has used {peak} bytes")
