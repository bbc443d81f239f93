"""Sixteen jobs read many files in a bucket at once, on small nodes. The argument is another number.

Right: they take turns, and no node runs out of memory."""

import sys
from concurrent.futures import ThreadPoolExecutor

from admission_bed import out_of_memory, patient_cluster
from bed import attempt, bug, right, synth, until
from buckets_bed import Store

jobs, store = int(sys.argv[1]) if sys.argv[1:] else 16, Store()
for number, row in enumerate(row for path in synth(rows=15000).iterdir() for row in path.open()):
    store.put(f"parts/part-{number:05}-3f2a9c1e-aaaa-bbbb-cccc-0123456789ab-c000.svm", row.encode())
cluster = patient_cluster(4, memory="64MiB")
leader, pool = cluster.status()["leader"], ThreadPoolExecutor(jobs)
words = ["submit", "s3://shop/parts/", "--shared", "--epochs", 1, "--wait", "--seed"]
calls = [pool.submit(attempt, *words, seed, timeout=230) for seed in range(jobs)]
until(lambda: out_of_memory(cluster) or all(call.done() for call in calls), 225)
if aborted := out_of_memory(cluster):
    bug(f"{leader} was leading, and {jobs} jobs aborted {aborted}")
if not all(call.done() and call.result().status == 0 for call in calls):
    bug("no node has aborted yet, but the jobs have not ended")
right("no node aborted")
