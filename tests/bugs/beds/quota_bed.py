"""A cluster with an archive, in which Ann has a quota that holds a few retrains' rows."""

import shutil

from bed import SCRATCH, Cluster, ask, attempt, no_case, run, synth

QUOTA = 12 << 20
OVER_QUOTA = 3  # A command's status.
WEEKS = range(1, 8)  # Their rows together are well over the quota.

(SCRATCH / "root").mkdir()
places = ["--data-root", SCRATCH / "root", "--archive", SCRATCH / "archive"]
cluster = Cluster(3, *places, "--disk", "1GiB", memory="128MiB")
for user in "ann", "bob":
    run("user", "add", user, "--credentials", cluster.folder, "--out", f"{user}.toml")
run("user", "quota", "ann", QUOTA)


def within_quota(user, *words):
    """Runs a user's command. Returns its JSON, or None if the quota has refused it."""
    call = attempt(*words, "--json", "--cluster", f"{user}.toml", timeout=300)
    if call.status == OVER_QUOTA and "quota" in call.said:
        return None
    return call.json if call.status == 0 else no_case(f"`{words[0]}` failed: {call.said}")


def retrain(folder, week):
    """Puts a new export in the folder. Returns Ann's job on it, or None if that is refused."""
    shutil.rmtree(f"root/{folder}", ignore_errors=True)
    rows = synth(f"root/{folder}", rows=8000, seed=week)
    job = within_quota("ann", "submit", rows, "--shared", "--epochs", 1, "--wait")
    return job and job["job"]


def used_by(name):
    users = ask("user", "list")
    users = users["users"] if isinstance(users, dict) else users
    return next(user["used_bytes"] for user in users if user["name"] == name)
