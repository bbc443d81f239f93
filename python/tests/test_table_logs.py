"""Only a table's log says what its files and columns are, and a command reads it at one version."""

import json
import os
import shutil
import subprocess
import threading
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import delta_log
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import Table
from pyiceberg.typedef import Record
from pyiceberg.types import StringType
from test_iceberg import POSITIONS, path_of, with_deletes

JOB = ["--text-column", "text", "--ngrams", 1, "--epochs", 1]
Place = Callable[[Path], str]


def rows(first: int, count: int = 120, **more: Callable[[int], Any]) -> pa.Table:
    columns = {"id": int, "label": lambda n: f"k{n % 5}", "text": lambda n: f"w{n % 5} x{n % 7}"}
    numbers = range(first, first + count)
    return pa.table({name: list(map(of, numbers)) for name, of in (columns | more).items()})


@pytest.fixture(scope="module")
def model(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("logs")
    pq.write_table(rows(0), folder / "rows.parquet")
    command("train", folder / "rows.parquet", *JOB, "--out", folder / "model")
    return folder / "model"


@pytest.fixture(params=["disk", "bucket"])
def place(request: pytest.FixtureRequest, tmp_path: Path, store: Any) -> Place:
    """Gives the name of a path under `tmp_path`, or that of its copy in a bucket."""

    def in_bucket(path: Path) -> str:
        store.copy_in(tmp_path, prefix := uuid.uuid4().hex)
        return f"s3://shop/{prefix}/{path.relative_to(tmp_path)}"

    return str if request.param == "disk" else in_bucket


def read(model: Path, data: list[Any], *columns: str) -> pa.Table:
    """The rows' ids and these columns, as `predict` reads them."""
    out = model.with_name(f"{uuid.uuid4()}.parquet")
    flags = [word for name in ("id", *columns) for word in ("--id-column", name)]
    command("predict", model, *data, *flags, "--out", out)
    return pq.read_table(out, columns=["id", *columns]).sort_by("id")


def ids(model: Path, *data: Any) -> list[int]:
    return list(read(model, list(data))["id"].to_pylist())


def refusal(*words: Any) -> str:
    with pytest.raises(subprocess.CalledProcessError) as failure:
        command(*words, stderr=subprocess.PIPE, text=True)
    assert failure.value.returncode == 2
    return str(failure.value.stderr)


def iceberg(folder: Path, first_rows: pa.Table, name: str = "items") -> Table:
    catalogue = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=f"file://{folder}")
    catalogue.create_namespace("shop")
    return catalogue.create_table(f"shop.{name}", first_rows.schema)


@contextmanager
def committed_after(looks: int, table: Path) -> Iterator[None]:
    """Holds the last commit back until readers have opened the log's first file so many times."""
    first, *_, last = sorted((table / "_delta_log").glob("*.json"))
    held = {it: it.rename(table.parent / it.name) for it in (first, last)}
    os.mkfifo(first)

    def commit() -> None:
        for look in range(1, looks + 1):
            with first.open("wb") as pipe:
                pipe.write(held[first].read_bytes())
                first.unlink()
                if look < looks:
                    os.mkfifo(first)
                else:
                    for name, file in held.items():
                        file.rename(name)

    writer = threading.Thread(target=commit, daemon=True)
    writer.start()
    yield
    while first.is_fifo():
        first.read_bytes()
    writer.join()


def test_a_command_reads_one_version(tmp_path: Path, model: Path) -> None:
    table = tmp_path / "table"
    write_deltalake(table, rows(0, 600, shop=lambda n: "ab"[n % 2]), partition_by=["shop"])
    shutil.copytree(table, before := tmp_path / "before")
    DeltaTable(table).update({"shop": "'b'", "label": "'k0'"}, predicate="id < 300")
    tuning = *JOB, "--try", "min-count=1,2", "--out", tmp_path / "out"
    lines: list[Callable[[Path], list[Any]]] = [
        lambda it: ["evaluate", model, it / "shop=a", it / "shop=b"],
        lambda it: ["compare", model, model, it],
        lambda it: ["tune", it, *tuning],
        lambda it: ["tune", it, *tuning, "--validation", it],
    ]
    for line in lines:
        expected = [command(*line(it)) for it in (before, table)]
        for looks in 1, 2, 3:
            with committed_after(looks, table):
                assert command(*line(table)) in expected


def test_validation_reads_the_version_that_is_trained_on(tmp_path: Path, cluster: Path) -> None:
    table = tmp_path / "table"
    write_deltalake(table, rows(0, 600))
    DeltaTable(table).update({"label": "'other'"}, predicate="id < 300")
    options = table, *JOB, "--table-version", 0, "--validation", table
    reports = [command("train", *options, "--no-save")["epochs"][-1]["validation"]]
    for shared in [], ["--shared"]:
        job = command("submit", *options, *shared, "--wait", "--cluster", cluster)
        reports.append(job["validation"]["done"])
    assert [it["top1"] for it in reports] == [1, 1, 1]


