"""Right: "A member whose disk is good never gives up its vote" (docs/operations.md; ET2). etcd-2's
replacement is first given etcd-0's --advertise. On the new machine that address leads to the
machine itself, as a clone's own host name does. In the control it leads to etcd-0."""

import os
import shlex
import subprocess
import time
from pathlib import Path

from bed import ROTAMAX, attempt, bug, no_case, on_exit, right, until
from relay import PROGRAM as RELAY
from storage_bed import MEMBERS, Store, train

# The new machine is a network namespace. Relays join chosen ports of it to those of the cluster.
cluster = Store(3)
job = train()


def ports(members):
    return [str(cluster.ports[name] + offset) for name in members for offset in range(3)]


def is_whole():
    return until(lambda: all(map(cluster.votes, MEMBERS)) and cluster.job(job).get("state"), 30)


def survives(reachable):
    cluster.wipe("etcd-2")
    words = [*cluster.commands["etcd-2"], "--listen", "127.0.0.3"]
    words[words.index("--advertise") + 1] = f"127.0.0.1:{cluster.ports['etcd-0']}"
    relay = shlex.join([*RELAY, "new", *ports(reachable)])
    script = f'ip link set lo up; {relay} & sleep 2; exec "$@"'
    new = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", script, "sh", ROTAMAX, *words],
        stderr=open("new.log", "w"),
        start_new_session=True,
    )
    time.sleep(12)
    os.killpg(new.pid, 9)
    cluster.stop(*MEMBERS)
    cluster.start(*MEMBERS)
    return is_whole()


on_exit(subprocess.Popen([*RELAY, "old", *ports(MEMBERS[:2])], stderr=subprocess.DEVNULL).kill)
survives(MEMBERS[:2]) or no_case("control: etcd did not survive")
"another member is running" in Path("new.log").read_text() or no_case("control: no refusal")
if not survives(["etcd-1"]):
    removed = "removed from the cluster" in cluster.log("etcd-0")
    bug(
        f"etcd-0 was {'' if removed else 'not '}removed, and 30 s after all three were started "
        f"with the right commands, `status` says: {attempt('status', job, timeout=30).said}"
    )
right("the healthy member kept its vote")
