"""Each training row has a text or a vector, and new rows have both.

Right (docs/training.md, "Probabilities"): the stated probability is near the share that is right,
as it is if the training rows have both (the control)."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bed import bug, no_case, right, run
from ledger_bed import answers, titles

KINDS = 60
draw = np.random.default_rng(0)
centres = 0.45 * draw.normal(size=(KINDS, 32))


def write(path, seed, count, has_both):
    labels, texts = zip(*titles(seed, count, KINDS, 0.35), strict=False)
    vectors = (centres[list(labels)] + draw.normal(size=(count, 32))).tolist()
    has_text = draw.random(count) < 0.5
    texts = [it if has_both or has else None for it, has in zip(texts, has_text, strict=False)]
    vectors = [
        it if has_both or not has else None for it, has in zip(vectors, has_text, strict=False)
    ]
    pq.write_table(
        pa.table(
            {"label": labels, "text": texts, "vector": pa.array(vectors, pa.list_(pa.float32()))}
        ),
        path,
    )
    return labels


def right_and_stated(has_both):
    write("train.parquet", 1, 40_000, has_both)
    run(
        "train",
        "train.parquet",
        "--text-column",
        "text",
        "--vector-column",
        "vector",
        "--ngrams",
        1,
        "--threads",
        2,
        "--out",
        "model",
    )
    given = answers("model", "test.parquet")
    are_right = [it["label"] == str(label) for it, label in zip(given, labels, strict=False)]
    return 100 * np.mean(are_right), 100 * np.mean([float(it["probability"]) for it in given])


labels = write("test.parquet", 2, 4000, True)
if abs(np.subtract(*(control := right_and_stated(True)))) > 4:
    no_case(f"control: {control}")
top1, stated = right_and_stated(False)
(bug if abs(top1 - stated) > 8 else right)(
    f"{top1:.0f}% are right, at a stated {stated:.0f}%; the control has {control[0]:.0f}"
    f"% at {control[1]:.0f}%"
)
