"""Dense rows in Parquet have an unread list `tag_indices`, of another length. The folder also has a
part without rows, as Spark writes for an empty first partition.

Right: the empty part changes nothing (SB9), as in 0.7.0. The control lacks that part."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from bed import attempt, bug, right, run

rows = [
    {"label": f"c{it % 3}", "values": [it % 3 + 0.5, it % 7, 1.0], "tag_indices": [it % 5]}
    for it in range(300)
]
table = pa.Table.from_pylist(rows)
Path("rows").mkdir()
pq.write_table(table, "rows/part-1.parquet")
run("train", "rows", "--out", "control", "--threads", 1)
pq.write_table(table.slice(0, 0), "rows/part-0.parquet")
call = attempt("train", "rows", "--out", "model", "--threads", 1)
if call.status != 0:
    bug(f"the same rows are refused beside an empty part: {call.said}")
right("the empty part is passed over")
