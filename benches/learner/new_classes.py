#!/usr/bin/env python3
"""Measures the gate, and other rules that it might have, over drawn weeks that bring new classes.

    new_classes.py [--weeks 40] [--rotamax PROGRAM]

Each week draws its data, which is made up or WordNet's, and its sizes. A sound model should pass. A
spoilt one should be stopped, and counts only if it is 2 points behind the sound one on the old
classes' rows. Every other rule also stops what the program's gate stops.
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

RANKS = ["", "_2", "_3", "_4", "_5"]
SHARE_MARGIN, LOSS_MARGIN = 0.005, 0.04
Verdicts = dict[str, bool]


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


def is_beyond(falls: Any, rows: int, margin: float) -> bool:
    """Whether the whole interval of the sum of `falls`, over `rows`, is above the margin."""
    return bool((falls.sum() - 1.96 * falls.std() * len(falls) ** 0.5) / rows > margin)


def other_rules(labels: Any, old: pd.DataFrame, new: pd.DataFrame, known: set[str]) -> Verdicts:
    is_old, rows = labels.isin(known).to_numpy(), labels.isin(known).sum()
    best = new[[f"label{it}" for it in RANKS]]
    odds = new[[f"probability{it}" for it in RANKS]].to_numpy()
    are_known, best = best.isin(known).to_numpy(), best.to_numpy()
    was_right, is_right = (old.label == labels).to_numpy(), (new.label == labels).to_numpy()
    share = (odds * ~are_known).sum(axis=1).clip(1e-9, 1 - 1e-9)
    falls = is_old * (1.0 * was_right - is_right)
    first_known = best[np.arange(len(best)), are_known.argmax(axis=1)]
    among_old = is_old * are_known.any(axis=1) * (1.0 * was_right - (first_known == labels))
    verdicts = {
        "old rows": is_beyond(falls, rows, SHARE_MARGIN),
        "old classes": is_beyond(among_old, rows, SHARE_MARGIN),
    }
    losses = [-np.log(it.given_probability.fillna(1).to_numpy().clip(1e-30)) for it in (old, new)]
    rise, cost = is_old * (losses[1] - losses[0]), -np.log(1 - share)
    taken = (was_right & ~are_known[:, 0]).sum()
    doubt = (odds * (best == old.label.to_numpy()[:, None])).sum(axis=1) / share
    for slack in 1, 2, 3:
        most = (~is_old * np.minimum(1, slack * cost * (1 - share) / share)).sum()
        allowed = min(most, (is_old * cost).sum()) / rows
        verdicts[f"loss x{slack}"] = is_beyond(rise, rows, LOSS_MARGIN + allowed)
    for slack in 1, 2, 3:
        allowed = min(taken, slack * doubt[~is_old & ~are_known[:, 0]].sum()) / rows
        verdicts[f"top-1 x{slack}"] = is_beyond(falls, rows, SHARE_MARGIN + allowed)
    return verdicts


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
    misfiled = rows.label.mask(is_old & (luck < moved), rows.label[~is_old].iloc[0])
    return {
        "words lost": rows.assign(text=rows.text.mask(is_old, rows.text.map(cut))),
        "rows lost": rows[~is_old | (luck < kept)],
        "rows misfiled": rows.assign(label=misfiled),
    }


def week(program: str, seed: int) -> list[tuple[str, Verdicts]]:
    draw, learner, found = random.Random(seed), Learner("rotamax", program), []
    train_rows, test_rows = draw.choice([4000, 10_000]), draw.choice([2000, 6000, 12_000])
    table = draw.choice([made_up, wordnet])(draw, train_rows + test_rows).reset_index(drop=True)
    with tempfile.TemporaryDirectory() as name:
        folder, is_test = Path(name), table.index >= train_rows

        def train(model: str, rows: pd.DataFrame) -> None:
            rows.to_csv(folder / "rows.csv", index=False)
            options = "--ngrams=1", "--threads=1", f"--seed={draw.randrange(1000)}"
            learner.run("train", folder / "rows.csv", *options, "--out", folder / model)

        def judge(model: str, test: pd.DataFrame, known: set[str]) -> tuple[Verdicts, float]:
            test.to_csv(path := folder / "test.csv", index=False)
            answers = []
            for it in "old", model:
                options = "--top=5", "--given-label", "--threads=1", "--out", folder / "answers.csv"
                learner.run("predict", folder / it, path, *options)
                answers.append(pd.read_csv(folder / "answers.csv"))
            labels = test.label.reset_index(drop=True)
            report = learner.run("compare", folder / "old", folder / model, path, "--threads=1")
            stops = not report["test"]["passes"]
            others = other_rules(labels, answers[0], answers[1], known)
            top1 = (answers[1].label == labels)[labels.isin(known)].mean()
            return {"gate": stops} | {rule: stops or it for rule, it in others.items()}, top1

        for kind, before, after in changes(draw, table):
            earlier = (
                table.assign(label=before)[~is_test].dropna().sample(frac=0.95, random_state=0)
            )
            rows, test = (table.assign(label=after)[it] for it in (~is_test, is_test))
            known = set(earlier.label)
            train("old", earlier)
            train("new", rows)
            verdicts, sound = judge("new", test, known)
            found.append((f"Sound, {kind}", verdicts))
            if kind == "nothing new":
                continue
            for one_in in 2, 5:
                fewer = test[test.label.isin(known) | (test.index % one_in == 0)]
                found.append((f"Sound, {kind}, 1/{one_in} tested", judge("new", fewer, known)[0]))
            for fault, bad in spoilt(draw, rows, known).items():
                train("bad", bad)
                verdicts, top1 = judge("bad", test, known)
                found += [(f"{fault.capitalize()}, {kind}", verdicts)] * int(top1 < sound - 0.02)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--weeks", type=int, default=40)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--rotamax", default=str(ROTAMAX))
    args = parser.parse_args()
    cases: dict[str, Counter[str]] = defaultdict(Counter)
    seeds = range(args.first_seed, args.first_seed + args.weeks)
    with ProcessPoolExecutor(6) as pool:
        for found in pool.map(partial(week, args.rotamax), seeds):
            for case, verdicts in found:
                is_sound = case.startswith("Sound")
                cases[case].update({"weeks": 1} | {k: v == is_sound for k, v in verdicts.items()})
    columns = list(next(iter(cases.values())))
    print("| Wrong verdicts | " + " | ".join(columns) + " |\n" + "|---" * (len(columns) + 1) + "|")
    for case, counts in sorted(cases.items()):
        print(f"| {case} | " + " | ".join(str(int(counts[it])) for it in columns) + " |")


if __name__ == "__main__":
    main()
