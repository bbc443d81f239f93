"""Sixteen jobs read one folder of many files at once, on small nodes. Each of them fits alone.

Right: they take turns, and no leader runs out of memory."""

from concurrent.futures import ThreadPoolExecutor

from admission_bed import out_of_memory, patient_cluster
from bed import SCRATCH, ask, attempt, bug, right, synth, until

jobs, files, memory = 16, 15000, "64MiB"
rows = [row for path in synth(rows=files).iterdir() for row in path.open()]
folder = SCRATCH / "parts"
folder.mkdir()
for number, row in enumerate(rows):
    (folder / f"part-{number:05}-3f2a9c1e-aaaa-bbbb-cccc-0123456789ab-c000.svm").write_text(row)
cluster = patient_cluster(4, memory=memory)
words = ["submit", folder, "--shared", "--epochs", 1, "--wait"]
model = ask(*words)["job"]  # One such job fits.


def use(number):
    return attempt(*words, "--seed", number)


pool = ThreadPoolExecutor(int(jobs))
calls = [pool.submit(use, number) for number in range(int(jobs))]
until(lambda: out_of_memory(cluster) or all(call.done() for call in calls), 280)
if aborted := out_of_memory(cluster):
    for job in range(model + 1, model + 1 + int(jobs)):
        attempt("cancel", job, timeout=30)
    bug(f"{jobs} jobs of {files} files each aborted nodes of {memory}: {aborted}")
for call in calls:
    if call.result().status != 0:
        bug(f"a command ended with {call.result().status}: {call.result().said}")
right(f"no node aborted, and the commands ended with {[call.result().status for call in calls]}")
