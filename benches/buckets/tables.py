"""Makes the benchmark's tables, of 500,000 rows each."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from deltalake import write_deltalake

ROWS, CLASSES, WORDS = 500_000, 200, 20_000
TEXT = ["--text-column", "title", "--category-column", "brand", "--number-column", "price"]
NUMBERS = [word for column in range(30) for word in ("--number-column", f"x{column}")]
# The columns that each table is trained on.
OPTIONS = {
    "parquet-files": TEXT,
    "delta": TEXT,
    "csv-files": TEXT,
    "numbers": NUMBERS,
    "vectors": ["--vector-column", "vector"],
    "csv": TEXT,
    "wide-files": TEXT,
}
UNREAD = "description"


def make(folder: Path) -> None:
    random = np.random.default_rng(0)
    labels = random.zipf(1.3, ROWS) % CLASSES
    words = (random.zipf(1.2, (ROWS, 12)) + labels[:, None] * (np.arange(12) % 2) * 37) % WORDS
    listings = pa.table(
        {
            "label": [f"category-{it}" for it in labels],
            "title": [" ".join(f"word{it}" for it in row) for row in words.tolist()],
            "brand": [f"brand-{it}" for it in (labels * 7 + random.zipf(2, ROWS)) % 999],
            "price": np.round(random.lognormal(labels % 5, 1), 2),
        }
    )
    for name in OPTIONS:
        (folder / name).mkdir(parents=True)
    for number in range(1000):
        part = listings.slice(number * ROWS // 1000, ROWS // 1000)
        pq.write_table(part, folder / f"parquet-files/part-{number:05}.parquet")
        pyarrow.csv.write_csv(part, folder / f"csv-files/part-{number:05}.csv")
    for commit in range(99):
        part = listings.slice(commit * (ROWS // 99), ROWS // 99)
        part = part.append_column("shard", pa.array(np.arange(len(part)) % 10))
        write_deltalake(folder / "delta", part, mode="append", partition_by=["shard"])
    for number in range(100):
        part = listings.slice(number * ROWS // 100, ROWS // 100)
        part = part.add_column(1, UNREAD, pa.array(random.bytes(300) for _ in range(len(part))))
        pq.write_table(part, folder / f"wide-files/part-{number:05}.parquet")
    pyarrow.csv.write_csv(listings, folder / "csv/rows.csv")
    values = random.normal(size=(CLASSES, 100))[labels] + 2 * random.normal(size=(ROWS, 100))
    values = values.astype(np.float32)
    numbers = {f"x{column}": values[:, column] for column in range(30)}
    pq.write_table(
        pa.table({"label": listings["label"]} | numbers), folder / "numbers/rows.parquet"
    )
    vectors = pa.FixedSizeListArray.from_arrays(values.ravel(), 100)
    table = pa.table({"label": listings["label"], "vector": vectors})
    pq.write_table(table, folder / "vectors/rows.parquet", row_group_size=ROWS // 2)


def needed_bytes(table: Path) -> int:
    """The size of the table's files, without the columns that are not read."""
    files = [it for it in table.rglob("*") if it.is_file()]
    footers = (pq.read_metadata(it) for it in files if table.name == "wide-files")
    groups = (it.row_group(group) for it in footers for group in range(it.num_row_groups))
    columns = (it.column(column) for it in groups for column in range(it.num_columns))
    unread = sum(it.total_compressed_size for it in columns if it.path_in_schema == UNREAD)
    return int(sum(it.stat().st_size for it in files) - unread)
