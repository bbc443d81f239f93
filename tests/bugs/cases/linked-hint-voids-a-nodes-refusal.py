"""Three machines have copies of a Delta table, and one has missed two commits. The others refuse
theirs, whose `_last_checkpoint` is a link out of the data roots. A node that could not follow that
link counted as one that does not see the table.

Right: the --shared job fails, and does not train on the stale machine's deleted rows."""

import json
import shutil
from pathlib import Path

import deltalake
import pyarrow

from bed import attempt, bug, no_case, right
from core_bed import DATA, Machines

rows = [{"label": f"c{row % 6}", "text": f"w{row % 6} x{row % 7}"} for row in range(600)]
deltalake.write_deltalake("old", pyarrow.Table.from_pylist(rows))
shutil.copytree("old", "new")
deltalake.DeltaTable("new").delete("label = 'c0'")
Path(f"new/_delta_log/{2:020}.json").write_text(json.dumps({"protocol": {"minReaderVersion": 9}}))
Path("hint").write_text('{"version": 0}')
Path("new/_delta_log/_last_checkpoint").symlink_to(Path("hint").absolute())
cluster = Machines(3)


def submit(*copies):
    for node, copy in zip(cluster.nodes, copies, strict=True):
        shutil.rmtree(cluster.own(node) / "table", ignore_errors=True)
        shutil.copytree(copy, cluster.own(node) / "table", symlinks=True)
    return attempt("submit", DATA / "table", "--shared", "--wait", "--json", timeout=30)


if submit("new", "new", "new").status != 2:
    no_case("the control, with three fresh copies, is not refused")
if (call := submit("new", "old", "new")).status != 2:
    bug(f"the job ended with status {call.status}, and only the stale copy could be read")
right("no job trained on the stale copy")
