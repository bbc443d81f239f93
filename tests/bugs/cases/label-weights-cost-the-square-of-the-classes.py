"""A job file gives a weight to each of 200,000 classes. Right: `train` takes at most three times as
long as with `--class-weight balanced` (the control)."""

from pathlib import Path

from bed import bug, right
from crowd_bed import processor_seconds, write_titles

CLASSES = 200_000
write_titles("rows.csv", 3 * CLASSES, CLASSES)
Path("job.toml").write_text(
    "[label_weights]\n" + "".join(f"K{kind} = {1 + kind % 3}\n" for kind in range(CLASSES))
)
TRAIN = "train", "rows.csv", "--ngrams", 1, "--epochs", 1, "--no-save"
balanced, listed = (
    processor_seconds(*TRAIN, "--class-weight", "balanced"),
    processor_seconds(*TRAIN, "--config", "job.toml"),
)
(bug if listed > 3 * balanced else right)(
    f"`train` takes {listed:.1f} s of the processor with the listed weights, and "
    f"{balanced:.1f} s with balanced ones"
)
