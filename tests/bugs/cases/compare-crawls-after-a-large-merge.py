"""Last week's model merged 500 rare categories into `Other` with a label map. This week's has no
map, and the two are compared without one.

Right: that takes about as long as comparing the new model with itself (the control). It did in
0.7.0."""

import time

from bed import attempt, bug, right, run
from clients_bed import label_map, listings

listings("rows.csv", 10000, 1, kinds=1000)
listings("test.csv", 10000, 2, kinds=1000)
label_map("map.csv", **{f"K{kind}": "Other" for kind in range(500, 1000)})
options = ["--label-column", "category", "--text-column", "title", "--epochs", 2, "--threads", 2]
run("train", "rows.csv", "--out", "old", "--label-map", "map.csv", *options)
run("train", "rows.csv", "--out", "new", *options)
began = time.time()
run("compare", "new", "new", "test.csv", "--threads", 2)
control = time.time() - began
limit = max(15, 40 * control)
if attempt("compare", "old", "new", "test.csv", "--threads", 2, timeout=limit).status is None:
    bug(f"`compare` had not ended after {limit:.0f} s, and the control took {control:.1f} s")
right("`compare` ends soon")
