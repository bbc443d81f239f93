"""A `--local-parts` scoring job writes to a volume that all machines share. One machine has not
mounted it when the job begins, and does so later.

Right (SJ1, SJ2): the job says what it waits for, and the folder then gets every row's answer. In
the control, each machine has a folder of its own, and with `--local-answers` the job waits for
nothing. Without that option it is refused, and names it."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from bed import SCRATCH, ask, attempt, bug, no_case, right, sh, synth, until
from core_bed import DATA, Machines

rows, root = synth("rows"), SCRATCH / "answers"
root.mkdir()
lines = Path("rows/test.svm").read_text()
cluster = Machines(3, "--output-root", root)
for node in cluster.nodes:
    (cluster.own(node) / f"{node}.svm").write_text(lines)
ask("submit", rows, "--epochs", 1, "--wait")
total = 3 * lines.count("\n")


def on(node, *words):
    sh("nsenter", "--mount", "--target", cluster.pid(node), *words)


def score(name, *options):
    return attempt("predict", 1, DATA, "--local-parts", 3, "--out", root / name, *options)


def answers(folder):
    return sum(pq.read_metadata(part).num_rows for part in folder.glob("part-*"))


for job, node in enumerate(cluster.nodes, 2):
    on(node, "mount", "-t", "tmpfs", "none", root)
    with ThreadPoolExecutor() as pool:
        scoring = pool.submit(score, node)

        def has_noticed(scoring=scoring, job=job):
            return scoring.done() or "mounted" in str(cluster.job(job).get("waiting_for"))

        until(has_noticed, 120) or bug(f"the job does not say why it waits: {cluster.job(job)}")
        on(node, "umount", "-l", root)
    call, count = scoring.result(), answers(root / node)
    if (call.status, count) != (0, total):
        bug(f"status {call.status}, and the folder has {count} of {total} answers: {call.said}")

for node in cluster.nodes:
    Path(f"disk-{node}").mkdir()
    on(node, "mount", "--bind", SCRATCH / f"disk-{node}", root)
call = score("own")
if call.status != 2 or "--local-answers" not in call.said or any(SCRATCH.glob("disk-*/own/part-*")):
    bug(f"with a folder on each machine, the status is {call.status}: {call.said}")
call = score("own", "--local-answers")
if (call.status, sum(map(answers, SCRATCH.glob("disk-*/own")))) != (0, total):
    no_case(f"the control has status {call.status}: {call.said}")
right("the job waited for each machine's mount")
