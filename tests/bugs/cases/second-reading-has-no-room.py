"""A --shared job is admitted on the least disk, with none reserved to read its files again. Both
copies of one of its example blocks are then lost.

Right: the block is made again from the files, without more disk."""

from admission_bed import MIB
from bed import ask, bug, no_case, right, synth, until
from leader_bed import Bed
from stress_bed import submit_on_least_disk

run_options = "--epochs", 1, "--max-model-size", "256KiB"
data = synth(rows=200000, features=500, classes=4)
cluster = Bed(2, "--disk", "16MiB", memory="128MiB")
job, _ = submit_on_least_disk(cluster, 16 * MIB, data, "--shared", *run_options)
if not any("read its files again" in it for it in ask("wait", job)["warnings"]):
    no_case("disk was reserved for a second reading")
block = cluster.example_blocks(job)[3]
cluster.kill(*cluster.nodes)
for node in cluster.nodes:
    for path in cluster.dir(node).glob(f"objects/{block}.*"):
        path.unlink()
cluster.restart()
if until(lambda: len(cluster.holders(block)) == 2, 120):
    right("the block was made again")
refusals = sum(cluster.log(node).count("would exceed") for node in cluster.nodes)
bug(f"after 120 s the block is still lost, and the logs have {refusals} refused writes")
