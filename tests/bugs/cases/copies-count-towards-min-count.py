"""Each text has a serial number that no other has, which `--min-count 2` leaves out. Then every row
is repeated three times.

Right: copies are one row to `--min-count`, so the features are equal."""

import random
from pathlib import Path

from bed import ask, bug, no_case, right

draw = random.Random(4)


def text(kind):
    return " ".join(f"w{kind}x{draw.randrange(30)}" for _ in range(7))


plain = [f"kind{row % 5}\t{text(row % 5)}" for row in range(1000)]
numbered = [f"{line} serial{row}" for row, line in enumerate(plain)]


def features(lines):
    Path("rows.tsv").write_text("\n".join(lines) + "\n")
    options = "--min-count", 2, "--ngrams", 1, "--no-save", "--threads", 1
    return ask("train", "rows.tsv", *options)["features"]


if features(plain) != features(plain * 3):
    no_case("control: copies change the number of features even if no word is rare")
once, thrice = features(numbered), features(numbered * 3)
(right if once == thrice else bug)(f"the rows give {once} features, and three of each {thrice}")
