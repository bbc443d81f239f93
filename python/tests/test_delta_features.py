"""Deletion vectors, column mapping and v2 checkpoints give the model of a table's rows."""

import json
import subprocess
import uuid
from pathlib import Path
from typing import Any

import delta_log
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from test_delta import JOB, fingerprint, refusal, rows

MAPPED = {"delta.columnMapping.mode": "name"}


def export(table: Path) -> Path:
    """The rows as deltalake reads them, in a plain file."""
    found = QueryBuilder().register("t", DeltaTable(table)).execute("select * from t").read_all()
    pq.write_table(pa.table(found), table.with_suffix(".parquet"))
    return table.with_suffix(".parquet")


def upload(table: Path, store: Any) -> str:
    folder = uuid.uuid4().hex
    for file in filter(Path.is_file, table.rglob("*")):
        store.put(f"{folder}/{file.relative_to(table)}", file.read_bytes())
    return f"s3://shop/{folder}/"


def answers(model: object, data: object, out: Path, *more: object) -> list[str]:
    command("predict", model, data, "--id-column", "text", "--out", out, *more)
    return sorted(map(str, pq.read_table(out).to_pylist()))


def check_every_reader(table: Path, cluster: Path, store: Any) -> None:
    plain, model = export(table), table.with_name("model")
    expected = command("train", plain, *JOB, "--out", model)["fingerprint"]
    in_bucket, files = upload(table, store), list(table.glob("[!_]*/*.parquet"))
    assert fingerprint(table) == fingerprint(in_bucket) == expected
    named = files or table.glob("*.parquet")
    assert command("train", *named, *JOB, "--no-save")["fingerprint"] == expected
    for data in [table], [in_bucket], [table, "--shared"]:
        job = command("submit", *data, *JOB, "--wait", "--cluster", cluster)
        assert job["fingerprint"] == expected
    out = table.with_name("answers.parquet")
    right = answers(model, plain, out)
    assert answers(model, table, out) == answers(model, in_bucket, out) == right
    assert answers(model, table, out.with_suffix(""), "--shared", "--cluster", cluster) == right


@pytest.mark.parametrize("storage", ["u", "i"])
def test_deleted_rows_are_left_out(tmp_path: Path, cluster: Path, store: Any, storage: str) -> None:
    table = tmp_path / "table"
    for first in range(0, 300, 100):
        write_deltalake(table, rows(first), mode="append")
    whole = fingerprint(table)
    delta_log.delete(table, [[3], [4], [5]], storage)
    delta_log.delete(table, [[0, 1, 3, 50, 119], list(range(120)), [5, 7]], storage)
    assert pq.read_metadata(export(table)).num_rows == 233
    check_every_reader(table, cluster, store)
    DeltaTable(table).create_checkpoint()
    assert fingerprint(table) == fingerprint(export(table))
    assert command("train", table, *JOB, "--no-save", "--table-version", 2)["fingerprint"] == whole


def test_a_file_with_deleted_rows_is_cut_into_pieces(tmp_path: Path, cluster: Path) -> None:
    table, count = tmp_path / "table", 100_000
    columns = {
        "label": [f"k{n % 5}" for n in range(count)],
        "text": [f"w{n % 5} x{n % 1009}" for n in range(count)],
        "shop": [f"s{n % 7}" for n in range(count)],
        "unread": [uuid.uuid4().bytes * 4 for _ in range(count)],
    }
    write_deltalake(table, pa.table(columns))
    (file,) = table.glob("*.parquet")
    pq.write_table(pa.table(columns), file, row_group_size=20_000, compression="none")
    deleted = {0, 19_999, *range(20_000, 40_001), *range(50_000, 70_000, 3), *range(99_000, count)}
    delta_log.delete(table, [list(deleted)])
    kept = pa.table(columns).take([n for n in range(count) if n not in deleted])
    pq.write_table(kept, tmp_path / "kept.parquet")
    expected = fingerprint(tmp_path / "kept.parquet")
    assert command("train", table, *JOB, "--no-save", "--threads", 8)["fingerprint"] == expected
    for shared in [], ["--shared"]:
        job = command("submit", table, *JOB, *shared, "--wait", "--cluster", cluster)
        assert job["fingerprint"] == expected


@pytest.mark.parametrize("damage", ["checksum", "as long as", "no such file", "rows that the file"])
def test_a_damaged_deletion_vector_is_refused(tmp_path: Path, damage: str) -> None:
    write_deltalake(tmp_path, rows(0))
    delta_log.delete(tmp_path, [[120 if damage.startswith("rows") else 5]])
    (vector,) = tmp_path.glob("Xy/*.bin")
    stored = vector.read_bytes()
    if damage == "checksum":
        vector.write_bytes(stored[:-6] + b"\6" + stored[-5:])
    elif damage == "as long as":
        vector.write_bytes(stored[:-1])
    elif damage == "no such file":
        vector.unlink()
    assert damage in refusal(tmp_path)


@pytest.mark.parametrize("mode", ["name", "id"])
def test_columns_are_renamed_and_dropped(
    tmp_path: Path, cluster: Path, store: Any, mode: str
) -> None:
    table, settings = tmp_path / "table", {"delta.columnMapping.mode": mode}
    # The columns will swap their names, so one that is read by its old name gives another model.
    written = rows(0).rename_columns(["text", "label", "store"])
    written = written.append_column("shop", pa.array(map(str, range(120))))
    write_deltalake(table, written, configuration=settings, partition_by=["store"])
    delta_log.alter(table, {"text": "label", "label": "text", "shop": None, "store": "shop"})
    pq.write_table(rows(0), tmp_path / "plain.parquet")
    assert fingerprint(table) == fingerprint(tmp_path / "plain.parquet")
    delta_log.delete(table, [[1], [2, 3], [4], [0]])
    check_every_reader(table, cluster, store)

    delta_log.alter(table, {"text": None})
    assert "no column `text`" in refusal(table)
    delta_log.alter(table, {}, added=["text"])
    assert "`text` is empty in every row" in refusal(table)


