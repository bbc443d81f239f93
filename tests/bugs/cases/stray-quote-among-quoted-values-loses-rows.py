"""One title of a CSV file opens a quote by mistake, and one 200 lines later ends in an inch mark. A
third has a comma, and is properly quoted.

Right: the job keeps every row, or is refused."""

from pathlib import Path

from bed import attempt, bug, no_case, right

ROWS = 1000
STRAY, PROPER = {400: '"Big red mug', 600: 'steel nail 5"'}, {100: '"mug, red"'}


def problem(titles):
    def title(row):
        return titles.get(row, f"word{row % 5} other{row % 37} thing")

    lines = (f"kind{row % 5},{title(row)}\n" for row in range(ROWS))
    Path("rows.csv").write_text("label,text\n" + "".join(lines))
    call = attempt("train", "rows.csv", "--no-save", "--threads", 1, "--json")
    if call.status != 0:
        return None if "quot" in call.err else no_case(call.said)
    if call.json["rows"] != ROWS:
        return f"it trained on {call.json['rows']} of {ROWS} rows, warning {call.json['warnings']}"


if found := problem(PROPER) or problem(STRAY):
    no_case(f"control, with one kind of quote: {found}")
if found := problem(STRAY | PROPER):
    bug(found)
right("no row was lost")
