"""Raw text has one class with a single row, whose text is two words. That row comes last in one
file, and first in another.

Right: the same rows give the same model in any order."""

import random
from pathlib import Path

from bed import ask, attempt, bug, right

OPTIONS = "--no-save", "--threads", 1
draw = random.Random(4)


def text(kind):
    return " ".join(f"w{kind}x{draw.randrange(30)}" for _ in range(draw.randint(2, 7)))


rows = "".join(f"kind{row % 5}\t{text(row % 5)}\n" for row in range(500))
lone = "garden\tsteel rake\n"
Path("last.tsv").write_text(rows + lone)
Path("first.tsv").write_text(lone + rows)
expected = ask("train", "last.tsv", *OPTIONS)["fingerprint"]  # The control.
call = attempt("train", "first.tsv", *OPTIONS, "--json")
if call.status != 0 or call.json["fingerprint"] != expected:
    bug(f"the same rows in another order ended with {call.status}: {call.said}")
right("both orders give one model")
