"""Raw text starts with the header `category<TAB>title`. Another class has one row, and another text
is one word.

Right: the job is refused, or gives the model of the rows without the header."""

import random
from pathlib import Path

from bed import ask, attempt, bug, no_case, right

HEADER, OPTIONS = "category\ttitle\n", ("--no-save", "--threads", 1)
draw = random.Random(4)


def text(kind):
    return " ".join(f"w{kind}x{draw.randrange(30)}" for _ in range(7))


rows = "".join(f"kind{row % 5}\t{text(row % 5)}\n" for row in range(500))


def problem(rows):
    Path("rows.tsv").write_text(rows)
    Path("export.tsv").write_text(HEADER + rows)
    expected = ask("train", "rows.tsv", *OPTIONS)
    call = attempt("train", "export.tsv", *OPTIONS, "--json")
    if call.status != 0:
        return None if "header" in call.err else no_case(call.said)
    if call.json["fingerprint"] != expected["fingerprint"]:
        return (
            f"the model has {call.json['rows']} rows and {call.json['classes']} classes, "
            f"and not {expected['rows']} and {expected['classes']}"
        )


if found := problem(rows):
    no_case(f"control, without the rare class: {found}")
if found := problem(rows + "garden\trake\n"):
    bug(f"the header was trained on: {found}")
right("the header was not trained on")
