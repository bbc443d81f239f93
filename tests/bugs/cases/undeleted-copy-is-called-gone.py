"""Right: a job's data is not called gone while an intact copy is on a node that is up (SV4, SV10).
This is seed 8415777 on real processes. A node returns with a folder that cannot be changed, so it
cannot remove the third copies that the leader gives up. It never offers them again. When the two
other disks are then lost, the model cannot be read, although a restart of that node restores it."""

import time

from bed import bug, no_case, on_exit, right, sh, until
from storage_bed import Store, answers, predict, train

cluster = Store(3)
job = train()
time.sleep(6)  # Until the model has been gathered.
before, copies = answers(job), cluster.settle()
catalogue = cluster.catalogue(job)
node = next(it for it in cluster.nodes if it not in copies[catalogue])
others, folder = [it for it in cluster.nodes if it != node], cluster.dir(node) / "objects"
cluster.stop(others[0])  # So that `node` gets a copy of everything.
cluster.settle([node, others[1]])
cluster.stop(node)
cluster.start(others[0])
cluster.settle(others)
sh("mount", "--bind", "-o", "ro", folder, folder)
on_exit(lambda: sh("umount", "--lazy", folder))
cluster.must_be_up()
until(lambda: "cannot remove" in cluster.log(node), 20) or no_case("no removal was refused")
cluster.wipe(*others)
cluster.must_be_up()
if until(lambda: predict(job).out == before, 25, every=1):
    right("the copies that could not be removed were used")
error = cluster.job(job).get("error")
cluster.stop(node)
cluster.must_be_up()
if not until(lambda: predict(job).out == before, 25, every=1):
    no_case("control: a restart of the node did not bring the model back either")
bug(f"the job said {error}, yet it answered as before once {node} was restarted")
