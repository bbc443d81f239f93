"""A machine is lost while `predict --local-parts` runs. The operator copies its part to another
machine, which takes a while, and forgets the lost one.

Right: the job waits until the copy is whole, and then answers every row."""

import shutil
import subprocess

import pyarrow.dataset

from admission_bed import ENDED, describe
from bed import ROTAMAX, SCRATCH, ask, attempt, bug, no_case, on_exit, right, run, until
from core_bed import DATA, Machines

ROWS = 400000
shape = ["--rows", ROWS, "--features", 500, "--classes", 2000, "--nnz", 10]
run("synth", *shape, "--parts", 4, "--out", "all")
(SCRATCH / "out").mkdir()
cluster = Machines(4, "--output-root", SCRATCH / "out")
ask("submit", "all/test.svm", "--epochs", 1, "--wait")
for number, node in enumerate(cluster.nodes):
    shutil.copy(f"all/train/part-0000{number}.svm", cluster.own(node))
lost, other, _ = cluster.followers()

command = [ROTAMAX, "predict", "1", DATA, "--local-parts", "4", "--out", SCRATCH / "out/answers"]
client = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
on_exit(client.kill)


def has_begun() -> bool:
    return client.poll() is not None or bool((cluster.job(2).get("scoring") or {}).get("parts"))


if not until(has_begun, 120, every=0.01):
    no_case("the scoring job did not start")
cluster.kill(lost)
(part,) = cluster.own(lost).iterdir()
rows, copy = part.read_bytes(), cluster.own(other) / part.name
copy.write_bytes(rows[: len(rows) // 2])
until(lambda: cluster.job(2).get("state") in ENDED, 20)
with copy.open("ab") as file:
    file.write(rows[len(rows) // 2 :])
until(lambda: attempt("cluster", "forget", lost).status == 0, 40, every=1)
job = cluster.ended(2, 120)
if job.get("state") != "done" or pyarrow.dataset.dataset("out/answers").count_rows() != ROWS:
    bug(f"the job is {describe(job)}")
right("the job answered every row")
