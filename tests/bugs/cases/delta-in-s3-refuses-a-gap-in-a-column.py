"""The second of three appends to a Delta table leaves a column out, so it is null in those rows.

Right: the table gives the same model from S3 as from a disk."""

from bed import ask, attempt, bug, no_case, right
from buckets_bed import Store
from data_bed import texts
from exports_bed import COLUMNS, HEADER, delta_commit, write_parquet

OPTIONS = *COLUMNS, "--no-save", "--threads", 1
store = Store()


def problem(table, lacking):
    for version in range(3):
        name, width = f"part-{version}.parquet", 1 if version == lacking else 2
        rows = [row[:width] for row in texts(200, seed=version)]
        write_parquet(f"{table}/{name}", rows, HEADER[:width])
        delta_commit(table, version, [name])
    store.put_folder(table, table)
    expected = ask("train", table, *OPTIONS)["fingerprint"]
    call = attempt("train", f"s3://shop/{table}/", *OPTIONS, "--json")
    if call.status != 0 or call.json["fingerprint"] != expected:
        return f"the table trains from a disk, but from S3 it ends with {call.status}: {call.said}"


if found := problem("control", 2):
    no_case(f"control, whose newest file lacks the column: {found}")
if found := problem("table", 1):
    bug(found)
right("S3 and the disk give one model")