def test_a_partition_is_chosen_by_the_log(tmp_path: Path, model: Path, place: Place) -> None:
    table, shops = tmp_path / "table", {"shop": lambda n: "ab"[n % 2]}
    write_deltalake(table, rows(0, **shops), partition_by=["shop"])
    DeltaTable(table).alter.set_table_properties({"delta.columnMapping.mode": "name"})
    write_deltalake(table, rows(120, **shops), mode="append")
    top = place(table)
    assert ids(model, f"{top}/shop=a") == list(range(0, 240, 2))
    assert ids(model, *[f"{top}/{it.name}" for it in table.glob("[!_]*")]) == list(range(240))


def test_two_folders_of_one_partition_repeat_no_row(
    tmp_path: Path, model: Path, place: Place
) -> None:
    table, shops = tmp_path / "table", rows(0, shop=lambda n: ["a", "", None][n % 3])
    write_deltalake(table, shops, partition_by=["shop"])
    DeltaTable(table).alter.set_table_properties({"delta.columnMapping.mode": "name"})
    write_deltalake(table, rows(120, shop=lambda n: ["a", None][n % 2]), mode="append")
    top = place(table)
    folders = [f"{top}/{it.name}" for it in table.glob("shop=*")]
    assert len(folders) == 3 and ids(model, *folders) == list(range(240))
    assert len(ids(model, top, f"{top}/shop=a", f"{top}/shop=a")) == 240 + 2 * 100


def test_a_table_inside_a_table_is_left_out(tmp_path: Path, model: Path, place: Place) -> None:
    write_deltalake(tmp_path / "table", rows(0))
    write_deltalake(tmp_path / "table/backup", rows(500))
    assert ids(model, place(tmp_path / "table")) == list(range(120))
    assert ids(model, place(tmp_path / "table/backup")) == list(range(500, 620))


def test_a_structs_fields_are_found_as_in_the_file(tmp_path: Path, place: Place) -> None:
    table = rows(0, picture=lambda n: {"Colour": "red", "vector": [n % 5 + 0.5, n % 3 + 0.5]})
    write_deltalake(tmp_path / "table", table)
    pq.write_table(table, tmp_path / "plain.parquet")
    data, options = place(tmp_path / "table"), [*JOB, "--no-save"]
    vector = "--vector-column", "picture.vector"
    trained = [command("train", it, *options, *vector) for it in (data, tmp_path / "plain.parquet")]
    assert trained[0]["fingerprint"] == trained[1]["fingerprint"]
    for name in "picture.colour", "picture":
        assert "no column" in refusal("train", data, *options, "--group-column", name)


TYPED: dict[str, Callable[[int], Any]] = {
    "integer": lambda n: n % 3 or None,
    "float": lambda n: n % 3 / 2,
    "truth": lambda n: n % 2 == 0,
    "day": lambda n: date(1969 + n % 3, 1, 2),
    "time": lambda n: datetime(2026, 1, 1 + n % 2, 3, 6, 40, n % 2 * 500),
    "moment": lambda n: datetime(1960, 1, 1 + n % 2, tzinfo=UTC),
    "price": lambda n: Decimal(n % 3) + Decimal("0.50"),
}


@pytest.mark.parametrize("partitions", [[], list(TYPED)])
def test_ids_keep_their_types(
    tmp_path: Path, model: Path, place: Place, partitions: list[str]
) -> None:
    write_deltalake(tmp_path / "table", table := rows(0, **TYPED), partition_by=partitions)
    assert read(model, [place(tmp_path / "table")], *TYPED) == table.select(["id", *TYPED])


def test_ids_of_several_types_become_text(tmp_path: Path, model: Path, cluster: Path) -> None:
    for first, name in (0, "float"), (120, "day"):
        table = rows(first, key=TYPED[name], price=TYPED["price"])
        pq.write_to_dataset(table, tmp_path / "rows")
    here = read(model, [tmp_path / "rows"], "key", "price")
    keys = here["key"].to_pylist()
    assert (keys[:3], keys[120]) == (["0", "0.5", "1"], "1969-01-02")
    on_nodes = read(model, [tmp_path / "rows", "--shared", "--cluster", cluster], "key", "price")
    assert on_nodes == here and here["price"].type == table["price"].type


