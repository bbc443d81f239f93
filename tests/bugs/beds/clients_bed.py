"""What the reproductions about label maps, the gate and the Python package share."""

import csv
import os
import random
import re
import subprocess
import sys
from pathlib import Path

from bed import ROTAMAX, ask, no_case


def listings(path, rows, seed, names=None, kinds=12, clarity=0.7):
    """Writes a table of products. Kind 3 has the category `names[3]`, or `K3`, and `clarity` of its
    words are its own."""
    draw = random.Random(seed)
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    with open(path, "w", newline="") as file:
        table = csv.writer(file, lineterminator="\n")
        table.writerow(["sku", "title", "brand", "price", "category"])
        for row in range(rows):
            kind = draw.randrange(kinds)
            words = [
                f"w{kind if draw.random() < clarity else draw.randrange(kinds)}"
                f"x{draw.randrange(30)}"
                for _ in range(5)
            ]
            table.writerow(
                [
                    f"s{seed}-{row}",
                    " ".join(words),
                    f"b{draw.randrange(9)}",
                    round(draw.uniform(1, 90), 2),
                    (names or {}).get(kind, f"K{kind}"),
                ]
            )
    return path


def label_map(path, **pairs):
    Path(path).write_text("old,new\n" + "".join(f"{old},{new}\n" for old, new in pairs.items()))
    return path


def share_right(model, test, renamed=None):
    """The share of the rows to which `predict` gives the row's own category, once its answers are
    `renamed`."""
    answers = [best[0]["label"] for best in ask("predict", model, test)["predictions"]]
    with open(test) as file:
        truths = [row["category"] for row in csv.DictReader(file)]
    return sum(
        (renamed or {}).get(answer, answer) == truth
        for answer, truth in zip(answers, truths, strict=False)
    ) / len(truths)


def retrain(*arguments):
    """Calls the function `retrain` of examples/weekly-retrain.sh, from the checkout that has the
    binary or this Python. The first call makes the store `models` in the working folder."""
    scripts = [
        root / "examples/weekly-retrain.sh"
        for start in (ROTAMAX, sys.executable)
        for root in Path(start).parents
    ]
    script = next((path.read_text() for path in scripts if path.exists()), "")
    if not (function := re.search(r"(?ms)^retrain\(\) *[{(].*?^[})]$", script)):
        no_case(
            "there is no examples/weekly-retrain.sh with a function `retrain` in a folder above the"
            " binary"
        )
    path = f"{Path(ROTAMAX).parent}:{os.environ['PATH']}"
    code = function[0].replace("--wait", f"--wait {os.environ.get('WEEKLY_OPTIONS', '')}")
    store = {"STORE": os.path.abspath("models"), "FIRST": "" if os.path.exists("models") else "1"}
    return subprocess.run(
        ["bash", "-c", f'set -euo pipefail\n{code}\nretrain "$@"', "weekly", *arguments],
        env=os.environ | {"PATH": path} | store,
        capture_output=True,
        text=True,
        timeout=200,
    )
