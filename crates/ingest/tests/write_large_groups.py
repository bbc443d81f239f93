"""Writes one table into the given folder, as Parquet files whose row groups are large."""

import sys

import pyarrow as pa
import pyarrow.parquet as pq

rows = range(60_000)
table = pa.table(
    {
        "label": [f"class {row % 7}" for row in rows],
        "title": [None if row % 11 == 0 else f"item {row}" for row in rows],
        "photo": [None if row % 13 == 0 else [row / 8, 1.0, row % 5] for row in rows],
    }
)
for version in "1.0", "2.0":
    sizes = {"row_group_size": 41_000, "data_page_size": 9000, "dictionary_pagesize_limit": 9000}
    pq.write_table(table, f"{sys.argv[1]}/{version}.parquet", data_page_version=version, **sizes)
