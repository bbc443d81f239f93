"""Right: "a model's name changes its meaning only when its owner finishes or deletes a job. A
command fails with status 1 if the job that is meant has expired without being archived"
(docs/cluster.md; JB5). Ann's last job of a name expires unarchived. Her commands must then fail,
as they do if she has kept an older job of that name (the control). They must answer neither from
Bob's job of that name, nor from her own older model in the archive."""

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, synth, until

cluster, rows = Cluster(3), synth()
for user in "ann", "bob":
    run("user", "add", user, "--credentials", cluster.folder, "--out", f"{user}.toml")


def train(user, name, seed):
    options = ["--name", name, "--seed", seed, "--epochs", 2, "--cluster", f"{user}.toml"]
    return ask("submit", rows, "--wait", *options)["job"]


def meaning(name):
    call = attempt("predict", name, "data/test.svm", "--cluster", "ann.toml")
    return call.status == 0 and call.err.splitlines()[0].replace(str(SCRATCH), "")


run("policy", "--archive", SCRATCH / "archive")
train("ann", "monthly", 1)
run("policy", "--archive", "none")
run("keep", train("ann", "control", 2))
run("keep", train("bob", "weekly", 3))  # As if it were a few days younger than Ann's.
names = ["control", "weekly", "monthly"]
last = {name: train("ann", name, 4) for name in names}
if any(f"job {job} " not in meaning(name) for name, job in last.items()):
    no_case("the names do not mean Ann's last jobs")
run("policy", "--expire-after", "1s")
if not until(lambda: not any(cluster.job(job).get("state") for job in last.values()), 60):
    no_case("the jobs did not expire")
if meaning("control"):
    no_case("control: the name has fallen to the kept job")
found = {"weekly": meaning("weekly")}
run("policy", "--archive", SCRATCH / "archive")
found["monthly"] = meaning("monthly")
wrong = [f"Ann's `{name}` was job {last[name]}, and is {it}" for name, it in found.items() if it]
if wrong:
    bug("with status 0, " + "; ".join(wrong))
right("a name whose job has expired unarchived gives an error")
