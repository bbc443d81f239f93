#!/usr/bin/env python3
"""Writes train.csv and test.csv, the real data of the README's example, to the current folder.

Each row has a definition from the WordNet dictionary, and the kind of thing that it defines.
WordNet comes from Debian's package `wordnet-base`.
"""

import csv
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "benches/datasets"))
import wordnet

try:
    entries = wordnet.read_entries()
except FileNotFoundError:
    sys.exit("WordNet is not installed. Run: sudo apt-get install wordnet-base")

rows = [
    (entries[kind].words.split(", ")[0], entries[name].gloss)
    for name, kind in sorted(wordnet.label_entries(entries).items())
]
random.Random(0).shuffle(rows)
held_out = len(rows) // 10
for name, part in ("train.csv", rows[held_out:]), ("test.csv", rows[:held_out]):
    with open(name, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([("kind", "definition"), *part])
    print(f"wrote {len(part)} rows to {name}")
