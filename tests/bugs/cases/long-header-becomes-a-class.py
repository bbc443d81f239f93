"""A table with tabs has two columns, and the second's name has five words or more.

Right: its header is skipped or refused, as in 0.6.0, and never becomes a class."""

from pathlib import Path

from bed import attempt, bug, no_case, right

ROWS = "".join(f"c{row % 5}\tw{row % 5} x{row} some more words\n" for row in range(200))


def train(header):
    Path("rows.tsv").write_text(f"{header}\n{ROWS}")
    return attempt("train", "rows.tsv", "--no-save", "--threads", 1, "--json")


if train("Product category\tProduct title in shop").status != 2:
    no_case("the control, a name of four words, is not refused")
for header in (
    "Product category\tProduct title as shown in shop",
    "Topic\tWhat could we do better next time?",
):
    call = train(header)
    if call.status == 0 and call.json["rows"] != 200 and "warning" not in call.err:
        bug(f"the header {header!r} became a row and a sixth class, with no warning")
right("no header became a class")
