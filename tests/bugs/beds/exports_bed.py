"""What the reproductions about other programs' exports share: a verdict, a Delta log, and a bucket
on loopback."""

from pathlib import Path

HEADER = ("category", "title")
COLUMNS = ("--label-column", "category", "--text-column", "title")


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
