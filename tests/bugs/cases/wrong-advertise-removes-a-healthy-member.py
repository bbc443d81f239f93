"""etcd-2's machine is replaced, and is first given etcd-0's command, with --advertise unchanged.

Right: the running etcd-0 keeps its vote, and the cluster works once the command is corrected, as it
does with the right command at once (the control). With the bug, etcd-0 is removed, and etcd is
lost."""

import time

from bed import attempt, bug, no_case, right, until
from storage_bed import MEMBERS, Store, train

cluster = Store(3)
job, own = train(), cluster.commands["etcd-2"]


def is_whole():
    return until(lambda: all(map(cluster.votes, MEMBERS)) and cluster.job(job).get("state"), 30)


cluster.wipe("etcd-2")
cluster.stop(*MEMBERS)
cluster.start(*MEMBERS)
is_whole() or no_case("control: the emptied member did not rejoin")

cluster.wipe("etcd-2")
cluster.commands["etcd-2"] = [*own, "--listen", "127.0.0.3"]  # Its own machine's address.
cluster.start("etcd-2", advertise=f"127.0.0.1:{cluster.ports['etcd-0']}")
time.sleep(12)
cluster.stop(*MEMBERS)
cluster.commands["etcd-2"] = own
cluster.start(*MEMBERS)
if not is_whole():
    removed = "removed from the cluster" in cluster.log("etcd-0")
    bug(
        f"etcd-0 was {'' if removed else 'not '}removed, and 30 s after all three were started "
        f"with the right commands, `status` says: {attempt('status', job).said}"
    )
right("the healthy member kept its vote")
