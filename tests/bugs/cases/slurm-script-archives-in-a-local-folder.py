"""`deploy/retrain.sbatch` writes its model to the bucket that it is given, also if the address
begins with `s3a://`, which works wherever `s3://` does."""

from bed import SCRATCH, bug, isolate, no_case, right, synth
from buckets_bed import Store
from upgrades_bed import Allocation

isolate()


rows, store = synth(), Store()


def archive_to(address):
    status, last = Allocation(address, rows, "--epochs", 2, nodes=3).end(200)
    return status, last, store.keys(address.split("/")[-1])


status, last, keys = archive_to("s3://shop/control")
if status != 0 or not keys:
    no_case(f"the control ended with {status}: {last}")
status, last, keys = archive_to("s3a://shop/models")
if not keys:
    bug(
        f"the script ended with status {status}, and the bucket has nothing. Its last line: "
        f"{last.replace(str(SCRATCH), '.')}"
    )
right("the model is in the bucket")
