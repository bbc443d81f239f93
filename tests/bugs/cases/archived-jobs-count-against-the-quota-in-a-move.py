"""Ann's 10 jobs are archived, so they are caches and `user list` shows that she uses nothing. She
submits another like them

- `move`: while the admin moves the archive to a volume that is not mounted yet, or - `lent`: while
warm starts of another user, from her models, are running.

Right (docs/users.md, "The caches of archived jobs do not count"): it is admitted, or
waits, as before and after."""

# May not show: the move and the warm starts must still be under way.

import time
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, isolate, no_case, right, run, synth, until

isolate()
rows = synth(rows=5000, features=2000, classes=100)
cluster = Cluster(2, "--data-root", SCRATCH)
run("policy", "--archive", SCRATCH / "old")
run("user", "add", "ann", "--credentials", cluster.folder, "--out", "ann.toml")
run("user", "quota", "ann", "5MiB")


def submit(seed, *more):
    return attempt(
        "submit",
        rows,
        "--shared",
        "--epochs",
        1,
        "--seed",
        seed,
        *more,
        "--cluster",
        "ann.toml",
        timeout=30,
    )


for seed in range(10):
    (call := submit(seed, "--wait")).status == 0 or no_case(f"control: {call.said}")
calls, new = {}, SCRATCH / "new"

run("policy", "--archive", new)
new.rename("away")
calls["move"] = submit(20)
Path("away").rename(new)
until(lambda: not ask("policy")["former_archives"], 90) or no_case("the move did not end")
(call := submit(21, "--wait")).status == 0 or no_case(f"control: {call.said}")

for job in range(1, 11):
    run("submit", "--data-of", job, "--warm-start", job, "--epochs", 900, "--priority", "low")
time.sleep(1)
calls["lent"] = submit(22)
if refused := {name: call.said for name, call in calls.items() if call.status == 3}:
    bug(f"refused with status 3: {refused}")
right("no job was refused")
