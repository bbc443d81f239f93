"""Each of 20,000 rows names a branch with 10 of 200,000 classes. Right: `predict --within-column`
takes at most four times as long as choosing among all the classes (the control)."""

from bed import bug, right, run
from crowd_bed import processor_seconds, write_titles

for name, rows, seed in ("train.csv", 600_000, 1), ("new.csv", 20_000, 2):
    write_titles(
        name,
        rows,
        200_000,
        label=lambda kind: f"D{kind // 2000} > E{kind // 10} > K{kind}",
        seed=seed,
    )
run("train", "train.csv", "--ngrams", 1, "--epochs", 1, "--threads", 2, "--out", "model")
among_all = processor_seconds("predict", "model", "new.csv")
within = processor_seconds(
    "predict", "model", "new.csv", "--within-column", "branch", "--label-separator", " > "
)
(bug if within > 4 * among_all else right)(
    f"`predict` takes {within:.1f} s of the processor within the branches, and "
    f"{among_all:.1f} s among all classes"
)
