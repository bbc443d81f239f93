"""A Delta table gets one append just after the job of `rotamax run` has fetched its only data
file, which stays as it is.

Right: the job has nothing left to read, so the run ends with the model of the version that it
began with."""

import shutil
import threading
from pathlib import Path

import pyarrow as pa
from deltalake import write_deltalake

from bed import ask, bug, isolate, no_case, right, until
from buckets_bed import Store
from run_bed import epoch, have_ended, have_trained, start

isolate()


def listings(first, end):
    rows = range(first, end)
    texts = [f"w{it % 7} x{it % 31}" for it in rows]
    return pa.table({"label": [f"c{it % 7}" for it in rows], "text": texts})


bucket = Store()
write_deltalake("before", listings(0, 3000))
shutil.copytree("before", "after")
write_deltalake("after", listings(3000, 3100), mode="append")
expected = ask("train", "before", "--epochs", 3, "--no-save", "--threads", 1)["fingerprint"]


def play(name, gets_a_commit):
    bucket.put_folder("before", name)
    first_read = threading.Lock()

    def commit_after_the_read(request):
        if (
            request.command == "GET"
            and request.key.startswith(f"{name}/part-")
            and first_read.acquire(False)
            and gets_a_commit
        ):
            answer = request.apply()
            for path in sorted(Path("after").rglob("*.*"), reverse=True):
                if not (Path("before") / path.relative_to("after")).exists():
                    bucket.put(f"{name}/{path.relative_to('after')}", path.read_bytes())
            return answer

    words = [
        f"s3://shop/{name}",
        "--epochs",
        3,
        "--nodes",
        3,
        "--state",
        f"state-{name}",
        "--out",
        f"model-{name}",
    ]
    machines = start(1, words)
    if not until(Path(f"state-{name}/inputs.json").exists, 60):
        no_case(f"the inputs were not pinned: {machines[0].said}")
    bucket.fault = commit_after_the_read
    machines += start(2, words)
    if not have_ended(machines, 90) or not first_read.locked():
        no_case(f"the run has not ended: {machines[0].said}")
    return machines


if not have_trained(machines := play("calm", False), expected, 0):
    no_case(f"the control failed: {machines[0].said}")
if not have_trained(machines := play("busy", True), expected, 0):
    bug(
        f"after one append the machines exit with {[it.status for it in machines]}, at epoch "
        f"{epoch(machines)}: {machines[0].said}"
    )
right("the run gave the model of the version that it began with")
