"""`--exclude` lists every second one of a model's 140,000 classes.
Right: `predict --shared` gives the answers of one machine."""

import pyarrow.parquet as pq

from bed import SCRATCH, Cluster, attempt, bug, isolate, right, run

isolate()
labels = [f"L{it:06}" for it in range(140_000)]
for folder in "data", "out":
    (SCRATCH / folder).mkdir()
(SCRATCH / "train.csv").write_text(
    "label,text\n" + "".join(f"{label},c{it % 100} n{it % 7}\n" for it, label in enumerate(labels))
)
(SCRATCH / "data/rows.csv").write_text("text\n" + "".join(f"c{it}\n" for it in range(50)))
(SCRATCH / "every-second.txt").write_text("\n".join(labels[::2]))
(SCRATCH / "first-half.txt").write_text("\n".join(labels[:70_000]))
run("train", "train.csv", "--ngrams", 1, "--epochs", 1, "--threads", 2, "--out", "model")
run(
    "predict",
    "model",
    "data/rows.csv",
    "--exclude",
    "every-second.txt",
    "--threads",
    2,
    "--out",
    "expected.parquet",
)
Cluster(2, "--data-root", SCRATCH / "data", "--output-root", SCRATCH / "out")
run(
    "predict",
    "model",
    "data/rows.csv",
    "--exclude",
    "first-half.txt",
    "--shared",
    "--out",
    "out/control",
)
call = attempt(
    "predict",
    "model",
    "data/rows.csv",
    "--exclude",
    "every-second.txt",
    "--shared",
    "--out",
    "out/case",
)
if call.status != 0:
    bug(f"it ended with {call.status}: {call.said}")
if pq.read_table("out/case").to_pydict() != pq.read_table("expected.parquet").to_pydict():
    bug("the nodes gave other answers")
right("the nodes gave one machine's answers")
