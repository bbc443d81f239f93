"""A job has dropped its cache. The archive is then moved, with its hidden files, and `policy
--archive` names the new place (docs/cluster.md#the-archive).

Right: `wait` and `delete` give an address that has the model, as they do for a job that still has
its cache (the control)."""

import shutil
from pathlib import Path

from bed import SCRATCH, Cluster, attempt, bug, no_case, right, run, synth
from operator_bed import archived_job

cluster = Cluster(3, "--disk", "16MiB", "--archive", SCRATCH / "archive")
dropped = archived_job(synth())
for seed in range(2, 40):
    cached = archived_job(synth(f"week{seed}", rows=12000, seed=seed), "--shared")
    if cluster.job(dropped["job"]).get("only_in_archive"):
        break
else:
    no_case("no cache was dropped")
shutil.move("archive", "moved")
run("policy", "--archive", SCRATCH / "moved")


def false_words(job):
    wrong = []
    for command in "wait", "delete":
        call = attempt(command, job["job"], "--json", timeout=30)
        address = call.status == 0 and call.json.get("archive_address")
        if address and not Path(address).exists():
            wrong.append(f"`{command}`")
    return " and ".join(wrong)


if wrong := false_words(cached):
    no_case(f"control: {wrong}")
if wrong := false_words(dropped):
    bug(f"{wrong} ended with status 0, and gave an address that has no model")
right("each address has its model")
