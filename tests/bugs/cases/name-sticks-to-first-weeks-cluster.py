"""Each week's `weekly` is trained by a short-lived cluster on one archive, as deploy/retrain.sbatch
does. A standing cluster, which never trains that name, joined the archive after week 1.

Right: there, `predict weekly` gives week 3's model, as in 0.6.0, or is refused as ambiguous."""

from bed import SCRATCH, Cluster, bug, no_case, right, synth
from operator_bed import answers, archived_job

ARCHIVE, ROWS, weeks = ("--archive", SCRATCH / "archive"), "week-1/test.svm", {}


def retrain(week, *names):
    cluster = Cluster(2, *ARCHIVE, folder=f"batch-{week}")
    rows = synth(f"week-{week}", seed=week)
    for name in names:
        archived_job(rows, "--name", name)
    weeks[answers("weekly", ROWS)] = week
    cluster.down()


retrain(1, "weekly")
standing = Cluster(2, *ARCHIVE, folder="standing")
archived_job("week-1/train", "--name", "unrelated")
for week in 2, 3:
    retrain(week, "weekly", "control")
meant, control = (
    weeks.get(answers(name, ROWS, "--cluster", standing.folder)) for name in ("weekly", "control")
)
if control != 3:
    no_case(f"control: a name that began in week 2 gave the model of week {control}")
if meant in (1, 2):
    bug(f"after week 3, `predict weekly` answered from week {meant}'s model, with status 0")
right(f"`weekly` meant week {meant}" if meant else "`weekly` was refused")
