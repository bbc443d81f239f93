#!/usr/bin/env python3
"""Measures the defaults on real tables of 1 to 20 columns, of which some are useless.

    tables.py DIR [CASE...] [--rotamax BINARY]

Makes the tables under DIR if they are not there. For each case it prints top-1 with the default
step, and the best top-1 over a grid of steps. README.md describes the tables.
"""

import argparse
import re
import sys
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd
from compare import ROTAMAX, Learner

sys.path.append(str(Path(__file__).parents[1] / "datasets"))
import linux  # noqa: E402
from wordnet import read_entries  # noqa: E402

STEPS = (1, 2, 3, 4, 6, 8, 12)
CITIES = Path("/usr/share/libtimezonemap/ui/cities15000.txt")
CITY_FIELDS = (
    "id name ascii other_names latitude longitude kind rank country country2 region district "
    "admin3 admin4 population elevation height zone modified"
).split()


def wordnet() -> pd.DataFrame:
    """A WordNet entry, with its other fields as columns -> the concept that it is a kind of."""
    entries = {
        name: {
            "label": entry.parent,
            "text": entry.text,
            "words": entry.words,
            "gloss": entry.gloss,
            "file": entry.topic,
            "speech": name.partition("-")[0],
            "initial": entry.words[0].lower(),
            "ending": entry.words[-3:].lower(),
            "capital": entry.words[0].isupper(),
            "example": '"' in entry.gloss,
            "last_link": entry.links[-1] if entry.links else "",
            "synonyms": len(entry.words.split(", ")),
            "links": len(entry.links),
            "length": len(entry.gloss),
        }
        for name, entry in read_entries().items()
    }
    # A concept with few entries hands them on to its own parent.
    table = pd.DataFrame(entries.values())
    parents = {name: entry["label"] for name, entry in entries.items()}
    for _ in range(3):
        is_small = table.label.map(table.label.value_counts()) < 8
        table.loc[is_small, "label"] = table.label[is_small].map(parents)
    return table.dropna(subset="label")


def read_cities() -> pd.DataFrame:
    options = {"sep": "\t", "quoting": 3, "dtype": str, "keep_default_na": False}
    return pd.read_csv(CITIES, names=CITY_FIELDS, **options)


def regions() -> pd.DataFrame:
    """A city -> the region of its country that it is in."""
    table = read_cities()
    return table.assign(label=table.country + "." + table.region, text=table["name"])


def countries() -> pd.DataFrame:
    """A city -> its country."""
    table = read_cities()
    return table.assign(label=table.country, text=table["name"])


def code() -> pd.DataFrame:
    """A line of Linux's C code, with facts about the line and its file -> its folder."""
    rows, draw = [], np.random.default_rng(0)
    for path, text in linux.files(".c").items():
        lines = text.splitlines()
        licence = re.search(r"Identifier: (\S+)", text[:200])
        year = re.search(r"Copyright.*?((19|20)\d\d)", text[:2000])
        for number in np.flatnonzero(draw.random(len(lines)) < 0.03):
            line = lines[number]
            if len(words := re.findall(r"[a-z][a-z0-9]*", line.lower())) >= 3:
                rows.append(
                    {
                        "label": path.rpartition("/")[0],
                        "text": line.strip(),
                        "before": lines[number - 1].strip(),
                        "top": path.split("/")[1],
                        "licence": licence[1] if licence else "",
                        "year": year[1] if year else "",
                        "indent": len(line) - len(line.lstrip("\t")),
                        "mark": line.strip()[-1],
                        "width": len(line),
                        "line": number,
                        **{f"word{i}": word for i, word in enumerate(words[:6], 1)},
                    }
                )
    return pd.DataFrame(rows)


