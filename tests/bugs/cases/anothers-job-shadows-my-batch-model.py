"""I train `weekly` on a short-lived cluster, as deploy/retrain.sbatch does, into the archive of the
standing cluster. There a colleague has a cancelled job of the same name.

Right: "If you have any job or archived model of that name, other users' do not count." So on the
standing cluster my `predict weekly` gives my model, or is refused."""

from bed import SCRATCH, Cluster, bug, no_case, right, run, synth
from operator_bed import answers, archived_job, unfinished_job

ARCHIVE, ROWS = ("--archive", SCRATCH / "archive"), "data/test.svm"
standing = Cluster(2, *ARCHIVE, folder="standing")
there = "--cluster", standing.folder
run("user", "add", "bob", "--credentials", standing.folder, "--out", "bob.toml")
batch = Cluster(2, *ARCHIVE, folder="batch")
archived_job(synth(), "--name", "weekly")
mine = answers("weekly", ROWS)
batch.down()
if not mine or answers("weekly", ROWS, *there) != mine:
    no_case("control: before bob's job, the standing cluster did not find my model")
job = unfinished_job(
    standing, synth("other", seed=2), "--name", "weekly", as_user=("--cluster", "bob.toml")
)
if (got := answers("weekly", ROWS, *there)) and got == answers(job, ROWS, *there):
    bug(f"my `predict weekly` answered from bob's cancelled job {job}, with status 0")
right("bob's job did not take my name")