def test_a_key_notices_another_partitions_value(tmp_path: Path, cluster: Path) -> None:
    table = tmp_path / "table"
    mapped = {"delta.columnMapping.mode": "name"}
    write_deltalake(table, rows(0), partition_by=["label"], configuration=mapped)
    submit = "submit", table, *JOB, "--key", uuid.uuid4(), "--wait", "--cluster", cluster
    assert command(*submit)["job"] == command(*submit)["job"]
    file = delta_log.present_files(table)[0]
    renamed = file | {"partitionValues": dict.fromkeys(file["partitionValues"], "other")}
    delta_log.commit(table, {"add": renamed})
    assert "other data" in refusal(*submit)


def test_a_model_of_many_tables_passes_its_audit(tmp_path: Path) -> None:
    tables = [iceberg(tmp_path / name, rows(0)) for name in "ab"]
    for first in 0, 5000:
        for number in range(6):
            write_deltalake(tmp_path / f"delta/{number}", rows(first + 200 * number), mode="append")
        for number, table in enumerate(tables):
            table.append(rows(first + 2000 + 200 * number))
        if not first:
            data = tmp_path / "delta", *map(path_of, tables)
            command("train", *data, *JOB, "--out", tmp_path / "model")
    # Each metadata file then names only the two before it.
    for commit in range(7):
        settings = {"write.metadata.previous-versions-max": "2", "note": str(commit)}
        tables[0].transaction().set_properties(settings).commit_transaction()
    moved = (tmp_path / "delta").rename(tmp_path / "elsewhere")
    assert command("audit", tmp_path / "model", moved, *map(path_of, tables))["passed"]


def test_iceberg_columns_that_older_files_lack(tmp_path: Path, model: Path, place: Place) -> None:
    table = iceberg(tmp_path, early := rows(0, brand=lambda n: f"old{n % 3}"))
    table.append(early)
    with table.update_schema() as change:
        change.add_column("Brand", StringType())
        change.add_column("catégorie", StringType())
    with table.update_spec() as spec:
        spec.add_identity("catégorie")
    names = "brand", "Brand", "catégorie"
    table.append(rows(120, **{name: lambda n, name=name: f"{name}{n % 2}" for name in names}))
    expected = table.scan().to_arrow().select(["id", *names]).sort_by("id").to_pylist()
    data = place(path_of(table))
    for name in names:
        assert read(model, [data], name)[name].to_pylist() == [it[name] for it in expected]


@pytest.mark.parametrize("former", [None, "before"])
def test_an_imported_file_keeps_its_columns_through_renames(
    tmp_path: Path, model: Path, place: Place, former: str | None
) -> None:
    table = iceberg(tmp_path, imported := rows(0, brand=lambda _: "old", fixed=lambda _: "new"))
    file = path_of(table).parents[1] / "imported.parquet"
    pq.write_table(imported, file)
    table.add_files([f"file://{file}"])
    with table.update_schema() as change:
        change.rename_column("brand", former) if former else change.delete_column("brand")
    with table.update_schema() as change:
        change.rename_column("fixed", "brand")
    assert set(read(model, [place(path_of(table))], "brand")["brand"].to_pylist()) == {"new"}


def test_each_data_file_may_have_a_delete_file(tmp_path: Path, model: Path, place: Place) -> None:
    table = iceberg(tmp_path, rows(0))
    root, deletes = path_of(table).parents[1], []
    files = [f"file://{root}/{number}.parquet" for number in range(70)]
    for number, file in enumerate(files):
        pq.write_table(rows(2 * number, 2), root / f"{number}.parquet")
        pq.write_table(pa.table([[file], [0]], schema=POSITIONS), root / f"{number}-gone.parquet")
        about = {"partition": Record(), "record_count": 1}
        deletes.append(about | {"file_path": f"file://{root}/{number}-gone.parquet"})
    table.add_files(files)
    assert ids(model, place(path_of(with_deletes(table, deletes)))) == list(range(1, 140, 2))


def test_any_folder_may_be_called_metadata(tmp_path: Path, model: Path, place: Place) -> None:
    (tmp_path / "metadata").mkdir()
    for name in "2026-03.metadata.json", "v2-draft.metadata.json", "snap-shots.avro", "a-m1.avro":
        (tmp_path / "metadata" / name).write_text(json.dumps({"source": "shop"}))
    pq.write_table(rows(0), tmp_path / "rows.parquet")
    assert ids(model, place(tmp_path / "rows.parquet")) == list(range(120))


def test_a_query_may_spell_a_column_as_its_file_does(tmp_path: Path, model: Path) -> None:
    pq.write_table(rows(0).rename_columns(["id", "LABEL", "TEXT"]), file := tmp_path / "a.parquet")
    assert read(model, [file], "TEXT")["TEXT"] == rows(0)["text"]
    assert len(command("evaluate", model, file, "--by", "LABEL")["segments"]) == 5
