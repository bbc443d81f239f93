"""Two months of Databricks' exports, both committed. The user runs gunzip on January's file.

Right: all 600 rows are trained on, or the folder is refused, or a warning names the file."""

import gzip
import json
from pathlib import Path

from bed import ask, attempt, bug, no_case, right, sh

for month, write in (("jan", 11), ("feb", 22)):
    folder = Path("exports", month)
    folder.mkdir(parents=True)
    name = f"part-00000-tid-{write}-aaaaaaaa-bbbb-cccc-dddd-eeeeeeeeeeee-1-1-c000.csv.gz"
    rows = "".join(f"{month}{row % 3},w{row % 3} x{row}\n" for row in range(300))
    (folder / name).write_bytes(gzip.compress(f"label,text\n{rows}".encode()))
    (folder / f"_started_{write}").touch()
    (folder / f"_committed_{write}").write_text(json.dumps({"added": [name], "removed": []}))
    (folder / "_SUCCESS").touch()
train = ["train", "exports", "--no-save", "--epochs", 1, "--threads", 1]
if ask(*train)["rows"] != 600:
    no_case("the control does not have 600 rows")
sh("gunzip", *Path("exports/jan").glob("*.gz"))
call = attempt(*train, "--json")
if call.status == 0 and call.json["rows"] != 600 and "jan" not in call.err:
    bug(f"{call.json['rows']} of 600 committed rows were trained on, with status 0 and no warning")
right(f"status {call.status}: {call.said if call.status else 'no row was lost in silence'}")
