"""1,000 categories come in families of five that are hard to tell apart, and the test set has
about four rows of each. No label has changed. A model is compared with itself.

Right: the gate passes it, as it does on more test rows (the control) and did in 0.7.0 (SC5)."""

import random
from pathlib import Path

from bed import attempt, bug, no_case, right, run


def listings(path, rows, seed):
    draw = random.Random(seed)

    def word(kind):
        is_own = draw.random() < 0.04
        return f"w{kind}x{draw.randrange(5)}" if is_own else f"f{kind // 5}x{draw.randrange(6)}"

    kinds = draw.choices(range(1000), k=rows)
    lines = (f"c{kind},{' '.join(word(kind) for _ in range(4))}\n" for kind in kinds)
    Path(path).write_text("label,text\n" + "".join(lines))
    return path


def gate(rows, seed):
    return attempt("compare", "old", "old", listings("test.csv", rows, seed), "--fail-if-worse")


run("train", listings("rows.csv", 10000, 1), "--out", "old", "--threads", 2)
if (control := gate(30000, 2)).status != 0:
    no_case(f"on 30 rows a class, the gate ends with {control.status}")
if stopped := [call for seed in range(2, 7) if (call := gate(4000, seed)).status != 0]:
    bug(f"on {len(stopped)} of 5 test sets it ends with {stopped[0].status}: {stopped[0].said}")
right("a model passes against itself")
