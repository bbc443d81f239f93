"""Three machines have copies of a Delta table. Rows are deleted and column mapping is switched on,
but one machine misses both commits. The other two refuse the table, as they should.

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
actions = map(json.loads, Path(f"new/_delta_log/{0:020}.json").read_text().splitlines())
metadata = next(action for action in actions if "metaData" in action)
metadata["metaData"]["configuration"] = {"delta.columnMapping.mode": "name"}
protocol = {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}
Path(f"new/_delta_log/{2:020}.json").write_text(f"{json.dumps(protocol)}\n{json.dumps(metadata)}\n")
cluster = Machines(3)


def submit(*copies):
    for node, copy in zip(cluster.nodes, copies, strict=False):
        shutil.rmtree(cluster.own(node) / "table", ignore_errors=True)
        shutil.copytree(copy, cluster.own(node) / "table")
    return attempt("submit", DATA / "table", "--shared", "--wait", "--json", timeout=30)


if submit("new", "new", "new").status != 2:
    no_case("the control, with three fresh copies, is not refused")
calls = [submit("new", "old", "new") for _ in range(8)]
if trained := [call.json for call in calls if call.status == 0]:
    bug(
        f"{len(trained)} of 8 jobs trained on {trained[0]['shape']['rows']} rows of a table that "
        f"has 500, with status 0. The warnings: {trained[0]['warnings']}"
    )
right("no job trained on the stale copy")
