"""A label map merges 2,000 of 10,000 classes into one. Right: `compare` of the old and the new
model on 20,000 rows takes at most ten times as long as with a map that only renames those classes
(the control)."""

from pathlib import Path

from bed import bug, right, run
from crowd_bed import processor_seconds, write_titles

write_titles("train.csv", 30_000, 10_000)
write_titles("test.csv", 20_000, 10_000, seed=2)
TRAIN, seconds = ("train", "train.csv", "--ngrams", 1, "--epochs", 1, "--threads", 2), {}
run(*TRAIN, "--out", "old")
for name, new in ("renamed", "N{}"), ("merged", "other"):
    Path(f"{name}.csv").write_text(
        "old,new\n" + "".join(f"K{kind},{new.format(kind)}\n" for kind in range(2000))
    )
    run(*TRAIN, "--label-map", f"{name}.csv", "--out", name)
    seconds[name] = processor_seconds(
        "compare", "old", name, "test.csv", "--label-map", f"{name}.csv"
    )
(bug if seconds["merged"] > 10 * seconds["renamed"] else right)(
    f"`compare` takes {seconds['merged']:.1f} s of the processor with the merge, and "
    f"{seconds['renamed']:.1f} s with the renames"
)
