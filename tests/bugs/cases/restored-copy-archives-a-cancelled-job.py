"""A bad `weekly` is running at a backup, and is then cancelled. The backup is restored into a
second cluster, where nobody does anything.

Right: in the first, `weekly` means the good model, as before (the control). With the bug, the copy
finishes the job into the first's archive, and takes the name."""

import shutil

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, sh, synth, until
from operator_bed import answers, archived_job, unfinished_job
from storage_bed import Store

first = Store(2, "--archive", SCRATCH / "archive")
archived_job(synth(), "--name", "weekly")
good = answers("weekly", "data/test.svm")
run("policy", "--expire-after", "1s")
until(lambda: not ask("jobs")["jobs"], 30) or no_case("the good job did not expire")
run("policy", "--expire-after", "30d")

bad = unfinished_job(first, synth("bad", seed=2), "--name", "weekly", cancel=False)
first.down()
sh("cp", "-a", first.folder / "nodes", "backup")
first.must_be_up()
run("cancel", bad)
if first.job(bad)["state"] != "cancelled" or answers("weekly", "data/test.svm") != good:
    no_case("control: the name does not mean the good model")

second = Cluster(2, folder="second")
second.down()
for name in ["nodes", "etcd"]:
    shutil.rmtree(second.folder / name)
sh("cp", "-a", "backup", second.folder / "nodes")
second.up()
run("cluster", "recover")
attempt("wait", bad, timeout=60)

call = attempt("predict", "weekly", "data/test.svm", "--cluster", first.folder)
if call.status == 0 and call.out != good:
    bug(
        f"job {bad} is {first.job(bad)['state']} in the first cluster, yet `predict weekly` there "
        f"gives other answers, with status 0: {' '.join(call.err.split())[:200]}"
    )
right("the name has not passed to the cancelled job")
