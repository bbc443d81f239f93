"""Right: two machines check the archived model "again for each `wait`, and before `delete`,
expiry" (docs/cluster.md), and `wait` fails for a job whose model is lost (US10, JB19). A job has
dropped its cache, and keeps its uploaded rows. Its folder is then removed from the archive. `wait`
must not succeed with an address that has no model, and `delete` must not say that the model stays
there. Neither does for a job that still has its cache (the control)."""

import shutil
from pathlib import Path

from bed import SCRATCH, Cluster, attempt, bug, no_case, right, synth
from operator_bed import archived_job

cluster = Cluster(3, "--disk", "16MiB", "--archive", SCRATCH / "archive")
dropped = archived_job(synth())
for seed in range(2, 40):
    cached = archived_job(synth(f"week{seed}", rows=12000, seed=seed), "--shared")
    if cluster.job(dropped["job"]).get("only_in_archive"):
        break
else:
    no_case("no cache was dropped")


def false_words(job):
    shutil.rmtree(job["archive_address"])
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
    bug(f"{wrong} ended with status 0, and gave an address in the archive that has no model")
right("nothing vouches for a model that the archive lacks")
