"""Each row is a curve of 32 readings, whose level and slope vary a hundred times as much as the
detail that tells 30 classes apart.

Right: as a plain matrix (LIBSVM), the curves come within five points of the top-1 that they reach
as a vector column."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bed import ask, bug, no_case, right, run


def top1(suffix, *options):
    run("train", f"train.{suffix}", *options, "--out", "model", "--threads", 1)
    return ask("evaluate", "model", f"test.{suffix}", "--threads", 1)["top1"]


def top1s(spread):
    draw = np.random.default_rng(1)
    labels = draw.integers(30, size=12000)
    level, slope = spread * draw.normal(size=(2, 12000, 1))
    detail = 0.65 * draw.normal(size=(30, 32))[labels] + draw.normal(size=(12000, 32))
    curves = (detail + level + slope * np.linspace(-1, 1, 32)).astype("float32")
    table = pa.table({"label": labels, "curve": list(curves)})
    lines = [
        f"{label} " + " ".join(f"{at}:{it:.9g}" for at, it in enumerate(curve, 1)) + "\n"
        for label, curve in zip(labels, curves.tolist(), strict=False)
    ]
    for name, rows in ("train", slice(8000)), ("test", slice(8000, None)):
        pq.write_table(table[rows], f"{name}.parquet")
        Path(f"{name}.svm").write_text("".join(lines[rows]))
    return top1("parquet", "--vector-column", "curve"), top1("svm")


vector, plain = top1s(1)
if plain < vector - 0.05:
    no_case(f"control, with a steady level and slope: {plain:.1%} against {vector:.1%}")
control, (vector, plain) = vector, top1s(100)
verdict = bug if plain < max(control, vector) - 0.05 else right
verdict(f"top-1 is {plain:.1%} from the plain matrix, and {vector:.1%} from the vector column")
