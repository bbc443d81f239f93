"""Two grades that the old model can hardly tell apart exchange their ids, in a week whose export
has lost the word that hints at them.

Right (SC15): the gate does not pass the worse model, as it does not if the ids stay (the
control)."""

import random
from pathlib import Path

from bed import attempt, bug, no_case, right, run


def rows(path, seed, ids, has_hint=True):
    draw = random.Random(seed)

    def line():
        if draw.random() < 0.3:
            return "d,easy\n"
        kind = draw.randrange(2)
        hint = ("left", "right")[kind if draw.random() < 0.25 else draw.randrange(2)]
        return f"{ids[kind]},{hint if has_hint else 'left right'}\n"

    Path(path).write_text("label,text\n" + "".join(line() for _ in range(6000)))
    return path


def gate(ids):
    run("train", rows("rows.csv", 2, ids, has_hint=False), "--out", "new", "--threads", 2)
    return attempt("compare", "old", "new", rows("test.csv", 3, ids), "--fail-if-worse").status


run("train", rows("rows.csv", 1, "bc"), "--out", "old", "--threads", 2)
if (control := gate("bc")) != 5:
    no_case(f"with the same ids, the gate ends with {control}")
status = gate("cb")
(right if status else bug)(f"with the ids exchanged, the gate ends with {status}")
