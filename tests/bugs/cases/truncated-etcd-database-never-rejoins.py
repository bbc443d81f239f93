"""One member's database file is cut short, while the other two have a quorum.

Right: starting it is enough. It rejoins as a learner, as it does if the file is empty (the
control). With the bug, etcd crashes at every start, and the launcher gives up."""

import os

from bed import bug, no_case, right
from storage_bed import Store, train

cluster = Store(2)
train(epochs=300)
database = cluster.dir("etcd-2") / "data/member/snap/db"


def start_with(share):
    cluster.stop("etcd-2")
    os.truncate(database, int(len(database.read_bytes().rstrip(b"\0")) * share) // 4096 * 4096)
    return [cluster.up() for _ in range(3)][-1]


if start_with(0).status != 0:
    no_case("control: the member with an empty database did not come back")
train(epochs=300)
if (call := start_with(0.5)).status != 0:
    bug(f"the third start still fails: {call.said}")
right("the member rejoined")
