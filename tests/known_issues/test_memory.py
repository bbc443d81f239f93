"""Fixed bugs in the use of a node's memory. They need the release build, whose code is smaller."""

from .clusters import MIB, PATIENT, attempt, eventually, synth


def test_the_leader_of_far_too_small_nodes_deletes_a_job_within_its_memory(local_cluster):
    cluster = local_cluster(nodes=2, memory="256MiB", options=PATIENT)
    rows = synth("wide", 2000, 100, 1000, "--nnz", 5)
    options = ["--block-width", 1, "--keep-epochs", "--epochs", 45, "--wait"]
    job = cluster.run("submit", rows, *options)["job"]

    cluster.kill(*cluster.nodes)
    attempt("cluster", "up", "--dir", cluster.folder, "--memory", "32MiB", limit_seconds=30)
    outcome = cluster.attempt("delete", job)
    assert outcome.status == 0, f"`delete` says: {outcome.error}"

    def removal_has_begun():
        status = cluster.ask("cluster", "status")
        peak = max(node["peak_memory_bytes"] for node in status["nodes"])
        assert peak <= 32 * MIB, f"a node of 32 MiB has used {peak} bytes"
        return len(list((cluster.folder / "nodes/node-0/objects").iterdir())) < 40_000

    eventually("the next leader removes the job's copies", removal_has_begun)
