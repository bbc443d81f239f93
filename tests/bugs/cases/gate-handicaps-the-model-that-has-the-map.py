"""Three categories were merged into others, and the served model was trained with the map. The rows
keep their old names, as docs/scoring.md allows. This week's model is trained without the map, as
0.6.0's weekly script does, on mixed-up titles. The gate drops the old model's map, and so counts
that model wrong on every row that has an old name.

Right: `compare --fail-if-worse` ends with 5 or 2, as in 0.6.0, or as when it is given the map."""

from bed import ask, attempt, bug, no_case, right, run
from clients_bed import label_map, listings

COLUMNS = "--label-column", "category", "--text-column", "title"
merges = "--label-map", label_map("merges.csv", K0="K3", K1="K4", K2="K5")
run("train", listings("week-1.csv", 8000, 1), *COLUMNS, *merges, "--out", "old")
run("train", listings("week-2.csv", 600, 2, clarity=0.4), *COLUMNS, "--out", "new")
gate = "compare", "old", "new", listings("test.csv", 4000, 3), "--fail-if-worse", "--json"
if (control := attempt(*gate, *merges)).status != 5:
    no_case(f"control: with the map, the gate ended with {control.status}")
old, new = (ask("evaluate", it, "test.csv", *merges)["top1"] for it in ("old", "new"))
if (call := attempt(*gate)).status == 0:
    shown = call.json["test"]["top1"]["old"]["value"]
    bug(f"the gate passed a fall from {old:.1%} to {new:.1%}, showing the old at {shown:.1%}")
right(f"the gate ended with {call.status} for a fall from {old:.1%} to {new:.1%}")
