"""Each request to the bucket of a run's --out takes two seconds, and the model is tiny.

Right: few requests wait for each other. Release 0.12.0 made 19 one after another, and a later
build 44."""

import time

from bed import ask, bug, isolate, no_case, right, synth
from buckets_bed import Store
from run_bed import have_trained, start

isolate()

store, rows, requests, machines = Store(), synth(), [], []
expected = ask("train", rows, "--epochs", 3, "--no-save", "--threads", 1)["fingerprint"]


def delay(request):
    if any("writing the model" in it.log for it in machines):
        began = time.monotonic()
        time.sleep(2)
        requests.append((time.monotonic(), began))


store.fault = delay
words = [rows, "--epochs", 3, "--nodes", 2, "--state", "state", "--out", "s3://shop/model"]
machines += start(2, words)
if not have_trained(machines, expected, 240):
    no_case(f"the run failed: {machines[0].said}")
chain, free_at = 0, 0
for ended, began in sorted(requests):
    if began >= free_at:
        chain, free_at = chain + 1, ended
(bug if chain > 12 else right)(f"{chain} of {len(requests)} requests came one after another")
