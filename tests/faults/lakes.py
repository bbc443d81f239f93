"""Makes listings into Delta and Iceberg tables, with rows that a job must leave out.

Beside each table is plain.parquet, which has only the rows that the job should learn.
"""

import random
import shutil
import sys
from pathlib import Path

import pyarrow as pa
from pyarrow import csv, parquet

SEPARATOR = " > "
TEST_SPLIT = ["--test-split", "seller:4"]
FILTERS = ["--skip-label", "unclassified", *TEST_SPLIT]
_SELLERS = range(1, 23)
_TEST_SELLERS = (3, 5, 7, 8, 10, 17, 18)  # The hash of a split never changes.
_DELETED = "deleted"  # The `sku` of the rows that the table's last version lacks.

Row = dict[str, object]


def _listings(file: Path, rng: random.Random) -> list[Row]:
    """Either of two columns has each title, so that a job does well to join them."""
    rows = csv.read_csv(file).to_pylist()
    for row in rows:
        row["title"], row["notes"] = rng.sample([row["title"], "new, for sale"], 2)
        row["seller"] = rng.choice(_SELLERS)
    return rows


def _with_unwanted_rows(rows: list[Row], rng: random.Random) -> list[Row]:
    unlabelled = [it | {"category": "unclassified"} for it in rng.sample(rows, 20)]
    wrong = [it | {"sku": _DELETED, "category": "Wrong"} for it in rng.sample(rows, 20)]
    return rng.sample(every := rows + unlabelled + wrong, len(every))


def write_delta(table: Path, parts: list[pa.Table]) -> None:
    """Deletion vectors take the deleted rows out."""
    sys.path.append(str(Path(__file__).resolve().parents[2] / "python/tests"))
    import delta_log
    from deltalake import write_deltalake

    for part in parts:
        write_deltalake(table, part, mode="append")
    skus = (part["sku"].to_pylist() for part in parts)
    delta_log.delete(table, [[n for n, sku in enumerate(it) if sku == _DELETED] for it in skus])


def write_iceberg(table: Path, parts: list[pa.Table]) -> None:
    """The files with the deleted rows are replaced, and stay in the folder."""
    from pyiceberg.catalog.sql import SqlCatalog

    catalogue = SqlCatalog("lake", uri="sqlite:///:memory:", warehouse=f"file://{table.parent}")
    catalogue.create_namespace("shop")
    made = catalogue.create_table("shop.items", parts[0].schema, location=f"file://{table}")
    for part in parts:
        made.append(part)
    made.delete(f"sku == '{_DELETED}'")
    # As in a table without a catalogue, which may be named by its folder.
    for number, file in enumerate(sorted(table.glob("metadata/*.metadata.json")), 1):
        file.rename(file.with_name(f"v{number}.metadata.json"))
        file.with_name("version-hint.text").write_text(str(number))


def rewrite(folder: Path, is_delta: bool, query_rows: list[int]) -> None:
    """Replaces the files of `synth --listings`, and makes the queries and the files of options."""
    rng = random.Random(0)
    parts = [_listings(file, rng) for file in sorted((folder / "train").iterdir())]
    shutil.rmtree(folder / "train")
    tables = [pa.Table.from_pylist(_with_unwanted_rows(part, rng)) for part in parts]
    (write_delta if is_delta else write_iceberg)(folder / "train", tables)
    learnt = [row for part in parts for row in part if row["seller"] not in _TEST_SELLERS]
    parquet.write_table(pa.Table.from_pylist(learnt), folder / "plain.parquet")

    labels = sorted({row["category"] for row in learnt})
    named = [*labels, "Sky > Optics > Telescopes", "Sky > Optics > Tripods"]
    names = [label.split(SEPARATOR)[-1] for label in named]
    csv.write_csv(pa.table({"label": named, "name": names}), folder / "names.csv")
    excluded = [*rng.sample(labels, 5), rng.choice(labels).rpartition(SEPARATOR)[0]]
    (folder / "excluded.txt").write_text("".join(f"{it}\n" for it in excluded))
    asked = _listings(folder / "test.csv", rng)
    for row in asked:
        path = rng.choice([row["category"], rng.choice(labels)]).split(SEPARATOR)
        row["branch"] = SEPARATOR.join(path[: rng.randrange(3)])
    for query, rows in enumerate(query_rows):
        table = pa.Table.from_pylist(asked).slice(query, rows)
        parquet.write_table(table, folder / f"query-{query}.parquet")


def branches(query: Path) -> list[str]:
    return parquet.read_table(query)["branch"].to_pylist()
