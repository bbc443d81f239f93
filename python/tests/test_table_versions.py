"""A table's earlier versions can be read, and a partition's value overrules a file's own column."""

import json
import shutil
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from conftest import command
from deltalake import DeltaTable, write_deltalake
from test_delta import JOB, fingerprint, of_export, rows


@pytest.fixture
def table(tmp_path: Path) -> Path:
    """A table that `tmp_path / "model"` was trained on at version 1, and that has changed since."""
    table = tmp_path / "table"
    for first in 0, 100:
        write_deltalake(table, rows(first), mode="append")
    command("train", table, *JOB, "--out", tmp_path / "model")
    write_deltalake(table, rows(7)[:50], mode="overwrite")
    return table


def failure(*words: object) -> tuple[int, str]:
    with pytest.raises(subprocess.CalledProcessError) as failed:
        command(*words, stderr=subprocess.PIPE, text=True)
    return failed.value.returncode, failed.value.stderr


def test_an_audit_reads_the_version_that_was_trained_on(table: Path, tmp_path: Path) -> None:
    model = tmp_path / "model"
    assert command("audit", model, table)["passed"]
    assert command("audit", model, shutil.copytree(table, tmp_path / "moved"))["passed"]
    write_deltalake(tmp_path / "same-rows", DeltaTable(table, version=1).to_pyarrow_table())
    assert command("audit", model, tmp_path / "same-rows")["passed"]
    status, said = failure("audit", model, table, "--table-version", 2)
    assert status == 4 and "the model has version 1 of the table" in said
    DeltaTable(table).vacuum(0, dry_run=False, enforce_retention_duration=False)
    status, said = failure("audit", model, table)
    assert status == 2 and "cannot be checked" in said


def test_every_command_reads_a_named_version(table: Path, tmp_path: Path, cluster: Path) -> None:
    model, version = tmp_path / "model", ["--table-version", 1]
    expected = command("evaluate", model, table, *version)
    assert expected["rows"] == 240 and command("evaluate", model, table)["rows"] == 50
    assert of_export(table) != expected["fingerprint"]
    for how in (
        ["train", "--no-save"],
        ["submit", "--wait", "--cluster", cluster],
        ["submit", "--wait", "--cluster", cluster, "--shared"],
    ):
        assert command(*how, table, *JOB, *version)["fingerprint"] == expected["fingerprint"]
    on_nodes = command("evaluate", model, table, *version, "--shared", "--cluster", cluster)
    assert on_nodes["rows"] == 240


def test_a_version_that_the_data_lacks_is_refused(table: Path, tmp_path: Path) -> None:
    pq.write_table(rows(0), plain := tmp_path / "plain.parquet")
    for data, words in (table, "has no version 3, as its newest is 2"), (plain, "data has none"):
        status, said = failure("train", data, *JOB, "--no-save", "--table-version", 3)
        assert status == 2 and words in said


def write(file: Path, table: pa.Table) -> Path:
    file.parent.mkdir(parents=True, exist_ok=True)
    if file.suffix == ".parquet":
        pq.write_table(table, file)
    elif file.suffix == ".csv":
        pyarrow.csv.write_csv(table, file)
    else:
        file.write_text("".join(json.dumps(row) + "\n" for row in table.to_pylist()))
    return file


def labelled(table: pa.Table, label: str) -> pa.Table:
    return table.set_column(0, "label", pa.array([label] * len(table)))


@pytest.mark.parametrize("suffix", [".parquet", ".csv", ".jsonl"])
def test_only_a_folder_inside_the_data_set_overrules_a_column(
    tmp_path: Path, cluster: Path, suffix: str
) -> None:
    parts = {"mug": rows(0), "cup": rows(3)[:70]}
    for label, part in parts.items():
        write(tmp_path / f"hive/label={label}/part-0{suffix}", part)
    meant = pa.concat_tables(labelled(part, label) for label, part in parts.items())
    expected = fingerprint(write(tmp_path / "meant.parquet", meant))
    assert fingerprint(tmp_path / "hive") == expected
    for shared in [], ["--shared"]:
        job = command("submit", tmp_path / "hive", *JOB, *shared, "--wait", "--cluster", cluster)
        assert job["fingerprint"] == expected
    file = write(tmp_path / f"label=all/export/part-0{suffix}", meant)
    assert fingerprint(file) == fingerprint(tmp_path / "label=all") == expected


def test_a_logs_value_overrules_a_column(tmp_path: Path) -> None:
    table = tmp_path / "table"
    write_deltalake(table, rows(0), partition_by=["label"])
    expected = of_export(table)
    for file in table.rglob("*.parquet"):
        stored = pq.ParquetFile(file).read()
        pq.write_table(stored.append_column("label", pa.array(["old"] * len(stored))), file)
    assert fingerprint(table) == expected
