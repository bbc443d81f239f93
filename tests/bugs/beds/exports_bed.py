"""What the reproductions about other programs' exports share: a verdict, a Delta log, and a bucket
on loopback."""

import json
from pathlib import Path

HEADER = ("category", "title")
COLUMNS = ("--label-column", "category", "--text-column", "title")


def delta_commit(table, version, add, remove=(), changes_data=True):
    """Writes one commit of a Delta table whose columns are the strings in HEADER."""
    fields = [{"name": name, "type": "string", "nullable": True, "metadata": {}} for name in HEADER]
    about = {
        "id": "00000000-0000-4000-8000-000000000001",
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": [],
        "configuration": {},
    }
    actions = (
        []
        if version
        else [{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}, {"metaData": about}]
    )
    actions += [
        {"remove": {"path": name, "deletionTimestamp": 1, "dataChange": changes_data}}
        for name in remove
    ]
    actions += [
        {
            "add": {
                "path": name,
                "partitionValues": {},
                "size": Path(table, name).stat().st_size,
                "modificationTime": 1,
                "dataChange": changes_data,
            }
        }
        for name in add
    ]
    Path(table, "_delta_log").mkdir(exist_ok=True)
    Path(table, "_delta_log", f"{version:020}.json").write_text(
        "".join(json.dumps(action) + "\n" for action in actions)
    )


def write_parquet(path, rows, header=HEADER, **options):
    import pyarrow as pa
    import pyarrow.parquet as pq

    Path(path).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(
        pa.table(dict(zip(header, map(list, zip(*rows, strict=False)), strict=False))),
        path,
        **options,
    )
    return path
