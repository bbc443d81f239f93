"""The cluster is backed up while a scoring job runs. The job then finishes, and later the backup is
restored. The job starts again, sees its own `_SUCCESS`, and so makes no staging folder. It then
fails with status 2 because "the job's unfinished answers are not there", beside its whole answers.

Right: the job ends as done, as it does if the backup is restored before it has finished."""

import shutil
import subprocess

from bed import ROTAMAX, SCRATCH, ask, attempt, bug, no_case, on_exit, right, run, sh, synth, until
from storage_bed import Store

cluster = Store(3)
model = ask("submit", synth(rows=20000, features=2000, classes=2000), "--epochs", 1, "--wait")[
    "job"
]
rows, out, job = (
    synth("large", rows=600000, features=2000, classes=2000),
    SCRATCH / "answers",
    model + 1,
)
client = subprocess.Popen(
    [ROTAMAX, "predict", str(model), rows, "--shared", "--out", out],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
on_exit(client.kill)
until(lambda: list(out.glob("_staging*")), 60, every=0.005) or no_case(
    "the scoring job did not begin"
)
cluster.stop(*cluster.nodes)
if list(out.glob("part-*")):
    no_case("the scoring job was too quick")
sh("cp", "-a", cluster.folder / "nodes", "backup")


def restore_and_wait():
    cluster.down()
    for name in ["nodes", "etcd"]:
        shutil.rmtree(cluster.folder / name)
    sh("cp", "-a", "backup", cluster.folder / "nodes")
    cluster.up()
    run("cluster", "recover")
    return attempt("wait", job, timeout=80)


if (control := restore_and_wait()).status != 0 or not (out / "_SUCCESS").exists():
    no_case(f"control: the job did not finish after the first restore: {control.said}")
if (case := restore_and_wait()).status != 0:
    bug(
        f"`wait` ended with {case.status}, and the folder"
        f" {'has' if (out / '_SUCCESS').exists() else 'lacks'} `_SUCCESS`: {case.said}"
    )
right("the restored job is done")
