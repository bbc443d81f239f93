"""docs/model-format.md: "The nodes also write no answers into a folder that another job reads." A
job reads `latest`, which is a link to `week-41`, and answers are sent to week-41/answers.

Right: that is refused, as latest/answers is."""

from pathlib import Path

from bed import SCRATCH, Cluster, attempt, bug, no_case, right, run
from clients_bed import listings

Cluster(2)
listings("week-41/part.csv", 2000, 1)
Path("latest").symlink_to("week-41")
submit = (
    "submit",
    SCRATCH / "latest",
    "--shared",
    "--wait",
    "--label-column",
    "category",
    "--text-column",
    "title",
)
run(*submit)
predict = "predict", 1, SCRATCH / listings("new.csv", 100, 2), "--shared", "--out"
control = attempt(*predict, SCRATCH / "latest/control")
if attempt(*predict, SCRATCH / "week-41/answers").status == 0:
    bug(
        "the answers were written among the job's rows (by the link's name: status "
        f"{control.status}), and the same submission now says: {attempt(*submit).said}"
    )
if control.status != 2:
    no_case(f"control: by the link's name, it ended with {control.status}")
right("both spellings were refused")
