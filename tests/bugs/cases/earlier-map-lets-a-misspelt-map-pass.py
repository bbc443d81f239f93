"""A week's map has `k2` where the label is `K2`. The weekly script also passes earlier weeks' maps.

Right: the misspelt map is refused, whether or not an earlier week had a map."""

from bed import attempt, bug, no_case, right
from clients_bed import label_map, listings

train = ["train", listings("rows.csv", 2000, 1), "--out", "model", "--label-column", "category"]
train += ["--text-column", "title", "--label-map", label_map("this.csv", k2="K3")]
if (alone := attempt(*train)).status != 2:
    no_case(f"alone, the map gives status {alone.status}")
call = attempt(*train, "--earlier-label-map", label_map("earlier.csv", K1="Mugs"))
if call.status == 0 and "k2" not in call.err:
    bug(f"after an earlier map it is ignored in silence; alone it gets `{alone.said}`")
right(call.said)
