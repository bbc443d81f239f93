#!/usr/bin/env python3
"""Counts the gate's verdicts over drawn weeks, most of which bring new classes.

    new_classes.py [--weeks 40] [--first-seed 0] [--rotamax PROGRAM]

Each week draws its data, which is made up or WordNet's, and its sizes. A sound model should pass. A
spoilt one should be stopped, and counts only if it is 2 points behind the sound one on the old
classes' rows. On few test rows it counts only if it is 5 points behind the old one.
"""

import argparse
import random
import tempfile
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from compare import ROTAMAX, Learner

VERDICTS = "passed", "worse", "cannot tell"


def made_up(draw: random.Random, rows: int) -> pd.DataFrame:
    kinds, clarity = draw.choice([16, 60]), draw.choice([0.45, 0.6, 0.7, 0.8])

    def word(kind: int) -> str:
        return f"w{kind if draw.random() < clarity else draw.randrange(kinds)}x{draw.randrange(30)}"

    labels = draw.choices(range(kinds), [1 / (it + 8) for it in range(kinds)], k=rows)
    texts = [" ".join(word(it) for _ in range(5)) for it in labels]
    return pd.DataFrame({"label": [f"K{it}" for it in labels], "text": texts})


def wordnet(draw: random.Random, rows: int) -> pd.DataFrame:
    """Definitions of nouns, labelled with their topic or with one of the largest concepts."""
    lines = Path("/usr/share/wordnet/data.noun").read_text().splitlines()
    entries = [it.split(" | ", 1) for it in lines if " @ " in it]
    is_topic = draw.random() < 0.5
    labels = [it.split()[1] if is_topic else it.split(" @ ")[1][:8] for it, _ in entries]
    table = pd.DataFrame({"label": [f"K{it}" for it in labels], "text": [it[1] for it in entries]})
    table = table[table.label.isin(table.label.value_counts().index[:300])]
    return table.sample(min(rows, len(table)), random_state=draw.randrange(2**32))


def changes(draw: random.Random, table: pd.DataFrame) -> Iterator[tuple[str, Any, Any]]:
    """Yields each kind of week, with the rows' labels before and after it."""
    labels = sorted(set(table.label))
    draw.shuffle(labels)
    some = labels[: int(len(labels) * draw.choice([0.1, 0.25, 0.4]))]
    yield "nothing new", table.label, table.label
    yield "new department", table.label.mask(table.label.isin(some)), table.label
    yield "split", table.label.replace(dict(zip(some, labels[::-1], strict=False))), table.label
    moved = draw.choice([0.3, 0.5, 0.6, 0.8])
    whole = table.label.isin(draw.choice([some, labels]))
    is_moved = whole & np.array([draw.random() < moved for _ in range(len(table))])
    yield "split by chance", table.label, table.label.mask(is_moved, table.label + "b")


def spoilt(draw: random.Random, rows: pd.DataFrame, known: set[str]) -> dict[str, pd.DataFrame]:
    one_in, kept, moved = (draw.choice(it) for it in ([3, 8, 20], [0.4, 0.7], [0.05, 0.1, 0.2]))

    def cut(text: str) -> str:
        return " ".join(it for it in text.split() if zlib.crc32(it.encode()) % one_in)

    is_old, luck = rows.label.isin(known), np.array([draw.random() for _ in range(len(rows))])
    is_moved, new = is_old & (luck < moved), sorted(set(rows.label) - known)
    faults = {
        "words lost": rows.assign(text=rows.text.mask(is_old, rows.text.map(cut))),
        "rows lost": rows[~is_old | (luck < kept)],
    }
    for name, under in [("misfiled", new[:1]), ("scattered", new)] if new else []:
        wrong = pd.Series(draw.choices(under, k=len(rows)), rows.index)
        faults[f"rows {name}"] = rows.assign(label=rows.label.mask(is_moved, wrong))
    return faults


def week(program: str, seed: int) -> list[tuple[str, str]]:
    draw, learner, found = random.Random(seed), Learner("rotamax", program), []
    train_rows, test_rows = draw.choice([2000, 4000, 10_000]), draw.choice([2000, 6000, 12_000])
    table = draw.choice([made_up, wordnet])(draw, train_rows + test_rows).reset_index(drop=True)
    with tempfile.TemporaryDirectory() as name:
        folder, is_test = Path(name), table.index >= train_rows

        def train(model: str, rows: pd.DataFrame, *more: str) -> None:
            rows.to_csv(folder / "rows.csv", index=False)
            options = "--ngrams=1", "--threads=1", f"--seed={draw.randrange(1000)}", *more
            learner.run("train", folder / "rows.csv", *options, "--out", folder / model)

        def judge(test: pd.DataFrame) -> tuple[str, dict[str, Any]]:
            test.to_csv(path := folder / "test.csv", index=False)
            report = learner.run("compare", folder / "old", folder / "new", path, "--threads=1")
            result = report["test"]
            verdict = VERDICTS[0 if result["passes"] else 1 if result["worse"] else 2]
            return verdict, result.get("old_classes_top1", result["top1"])

        for kind, before, after in changes(draw, table):
            earlier = (
                table.assign(label=before)[~is_test].dropna().sample(frac=0.95, random_state=0)
            )
            rows, test = (table.assign(label=after)[it] for it in (~is_test, is_test))
            known = set(earlier.label)
            is_old = test.label.isin(known)
            subsets = {f"{count:4} test rows": test[:count] for count in (25, 100, 300, 1000)}
            uneven = {
                "half of its test rows": test[is_old | (test.index % 2 == 0)],
                "a fifth of its test rows": test[is_old | (test.index % 5 == 0)],
                "twice its share of the test rows": test[~is_old | (test.index % 2 == 0)],
            }
            train("old", earlier)
            train("new", rows)
            verdict, sound = judge(test)
            found.append((f"Sound, {kind}", verdict))
            others = {"nothing new": subsets, "new department": uneven, "split": uneven}
            for case, some in others.get(kind, {}).items():
                found.append((f"Sound, {kind}, {case}", judge(some)[0]))
            for fault, bad in spoilt(draw, rows, known).items():
                train("new", bad)
                verdict, top1 = judge(test)
                if top1["new"]["value"] < sound["new"]["value"] - 0.02:
                    groups = [kind] if kind == "nothing new" else [kind, fault, "any new classes"]
                    found += [(f"Spoilt, {it}", verdict) for it in groups]
                if kind == "nothing new" and top1["change"]["value"] < -0.05:
                    found += [(f"Spoilt, {case}", judge(it)[0]) for case, it in subsets.items()]
            if kind == "new department":
                train("old", earlier, "--class-weight=balanced")
                train("new", rows, "--class-weight=balanced")
                found.append((f"Sound, {kind}, balanced classes", judge(test)[0]))
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--weeks", type=int, default=40)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--rotamax", default=str(ROTAMAX))
    args = parser.parse_args()
    cases: dict[str, Counter[str]] = defaultdict(Counter)
    seeds = range(args.first_seed, args.first_seed + args.weeks)
    with ProcessPoolExecutor(4) as pool:
        for found in pool.map(partial(week, args.rotamax), seeds):
            for case, verdict in found:
                cases[case][verdict] += 1
    print("| Models | Of | " + " | ".join(VERDICTS) + " |\n" + "|---" * 5 + "|")
    for case, counts in sorted(cases.items()):
        print(
            f"| {case} | {counts.total()} | "
            + " | ".join(str(counts[it]) for it in VERDICTS)
            + " |"
        )


if __name__ == "__main__":
    main()
