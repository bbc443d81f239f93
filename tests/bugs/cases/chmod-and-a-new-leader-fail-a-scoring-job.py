"""While `predict --shared` runs on one shared volume, a nightly `chmod` gives its files the mode
that they have already, and the leader is restarted. No byte changes. The control has no `chmod`.

Right: the job answers every row (SJ2), just as a training job outlasts this."""

import subprocess

from bed import ROTAMAX, SCRATCH, ask, bug, no_case, on_exit, right, run, until
from core_bed import DATA, Machines

shape = ["--rows", 100000, "--features", 500, "--classes", 2000, "--nnz", 10, "--parts", 4]
run("synth", *shape, "--out", "volume")
volume, out = SCRATCH / "volume", SCRATCH / "out"
out.mkdir()
for file in list((volume / "train").iterdir()):  # So that a job lasts for seconds.
    for copy in range(11):
        file.with_name(f"{copy}-{file.name}").hardlink_to(file)
cluster = Machines(3, "--output-root", out, volume=volume)
ask("submit", "volume/test.svm", "--epochs", 1, "--wait")


def score(job, files):
    leader = cluster.leader()
    words = [ROTAMAX, "predict", "1", DATA / "train", "--shared", "--out", out / str(job)]
    on_exit(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT).kill)
    if not until(lambda: (cluster.job(job).get("scoring") or {}).get("parts"), 60, every=0.01):
        no_case("the scoring job did not start")
    cluster.kill(leader)
    if (out / str(job) / "_SUCCESS").exists():
        no_case("the job ended too soon")
    for file in files:
        file.chmod(0o644)
    cluster.start(leader, volume)
    return cluster.ended(job, 300)


if (control := score(2, [])).get("state") != "done":
    no_case(f"the control did not finish: {control.get('error')}")
if (status := score(3, (volume / "train").iterdir())).get("state") != "done":
    bug(f"the job is {status.get('state')}: {status.get('error')}")
right("the job finished")
