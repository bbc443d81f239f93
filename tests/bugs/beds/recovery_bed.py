"""What the reproductions about the nodes' caches of archived models share."""

import itertools
import json
import time

from bed import ask, no_case, synth

_weeks = itertools.count(100)


def week():
    """New rows, whose job stores about 4 MiB on each of two nodes."""
    seed = next(_weeks)
    return synth(f"week-{seed}", rows=20000, features=2000, classes=300, seed=seed)


def share_in_use(cluster):
    disk_bytes = int(
        json.loads((cluster.folder / "cluster.json").read_text())["every_node"]["disk"]
    )
    return (
        sum(it["stored_bytes"] for it in cluster.status()["nodes"])
        / disk_bytes
        / len(cluster.nodes)
    )


def fill_with_caches(cluster, share):
    """Runs `--shared` jobs until the disks are about this full, or the cluster has begun to drop
    the oldest."""
    for _ in range(60):
        if not ask("submit", week(), "--shared", "--epochs", 2, "--name", "weekly", "--wait").get(
            "archive_address"
        ):
            no_case("a job was not archived")
        if share_in_use(cluster) >= share:
            time.sleep(2)  # Its temporary files go.
        if share_in_use(cluster) >= share or any(
            it.get("only_in_archive") for it in ask("jobs")["jobs"]
        ):
            return
    no_case("the disks did not fill")
