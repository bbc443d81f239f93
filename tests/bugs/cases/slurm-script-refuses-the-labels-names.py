"""deploy/retrain.sbatch is given --label-names, with a file that lies beside the data on the
shared disk.

Right: it archives the model that `train` gives."""

import csv

from bed import SCRATCH, ask, bug, isolate, no_case, right, run
from upgrades_bed import Allocation

isolate()


COLUMNS = ["--label-column", "category", "--text-column", "title", "--epochs", 2]
run("synth", "--listings", "--rows", 3000, "--classes", 30, "--out", "week")
labels = sorted({row["category"] for row in csv.DictReader(open("week/test.csv"))})
with open("week/names.csv", "w") as file:
    csv.writer(file).writerows([["label", "name"], *([it, f"{it} and the like"] for it in labels)])
NAMES = ["--label-names", SCRATCH / "week/names.csv"]
expected = ask("train", "week/train", *COLUMNS, *NAMES, "--no-save", "--threads", 1)["fingerprint"]
if (ended := Allocation("archive", "week/train", *COLUMNS).end(170))[0] != 0:
    no_case(f"the control, without the names, fails too: {ended}")
allocation = Allocation("archive", "week/train", *COLUMNS, *NAMES)
status, address = allocation.end(170)
if status != 0 or ask("evaluate", address, "week/test.csv")["fingerprint"] != expected:
    bug(
        f"the script ends with {status}: "
        f"{allocation.output().partition('error:')[2].replace(str(SCRATCH), '')[:300]}"
    )
right("the script archived the model that `train` gives")
