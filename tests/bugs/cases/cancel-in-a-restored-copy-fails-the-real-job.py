"""A cluster is backed up while a scoring job runs, and goes on. The backup is restored into a
second cluster, as docs/recovery.md allows, and the copy of the job is cancelled there. Both have
one tag, so the copy removes the first job's unfinished answers, and that job fails with status 2.

Right: the first cluster's job gives all its answers."""

import shutil
import subprocess
import threading
import time

import bed
from bed import (
    ROTAMAX,
    SCRATCH,
    Cluster,
    ask,
    attempt,
    bug,
    no_case,
    on_exit,
    right,
    run,
    sh,
    until,
)
from buckets_bed import Store
from data_bed import texts, write

bed.isolate()

store, is_quick, link = Store(), threading.Event(), threading.Lock()
for seed in range(60):
    store.put(
        f"week/{seed}.csv", write("rows.csv", texts(400, seed=seed), ("label", "text")).read_bytes()
    )


def slow_link(request):
    with link:
        is_quick.wait(0.3 * any(SCRATCH.glob("*/_staging*")))


store.fault = slow_link
first = Cluster(3, folder="first")
model = ask("submit", "rows.csv", "--epochs", 2, "--wait")["job"]


def score(job, out, is_restored):
    is_quick.clear()
    client = subprocess.Popen(
        [ROTAMAX, "predict", str(model), "s3://shop/week/", "--shared", "--out", out],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    on_exit(client.kill)
    until(lambda: any(out.glob("_staging*")), 60, every=0.01) or no_case(
        "the scoring job did not begin"
    )
    first.down()
    if is_restored:
        second = Cluster(3, folder="second")
        second.down()
        for name in "nodes", "etcd", "credentials":
            shutil.rmtree(second.folder / name)
        sh("cp", "-a", first.folder / "nodes", first.folder / "credentials", second.folder)
    staged = set(out.glob("_staging*/*"))
    first.up()
    until(lambda: set(out.glob("_staging*/*")) - staged, 100) or no_case(
        "the job did not go on after the backup"
    )
    if is_restored:
        second.up()
        run("cluster", "recover", "--cluster", second.folder)
        if first.job(job).get("state") != "scoring":
            no_case("the job ended too early")
        run("cancel", job, "--cluster", second.folder)
        time.sleep(3)
    is_quick.set()
    return attempt("wait", job, "--cluster", first.folder, timeout=80)


if (control := score(model + 1, SCRATCH / "control", False)).status != 0:
    no_case(
        f"control: without a second cluster, `wait` ended with {control.status}: {control.said}"
    )
if (case := score(model + 2, SCRATCH / "answers", True)).status != 0:
    bug(
        f"`wait` in the first cluster ended with {case.status}, and the folder has"
        f" {len(list(SCRATCH.glob('answers/part-*')))} parts: {case.said}"
    )
right("the first cluster's job is done")
