"""Delta tables that Delta's own library has written give the model of their present rows."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command
from deltalake import DeltaTable, write_deltalake

JOB = ["--text-column", "text", "--category-column", "shop", "--epochs", 1]
ELSEWHERE = {"storageType": "p", "pathOrInlineDv": "/v.bin", "sizeInBytes": 9, "cardinality": 1}
SHOPS = ["a b", "ü/ö=%", "plain", None]


def rows(first: int) -> pa.Table:
    numbers = range(first, first + 120)
    return pa.Table.from_pylist(
        [
            {"label": f"k{n % 5}", "text": f"w{n % 5} x{n % 7}", "shop": SHOPS[n % 4]}
            for n in numbers
        ]
    )


def fingerprint(data: object) -> str:
    return str(command("train", data, *JOB, "--no-save", "--threads", 1)["fingerprint"])


def of_export(table: Path, **options: Any) -> str:
    export = table.with_suffix(".parquet")
    pq.write_table(DeltaTable(table).to_pyarrow_table(**options), export)
    return fingerprint(export)


def refusal(data: object) -> str:
    with pytest.raises(subprocess.CalledProcessError) as failure:
        command("train", data, *JOB, "--no-save", stderr=subprocess.PIPE, text=True)
    assert failure.value.returncode == 2
    return str(failure.value.stderr)


def history(table: Path, partitions: list[str]) -> Iterator[str]:
    """Changes the table step by step, and yields the name of each step that has been made."""
    for first in range(0, 300, 100):
        write_deltalake(table, rows(first), mode="append", partition_by=partitions)
    yield "append"
    DeltaTable(table).update(new_values={"label": "mugs"}, predicate="label = 'k1'")
    DeltaTable(table).delete("text = 'w2 x3'")
    yield "update and delete"
    DeltaTable(table).optimize.compact()
    DeltaTable(table).create_checkpoint()
    yield "checkpoint"
    DeltaTable(table).restore(1)
    yield "restore"
    log = table / "_delta_log"
    (whole,) = log.glob("*.checkpoint.parquet")
    for commit in log.glob("*.json"):
        if commit < whole:
            commit.unlink()
    actions = pq.read_table(whole)
    for number, part in enumerate([actions[:3], actions[3:]], 1):
        pq.write_table(part, whole.with_suffix(f".{number:010}.{2:010}.parquet"))
    whole.unlink()
    yield "a checkpoint in parts, without the commits before it"


@pytest.mark.parametrize("partitions", [[], ["shop"], ["label", "shop"]])
def test_every_version_gives_the_model_of_its_export(tmp_path: Path, partitions: list[str]) -> None:
    table = tmp_path / "table"
    for step in history(table, partitions):
        assert fingerprint(table) == of_export(table), step


def test_a_table_is_read_in_a_bucket_by_the_nodes_and_in_part(
    tmp_path: Path, cluster: Path, store: Any
) -> None:
    table = tmp_path / "table"
    list(history(table, ["shop"]))
    for file in filter(Path.is_file, table.rglob("*")):
        store.put(f"delta/table/{file.relative_to(table)}", file.read_bytes())
    expected = of_export(table)
    assert fingerprint("s3://shop/delta/table") == fingerprint("s3://shop/delta/") == expected
    for shared in [], ["--shared"]:
        job = command("submit", table, *JOB, *shared, "--wait", "--cluster", cluster)
        assert job["fingerprint"] == expected
    expected = of_export(table, filters=[("shop", "=", "plain")])
    assert fingerprint(table / "shop=plain") == expected
    assert fingerprint("s3://shop/delta/table/shop=plain") == expected


@pytest.mark.parametrize(
    ("action", "name"),
    [
        ({"protocol": {"minReaderVersion": 3, "readerFeatures": ["typeWidening"]}}, "typeWidening"),
        ({"protocol": {"minReaderVersion": 4}}, "version 4"),
        ({"metaData": {"configuration": {"delta.columnMapping.mode": "name"}}}, "columnMapping"),
        ({"add": {"path": "a.parquet", "deletionVector": ELSEWHERE}}, "absolute address"),
        ({"add": {"path": "s3://elsewhere/a.parquet"}}, "absolute address"),
        ({"remove": {"path": "file:///table/a.parquet"}}, "absolute address"),
    ],
)
def test_a_feature_that_is_not_read_is_named(tmp_path: Path, action: object, name: str) -> None:
    write_deltalake(tmp_path, rows(0))
    (tmp_path / f"_delta_log/{1:020}.json").write_text(json.dumps(action))
    assert name in refusal(tmp_path)


@pytest.mark.parametrize("folder", ["label=wrong/shop=wrong", "Xy"])
@pytest.mark.parametrize("kind", [pa.string(), pa.binary()])
def test_partitions_values_come_from_the_log(tmp_path: Path, folder: str, kind: Any) -> None:
    table, written = tmp_path / "table", rows(0).set_column(2, "shop", rows(0)["shop"].cast(kind))
    pq.write_table(written, tmp_path / "plain.parquet")
    write_deltalake(table, written, partition_by=["label", "shop"])
    (table / folder).mkdir(parents=True)
    commit = table / f"_delta_log/{0:020}.json"
    actions = [json.loads(line) for line in commit.read_text().splitlines()]
    for number, added in enumerate(it["add"] for it in actions if "add" in it):
        (table / unquote(added["path"])).rename(table / f"{folder}/{number}.parquet")
        added["path"] = f"{folder}/{number}.parquet"
    commit.write_text("\n".join(map(json.dumps, actions)))
    assert fingerprint(table) == fingerprint(tmp_path / "plain.parquet")


def test_a_commit_that_is_being_written_is_left_out(tmp_path: Path) -> None:
    write_deltalake(tmp_path, rows(0))
    expected, log = fingerprint(tmp_path), tmp_path / "_delta_log"
    (log / ".tmp").mkdir()
    for name in ".{}.json.4f1c.tmp", "{}.json#1", ".tmp/{}.json", "{}.json.tmp":
        (log / name.format(f"{1:020}")).write_text("{")
    assert fingerprint(tmp_path) == expected


def test_a_field_that_a_struct_has_gained_is_missing_in_older_files(tmp_path: Path) -> None:
    table, export = tmp_path / "table", tmp_path / "export.parquet"
    for attrs in [{"size": 1}] * 120, [{"size": 1, "colour": f"c{n % 5}"} for n in range(120)]:
        more = rows(0).append_column("attrs", pa.array(attrs))
        write_deltalake(table, more, mode="append", schema_mode="merge")
    pq.write_table(DeltaTable(table).to_pyarrow_table(), export)
    job = [*JOB, "--category-column", "attrs.colour", "--no-save"]
    assert len({command("train", data, *job)["fingerprint"] for data in (table, export)}) == 1


def test_any_file_may_lack_a_column_of_its_table(tmp_path: Path, store: Any) -> None:
    table = tmp_path / "table"
    for first in range(0, 300, 100):
        earlier = set(table.glob("*.parquet"))
        write_deltalake(table, rows(first), mode="append")
        if first == 100:
            (newest,) = set(table.glob("*.parquet")) - earlier
            pq.write_table(rows(first).drop_columns("shop"), newest)
        files = [pq.read_table(file) for file in table.glob("*.parquet")]
        pq.write_table(pa.concat_tables(files, promote_options="default"), tmp_path / "all.parquet")
        assert fingerprint(table) == fingerprint(tmp_path / "all.parquet")
        if first == 100:
            for file in filter(Path.is_file, table.rglob("*")):
                store.put(f"lacking/{file.relative_to(table)}", file.read_bytes())
            assert fingerprint("s3://shop/lacking/") == fingerprint(table)


def test_a_key_is_compared_with_a_table_in_a_bucket(tmp_path: Path, store: Any) -> None:
    table, cluster = tmp_path / "table", tmp_path / "cluster"

    def append_and_upload(first: int) -> None:
        write_deltalake(table, rows(first), mode="append")
        for file in filter(Path.is_file, table.rglob("*")):
            store.put(f"keyed/{file.relative_to(table)}", file.read_bytes())

    small = "--nodes", 2, "--memory", "128MiB", "--threads", 1
    command("cluster", "up", "--dir", cluster, *small, "--data-root", "s3://shop/")
    try:
        words = "submit", "s3://shop/keyed/", "--shared", *JOB, "--key", "week", "--wait"
        append_and_upload(0)
        assert len({command(*words, "--cluster", cluster, timeout=120)["job"] for _ in "ab"}) == 1
        append_and_upload(100)
        with pytest.raises(subprocess.CalledProcessError) as failure:
            command(*words, "--cluster", cluster, stderr=subprocess.PIPE, text=True)
        assert "the key belongs to job" in failure.value.stderr
    finally:
        command("cluster", "down", "--cluster", cluster)


def test_a_table_that_lacks_a_file_or_a_commit_is_refused(tmp_path: Path) -> None:
    next(history(tmp_path, []))
    file = next(tmp_path.glob("*.parquet"))
    file.unlink()
    assert file.name in refusal(tmp_path)
    (tmp_path / f"_delta_log/{1:020}.json").unlink()
    assert f"lacks {1:020}.json" in refusal(tmp_path)


def test_a_model_records_its_sources_and_the_tables_version(tmp_path: Path, cluster: Path) -> None:
    def sources(*words: object) -> list[tuple[str, int | None, int]]:
        command(*words, "--out", tmp_path / "model")
        found = json.loads((tmp_path / "model/manifest.json").read_text())["sources"]
        return [(it["address"], it["table_version"], it["files"]) for it in found]

    table, more = tmp_path / "table", tmp_path / "more"
    next(history(table, []))
    pq.write_to_dataset(rows(0), more, partition_cols=["label"], basename_template="p{i}.parquet")
    expected = [(f"{table}/", 2, 3), ("p0.parquet", None, 5)]
    assert sources("train", table, more, *JOB) == expected
    for data in [table, more], [table, more, "--shared"], ["--data-of", "sourced"]:
        job = command("submit", *data, *JOB, "--name", "sourced", "--wait", "--cluster", cluster)
        assert sources("export", job["job"], "--cluster", cluster) == expected


def test_a_column_that_older_files_lack_is_missing_there(tmp_path: Path, cluster: Path) -> None:
    table, export = tmp_path / "table", tmp_path / "export.parquet"
    write_deltalake(table, rows(0).drop_columns("shop"))
    later = rows(100).append_column("embedding", pa.array([[n % 5, 1.5] for n in range(120)]))
    write_deltalake(table, later, mode="append", schema_mode="merge")
    pq.write_table(DeltaTable(table).to_pyarrow_table(), export)
    job = [*JOB, "--vector-column", "embedding"]
    expected = command("train", export, *job, "--out", tmp_path / "model")["fingerprint"]
    for shared in [], ["--shared"]:
        for data in [table], list(table.glob("*.parquet")):
            assert command("train", *data, *job, "--no-save")["fingerprint"] == expected
        done = command("submit", table, *job, *shared, "--wait", "--cluster", cluster)
        assert done["fingerprint"] == expected
        DeltaTable(table).create_checkpoint()

    def answers(data: Path) -> list[str]:
        out = tmp_path / "answers.parquet"
        command("predict", tmp_path / "model", data, "--id-column", "shop", "--out", out)
        return sorted(map(str, pq.read_table(out).to_pylist()))

    assert answers(table) == answers(export)
    with pytest.raises(subprocess.CalledProcessError):
        command("train", table, *JOB, "--category-column", "misspelt", "--no-save")


def test_stale_files_are_not_read_through_links_or_under_a_narrow_root(tmp_path: Path) -> None:
    table, links, cluster = tmp_path / "table", tmp_path / "links", tmp_path / "cluster"
    list(history(table, ["label"]))
    partition = table / "label=k2"
    links.mkdir()
    for file in partition.iterdir():
        (links / file.name).symlink_to(file)
    assert "not in its present version" in refusal(links)
    small = "--nodes", 2, "--memory", "128MiB", "--threads", 1
    command("cluster", "up", "--dir", cluster, *small, "--data-root", partition)
    try:
        for data in [partition], list(partition.iterdir()):
            words = "submit", *data, *JOB, "--shared", "--wait"
            with pytest.raises(subprocess.CalledProcessError) as failure:
                command(*words, "--cluster", cluster, stderr=subprocess.PIPE, text=True)
            assert "Delta table's log" in failure.value.stderr
            assert "--data-root" in failure.value.stderr
    finally:
        command("cluster", "down", "--cluster", cluster)
