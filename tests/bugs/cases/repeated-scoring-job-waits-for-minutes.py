"""A scheduler repeats a `predict` whose first job is still running, so both have the same `--out`.

Right (SJ4, FA4): the one that comes second ends at once with status 2, because the folder is not
empty, as it does if it begins after the first has ended (the control)."""

import time
from concurrent.futures import ThreadPoolExecutor

from bed import Cluster, ask, attempt, bug, no_case, right, synth, until
from buckets_bed import Store

store, rows = Store(), synth()
cluster = Cluster(3)
model = ask("submit", rows, "--epochs", 2, "--wait")["job"]
words = ["predict", model, rows, "--shared", "--out", "s3://shop/answers"]
store.fault = lambda request: time.sleep(0.1)
with ThreadPoolExecutor() as pool:
    first = pool.submit(attempt, *words, timeout=40)
    until(lambda: any("/mark-" in key or ".note" in key for key in store.keys()), 20, 0.01)
    began = time.time()
    second = attempt(*words, timeout=40)
    took = time.time() - began
if first.result().status != 0 or attempt(*words, timeout=20).status != 2:
    no_case("control: the first job failed, or a later one was not refused")
if second.status != 2:
    bug(f"after {took:.0f} s the repeat's status is {second.status}: {second.said}")
right(f"the repeat was refused after {took:.0f} s")