def make(folder: Path, name: str) -> None:
    """Writes the table, with more columns that say nothing about the label."""
    table = globals()[name]().sample(frac=1, random_state=0, ignore_index=True)
    draw, rows = np.random.default_rng(0), len(table)
    for i in range(1, 9):
        table[f"constant{i}"] = "same"
        table[f"coin{i}"] = draw.integers(2, size=rows)
    for values in (5, 30, 300, 5000):
        table[f"die{values}"] = draw.integers(values, size=rows)
    table["zipf"] = draw.zipf(1.5, size=rows)
    table["noise"] = draw.lognormal(3, 1, size=rows).round(2)
    table["shuffled"] = draw.permutation(table.text)
    cut = rows - min(rows // 5, 30_000)
    train, test = table[:cut], table[cut:]
    folder.mkdir(parents=True, exist_ok=True)
    test[test.label.isin(Counter(train.label))].to_csv(folder / "test.csv", index=False)
    train.to_csv(folder / "train.csv", index=False)


CONSTANTS = " ".join(f"constant{i}" for i in range(1, 9))
COINS = " ".join(f"coin{i}" for i in range(1, 9))
DICE = "die5 die30 die300 die5000 zipf"
FACTS = "file speech initial ending capital example last_link"
COUNTS = "synonyms links length"
SITE = "latitude longitude population"
WORDS = " ".join(f"word{i}" for i in range(1, 7))

# Each case has a table, and its columns of text, of categories and of numbers.
CASES = {
    "wordnet": ("wordnet", "text", "", ""),
    "wordnet+constants": ("wordnet", "text", CONSTANTS, ""),
    "wordnet+coins": ("wordnet", "text", COINS, ""),
    "wordnet+dice": ("wordnet", "text", DICE, ""),
    "wordnet+noise": ("wordnet", "text", "", "noise"),
    "wordnet+shuffled": ("wordnet", "text shuffled", "", ""),
    "wordnet+file": ("wordnet", "text", "file", ""),
    "wordnet-12": ("wordnet", "words gloss", FACTS, COUNTS),
    "wordnet-20": ("wordnet", "words gloss", f"{FACTS} {DICE} coin1 constant1", f"{COUNTS} noise"),
    "wordnet-no-text": ("wordnet", "", FACTS, COUNTS),
    "regions-1": ("regions", "", "zone", ""),
    "regions-3": ("regions", "", "country", "latitude longitude"),
    "regions-3+coins": ("regions", "", f"country {COINS}", "latitude longitude"),
    "regions-9": ("regions", "text", "country zone rank modified", f"{SITE} height"),
    "countries-4": ("countries", "text", "", SITE),
    "countries-4+dice": ("countries", "text", DICE, SITE),
    "code": ("code", "text", "", ""),
    "code+useless": ("code", "text", f"{DICE} {COINS} constant1 constant2", "noise"),
    "code-6": ("code", "text", "top licence mark", "year width"),
    "code-10": ("code", "text before", "top licence mark indent", "year width line noise"),
    "code-no-text": ("code", "", f"{WORDS} top licence mark indent", "year"),
}


def arguments_of(case: str) -> list[str]:
    """The options that name the case's columns."""
    flags = ("--text-column", "--category-column", "--number-column")
    kinds = zip(flags, CASES[case][1:], strict=True)
    return [word for flag, names in kinds for name in names.split() for word in (flag, name)]


def top1(learner: Learner, folder: Path, *options: object) -> float:
    with tempfile.TemporaryDirectory() as scratch:
        model = Path(scratch, "model")
        learner.run("train", folder / "train.csv", "--out", model, *options)
        return 100 * learner.run("evaluate", model, folder / "test.csv")["top1"]


def main() -> None:
    parser = argparse.ArgumentParser(description="Measure the default options on real tables.")
    parser.add_argument("root", type=Path, metavar="DIR")
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: {' '.join(CASES)}")
    parser.add_argument("--rotamax", default=str(ROTAMAX))
    arguments = parser.parse_args()
    learner = Learner("default", arguments.rotamax)
    print("| Case | Default | Best step | Its top-1 |\n|---|---|---|---|")
    for case in arguments.cases or CASES:
        folder = arguments.root / CASES[case][0]
        if not (folder / "train.csv").exists():
            make(folder, CASES[case][0])
        options = arguments_of(case)
        by_step = {step: top1(learner, folder, *options, "--step", step) for step in STEPS}
        best = max(by_step, key=by_step.get)
        default = top1(learner, folder, *options)
        print(f"| `{case}` | {default:.2f} | {best} | {by_step[best]:.2f} |", flush=True)


if __name__ == "__main__":
    main()
