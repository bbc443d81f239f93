"""What the reproductions at the edge of admission share."""

import shutil
import signal

from admission_bed import REFUSED, size_in
from bed import attempt, no_case, until


def all_up(cluster, seconds=90):
    """The leader's name, once every node is up."""

    def found():
        status = cluster.status()
        return sum(it["state"] == "up" for it in status.get("nodes", [])) >= len(
            cluster.nodes
        ) and status.get("leader")

    return until(found, seconds) or no_case("the nodes did not all come up")


def restart_nodes(cluster, *options):
    """Restarts the nodes, but not etcd, with other options."""
    for name in cluster.nodes:
        cluster.signal(name, signal.SIGTERM)
    until(lambda: not any(map(cluster.alive, cluster.nodes)), 3)
    cluster.kill(*cluster.nodes)
    cluster.up(*options)
    all_up(cluster)


def submit_on_least_disk(cluster, disk_bytes, *words):
    """Raises every node's `--disk` by what each refusal says is lacking. Returns the admitted job,
    and that disk."""
    for _ in range(12):
        call = attempt("submit", *words, "--json", timeout=120)
        if call.status == 0:
            return call.json["job"], disk_bytes
        if call.status != REFUSED:
            no_case(f"`submit` ended with {call.status}: {call.said}")
        need, has = size_in("need {} of disk", call.err), size_in("there is {},", call.err)
        is_exact = need and has and "the most that it could need" not in call.err
        disk_bytes = int(disk_bytes * (max(need / has, 1.01) if is_exact else 1.3))
        restart_nodes(cluster, "--disk", f"{disk_bytes}B")
    no_case("no disk was found that admits the job")


def replace_disks(cluster, *names):
    """Kills the nodes, and starts them again without their objects."""
    cluster.kill(*names)
    for name in names:
        shutil.rmtree(cluster.dir(name) / "objects")
    cluster.up()
    all_up(cluster)
