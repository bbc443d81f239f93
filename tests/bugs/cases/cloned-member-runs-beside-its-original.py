"""A clone of etcd-0's machine, disk and all, must not vote in its name (ET2). The others' calls to
that address go elsewhere: first to a launcher with an empty disk, and then to nobody."""

import os
import shlex
import subprocess
from pathlib import Path

from bed import ROTAMAX, SCRATCH, bug, no_case, on_exit, right, until
from relay import PROGRAM as RELAY
from storage_bed import MEMBERS, Store

RESUMED = "resuming from its disk"
cluster, clone, log = Store(2), SCRATCH / "clone", Path("clone.log")
ports = [str(cluster.ports[name] + offset) for name in MEMBERS[1:] for offset in range(3)]
on_exit(subprocess.Popen([*RELAY, "old", *ports], stderr=subprocess.DEVNULL).kill)


def start_clone():
    """Starts it in a network namespace of its own. Returns the function that kills it."""
    words = list(cluster.commands["etcd-0"])
    words[words.index("--dir") + 1] = clone
    script = f'ip link set lo up; {shlex.join([*RELAY, "new", *ports])} 2>/dev/null & exec "$@"'
    command = ["unshare", "--net", "sh", "-c", script, "sh", ROTAMAX, *words]
    process = subprocess.Popen(command, stderr=log.open("w"), start_new_session=True)

    def kill():
        if process.poll() is None:
            os.killpg(process.pid, 9)
            process.wait()

    on_exit(kill)
    return kill


def logs(*texts):
    return until(lambda: next((it for it in texts if it in log.read_text()), None), 90)


def resumes(refusal):
    kill = start_clone()
    said = logs(RESUMED, refusal) or no_case(f"the clone did neither: {log.read_text()}")
    kill()
    return said == RESUMED


# A folder that is moved keeps its seal, as one on a copy of the whole disk does.
cluster.stop("etcd-2", "etcd-0")
cluster.dir("etcd-0").rename(clone)
seen = len(cluster.log("etcd-0"))
cluster.start("etcd-0")
until(lambda: "waits" in cluster.log("etcd-0")[seen:], 90) or no_case("etcd-0 does not wait")
faults = []
if resumes("another member is running"):
    faults.append("with no quorum, the clone starts although another launcher has its address")

cluster.stop("etcd-0")
cluster.start("etcd-2")
until(lambda: cluster.votes("etcd-2"), 90) or no_case("the others have no quorum")
if resumes("no other member reaches"):
    faults.append("beside a quorum, the clone starts although nobody reaches it")
bug("; ".join(faults)) if faults else right("the clone waited both times")