def test_fields_and_lists_are_mapped_too(tmp_path: Path) -> None:
    table, attrs = tmp_path / "table", [{"a": f"a{n % 3}", "b": f"b{n % 5}"} for n in range(120)]
    written = rows(0).append_column("about", pa.array(attrs))
    written = written.append_column("list", pa.array([[n % 5, 1.5] for n in range(120)]))
    write_deltalake(table, written, configuration=MAPPED)
    delta_log.alter(table, {"about": "attrs", "a": None, "b": "a", "list": "embedding"})
    job = [*JOB, "--category-column", "attrs.a", "--vector-column", "embedding", "--no-save"]
    assert len({command("train", it, *job)["fingerprint"] for it in (table, export(table))}) == 1


def test_a_wide_table_of_many_files_fits_in_a_submission(tmp_path: Path, cluster: Path) -> None:
    table, written = tmp_path / "table", rows(0)
    for number in range(150):
        written = written.append_column(f"unread_{number}", pa.array(range(120)))
    write_deltalake(table, written, configuration=MAPPED, partition_by=["unread_0"])
    job = command("submit", table, *JOB, "--wait", "--cluster", cluster)
    assert job["fingerprint"] == fingerprint(export(table))


@pytest.mark.parametrize("shared", [[], ["--shared"]])
def test_a_key_notices_a_deleted_row_and_a_renamed_column(
    tmp_path: Path, cluster: Path, shared: list[str]
) -> None:
    write_deltalake(tmp_path, rows(0), configuration=MAPPED)
    delta_log.delete(tmp_path, [[1]])
    swap: dict[str, str | None] = {"text": "shop", "shop": "text"}
    for change in (
        lambda: delta_log.delete(tmp_path, [[2]]),
        lambda: delta_log.alter(tmp_path, swap),
    ):
        key = uuid.uuid4().hex
        words = "submit", tmp_path, *JOB, *shared, "--key", key, "--wait", "--cluster", cluster
        assert command(*words)["job"] == command(*words)["job"]
        change()
        with pytest.raises(subprocess.CalledProcessError) as failure:
            command(*words, stderr=subprocess.PIPE, text=True)
        assert "the key belongs to job" in failure.value.stderr


@pytest.mark.parametrize("form", ["{uuid}.json", "{uuid}.parquet", "parquet"])
def test_a_checkpoint_has_its_files_in_sidecars(tmp_path: Path, store: Any, form: str) -> None:
    table, log = tmp_path / "table", tmp_path / "table/_delta_log"
    for first in range(0, 300, 100):
        write_deltalake(table, rows(first), mode="append")
    version = delta_log.delete(table, [[1], [2], [3]])
    DeltaTable(table).create_checkpoint()
    (classic,) = log.glob("*.checkpoint.parquet")
    added = pq.read_table(classic, columns=["add"]).drop_null()
    (log / "_sidecars").mkdir()
    top = [
        delta_log.with_feature(table, "v2Checkpoint"),
        {"checkpointMetadata": {"version": version}},
    ]
    top.append({"metaData": delta_log.newest(table, "metaData")})
    for part in added[:1], added[1:]:
        pq.write_table(part, sidecar := log / f"_sidecars/{uuid.uuid4()}.parquet")
        about = {"sizeInBytes": sidecar.stat().st_size, "modificationTime": 0}
        top.append({"sidecar": {"path": sidecar.name} | about})
    schema, expected = pq.read_schema(classic), fingerprint(export(table))
    for file in [classic, *log.glob("*.json")]:
        file.unlink()
    checkpoint = log / f"{version:020}.checkpoint.{form.format(uuid=uuid.uuid4())}"
    if form.endswith("json"):
        checkpoint.write_text("\n".join(map(json.dumps, top)))
    else:
        kinds = {name: schema.field(name).type for name in ("protocol", "metaData")}
        kinds |= {"checkpointMetadata": None, "sidecar": None}
        columns = {name: pa.array([it.get(name) for it in top], kinds[name]) for name in kinds}
        pq.write_table(pa.table(columns), checkpoint)
    assert fingerprint(table) == fingerprint(upload(table, store)) == expected
    sidecar.unlink()
    assert f"lacks _sidecars/{sidecar.name}" in refusal(table)


def test_an_empty_parquet_file_has_no_rows(tmp_path: Path, cluster: Path) -> None:
    folder, model, out = tmp_path / "data", tmp_path / "model", tmp_path / "answers.parquet"
    folder.mkdir()
    pq.write_table(rows(0), folder / "b.parquet")
    expected = command("train", folder, *JOB, "--out", model)["fingerprint"]
    right = answers(model, folder, out)
    (folder / "a.parquet").touch()
    pq.write_table(pa.table({}), folder / "c.parquet")
    job = command("submit", folder, *JOB, "--wait", "--cluster", cluster)
    assert fingerprint(folder) == job["fingerprint"] == expected
    assert answers(model, folder, out) == right
    assert answers(model, folder, out.with_suffix(""), "--shared", "--cluster", cluster) == right
    assert command("evaluate", model, folder)["rows"] == 120

    write_deltalake(table := tmp_path / "table", rows(0))
    next(table.glob("*.parquet")).write_bytes(b"")
    assert "it is not Parquet" in refusal(table)
