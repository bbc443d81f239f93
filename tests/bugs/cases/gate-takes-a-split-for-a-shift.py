"""Each category 1000, 1010, ... gets a subcategory with the next id, which takes 60% of its rows.
No id has moved, and the new model is far better.

Right: the gate passes it, as it does if the new ids end in a letter (the control)."""

import random

from bed import attempt, bug, no_case, right, run
from clients_bed import share_right


def rows(path, count, seed, share, ending):
    draw = random.Random(seed)
    with open(path, "w") as file:
        file.write("title,category\n")
        for _ in range(count):
            kind, is_new = draw.randrange(300), int(draw.random() < share)
            words = [f"g{kind}x{draw.randrange(10)}" for _ in range(3)]
            hint = is_new if draw.random() < 0.4 else draw.randrange(2)
            words.append(f"s{kind}y{hint}z{draw.randrange(8)}")
            file.write(f"{' '.join(words)},{100 + kind}{ending if is_new else 0}\n")
    return path


def train(model, *recipe):
    columns = "--label-column", "category", "--text-column", "title"
    run("train", rows("rows.csv", *recipe), "--out", model, *columns)


def gate(ending):
    train("new", 20000, 2, 0.6, ending)
    return attempt(
        "compare", "old", "new", rows("test.csv", 600, 3, 0.6, ending), "--fail-if-worse"
    )


train("old", 5000, 1, 0, "")
if (control := gate("b")).status != 0:
    no_case(f"the control ends with {control.status}: {control.said}")
call = gate("1")
old, new = (share_right(model, "test.csv") for model in ("old", "new"))
(bug if call.status else right)(f"top-1 {old:.0%} to {new:.0%}; status {call.status} {call.said}")
