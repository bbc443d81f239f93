"""A replacement member is first started with its address added to --etcd, and not in the place of
the dead one. Then the documented steps are followed.

Right: etcd ends with three voters, and works with any two, as without that first start (the
control). With the bug, the dead one keeps its vote."""

import json
import time

from bed import attempt, bug, no_case, right, until
from storage_bed import MEMBERS, Store, train

cluster = Store(2)
job = train()


def listed(ports):
    return ",".join(f"127.0.0.1:{port}" for port in ports)


def voters():
    members = json.loads(cluster.etcdctl("member", "list", "-w", "json") or "{}")
    return sum(not it.get("isLearner") for it in members.get("members", []))


def replace(port, slip):
    """Moves etcd-2 to a new address. Returns the number of voters, and whether two are enough."""
    cluster.wipe("etcd-2")
    if slip:
        cluster.start(
            "etcd-2", advertise=listed([port]), etcd=listed([*cluster.ports.values(), port])
        )
        time.sleep(10)
        cluster.stop("etcd-2")
    cluster.ports["etcd-2"] = port
    cluster.start("etcd-2", advertise=listed([port]), etcd=listed(cluster.ports.values()))
    for name in MEMBERS[:2] + cluster.nodes:
        cluster.stop(name)
        cluster.start(name, etcd=listed(cluster.ports.values()))
        until(lambda name=name: name not in MEMBERS or cluster.votes(name), 20)
    until(lambda: all(map(cluster.votes, MEMBERS)), 20) or no_case("the member did not join")
    until(lambda: voters() == 3, 15, every=1)
    count = voters()
    cluster.remember()
    cluster.stop("etcd-0")
    return count, until(lambda: cluster.votes("etcd-1"), 10)


if replace(20000, slip=False) != (3, True):
    no_case("control: the documented replacement failed")
cluster.start("etcd-0")
until(lambda: cluster.votes("etcd-0"), 30) or no_case("etcd-0 did not return")
count, works = replace(20010, slip=True)
if not works:
    bug(
        f"every process names the same three members, but etcd has {count} voters. With one "
        f"stopped, `status` says: {attempt('status', job).said}"
    )
right(f"etcd has {count} voters, and works with two")
