"""Five million noisy rows have four one-hot features, each of many skewed values, and 8 classes.

Right: the default epochs lose at most 0.2 points of top-1 to ten, as journal/epochs.md allows."""

import numpy as np

from bed import ask, bug, right, run

ROWS, TEST_ROWS, VALUES = 5_000_000, 500_000, 40_000
draw = np.random.default_rng(1)
weights = 0.5 * draw.normal(size=(4 * VALUES, 8)).astype("float32")


def write(path, rows):
    with open(path, "wb") as file:
        for _ in range(rows // 100_000):
            features = (VALUES * (draw.random((100_000, 4)) ** 2 + np.arange(4))).astype("int32")
            scores = weights[features].sum(1) + draw.gumbel(size=(100_000, 8))
            lines = np.tile(np.frombuffer(b"0" + b" 1000000:1" * 4 + b"\n", "uint8"), (100_000, 1))
            lines[:, 0] = ord("0") + scores.argmax(1)
            for digit in range(6):
                lines[:, 8 - digit :: 10] = ord("0") + features // 10**digit % 10
            file.write(lines.tobytes())


def top1(*options):
    run("train", "train.svm", *options, "--out", "model", "--threads", 4)
    return ask("evaluate", "model", "test.svm", "--threads", 4)["top1"]


write("train.svm", ROWS), write("test.svm", TEST_ROWS)
default, ten = top1(), top1("--epochs", 10)
(bug if default < ten - 0.002 else right)(f"top-1 is {default:.2%}, and {ten:.2%} with ten epochs")
