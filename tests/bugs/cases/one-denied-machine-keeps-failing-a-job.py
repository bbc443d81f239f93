"""The bucket with a run's data denies one of its four machines, which does not lead.

Right: the others read the data, and all four end with the model."""

import os

from bed import ask, bug, isolate, right, run, until
from buckets_bed import Store, error
from run_bed import Machine, have_trained, start

isolate()
store = Store()
run("synth", "--rows", 200_000, "--features", 500, "--classes", 20, "--parts", 16, "--out", "data")
store.put_folder("data/train", "rows")
expected = ask("train", "data/train", "--epochs", 1, "--no-save", "--threads", 2)["fingerprint"]


def deny(request):
    if "=denied/" in request.headers["Authorization"]:
        return error(403, "AccessDenied", "Access Denied")


store.fault = deny
words = ["s3://shop/rows", "--epochs", 1, "--nodes", 4, "--state", "state", "--out", "model"]
machines = start(2, words, memory="256MiB")
until(lambda: any("leading in term" in it.log for it in machines), 60)
machines += start(1, words, memory="256MiB")
machines.append(Machine(words, env=os.environ | {"AWS_ACCESS_KEY_ID": "denied"}, memory="256MiB"))
if not have_trained(machines, expected, 120):
    bug(f"the statuses are {[it.status for it in machines]}: {machines[0].said}")
right("the others read the data")
