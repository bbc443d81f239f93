"""Iceberg tables that pyiceberg has written give the model of the rows that it reads."""

import json
import re
import subprocess
import uuid
from pathlib import Path
from typing import Any

import delta_log
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command
from pyiceberg import manifest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import StaticTable, Table
from pyiceberg.typedef import Record
from pyiceberg.types import StringType
from test_delta import JOB, fingerprint, refusal, rows
from test_delta_features import answers, upload
from test_run import Fleet

import rotamax

POSITIONS = pa.schema(
    pa.field(name, kind, nullable=False, metadata={"PARQUET:field_id": str(number)})
    for name, kind, number in [
        ("file_path", pa.string(), 2**31 - 102),
        ("pos", pa.int64(), 2**31 - 103),
    ]
)


def new_table(folder: Path, partitioned: bool = False, **properties: str) -> Table:
    catalogue = SqlCatalog("test", uri="sqlite:///:memory:", warehouse=f"file://{folder}")
    catalogue.create_namespace("shop")
    table = catalogue.create_table("shop.items", rows(0).schema, properties=properties)
    if partitioned:
        with table.update_spec() as spec:
            spec.add_identity("shop")
    for first in 0, 100:
        table.append(rows(first))
    return table


def path_of(table: Table) -> Path:
    return Path(table.metadata_location.removeprefix("file://"))


def export(table: Table) -> Path:
    pq.write_table(table.scan().to_arrow(), plain := path_of(table).parents[2] / "plain.parquet")
    return plain


class DeleteManifest(manifest.ManifestWriterV2):
    def content(self) -> manifest.ManifestContent:
        return manifest.ManifestContent.DELETES


def with_deletes(table: Table, files: list[dict[str, Any]], number: int | None = None) -> Table:
    """Commits delete files, which pyiceberg reads and does not write."""
    last, io, folder = table.current_snapshot(), table.io, path_of(table).parent
    assert last is not None
    snapshot, own_number = last.snapshot_id + 1, table.metadata.last_sequence_number + 1
    entries, listing = (io.new_output(f"file://{folder}/{uuid.uuid4()}.avro") for _ in "ab")
    with DeleteManifest(table.spec(), table.schema(), entries, snapshot, "deflate") as writer:
        for file in files:
            about = {"content": 1, "file_format": "PARQUET", "file_size_in_bytes": 1} | file
            entry = manifest.ManifestEntry.from_args(
                status=manifest.ManifestEntryStatus.ADDED,
                snapshot_id=snapshot,
                sequence_number=number,
                data_file=manifest.DataFile.from_args(**about),
            )
            writer.add_entry(entry)
    parent = last.snapshot_id
    with manifest.write_manifest_list(2, listing, snapshot, parent, own_number, "deflate") as both:
        both.add_manifests([writer.to_manifest_file(), *last.manifests(io)])
    metadata = json.loads(path_of(table).read_text())
    changes = {
        "snapshot-id": snapshot,
        "sequence-number": own_number,
        "manifest-list": listing.location,
    }
    metadata["snapshots"].append(metadata["snapshots"][-1] | changes)
    metadata |= {"current-snapshot-id": snapshot, "last-sequence-number": own_number, "refs": {}}
    file = folder / f"{int(path_of(table).name[:5]) + 1:05}-{uuid.uuid4()}.metadata.json"
    file.write_text(json.dumps(metadata))
    return StaticTable.from_metadata(f"file://{file}")


def delete_rows(table: Table, positions: list[int], number: int | None = None) -> Table:
    """Each partition gets a delete file, with other rows for each of its data files."""
    partitions: dict[Record, list[str]] = {}
    for task in table.scan().plan_files():
        partitions.setdefault(task.file.partition, []).append(task.file.file_path)
    files = []
    for partition, paths in partitions.items():
        pairs = [(path, row + nth) for nth, path in enumerate(sorted(paths)) for row in positions]
        file = path_of(table).parents[1] / f"data/{uuid.uuid4()}-deletes.parquet"
        pq.write_table(pa.table(list(zip(*pairs, strict=True)), POSITIONS), file, row_group_size=2)
        files.append(
            {"file_path": f"file://{file}", "partition": partition, "record_count": len(pairs)}
        )
    return with_deletes(table, files, number)


@pytest.mark.parametrize("form", ["1", "2"])
def test_every_version_gives_the_model_of_its_export(tmp_path: Path, form: str) -> None:
    table = new_table(tmp_path, partitioned=form == "2", **{"format-version": form})
    first, version = fingerprint(export(table)), int(path_of(table).name[:5])
    assert fingerprint(path_of(table)) == first
    command("train", path_of(table), *JOB, "--out", tmp_path / "model")
    table.delete("label == 'k1'")
    assert fingerprint(path_of(table)) == fingerprint(export(table)) != first
    for old, new in ("label", "other"), ("text", "label"), ("other", "text"):
        with table.update_schema() as schema:
            schema.rename_column(old, new)
    assert fingerprint(path_of(table)) == fingerprint(export(table))
    earlier = "train", path_of(table), *JOB, "--no-save", "--table-version", version
    assert command(*earlier)["fingerprint"] == first
    assert command("audit", tmp_path / "model", path_of(table))["passed"]
    with table.update_schema() as schema:
        schema.delete_column("text")
    with table.update_schema() as schema:
        schema.add_column("text", StringType())
    assert "`text` is empty in every row" in refusal(path_of(table))


@pytest.mark.parametrize("partitioned", [False, True])
def test_position_deletes_are_left_out_everywhere(
    tmp_path: Path, cluster: Path, store: Any, partitioned: bool
) -> None:
    table = delete_rows(delete_rows(new_table(tmp_path, partitioned), [0, 5, 6], 2), [6, 28])
    # The first came with the second append. These are older than all the rows, so they delete none.
    table = delete_rows(table, [20], number=0)
    plain, here, model = export(table), path_of(table), tmp_path / "model"
    assert pq.read_metadata(plain).num_rows == 240 - 8 * (4 if partitioned else 1)
    expected = command("train", plain, *JOB, "--out", model)["fingerprint"]
    in_bucket = f"{upload(here.parents[1], store)}metadata/{here.name}"
    assert fingerprint(here) == fingerprint(in_bucket) == expected
    for data in [here], [in_bucket], [here, "--shared"]:
        assert (
            command("submit", *data, *JOB, "--wait", "--cluster", cluster)["fingerprint"]
            == expected
        )
    right = answers(model, plain, tmp_path / "answers.parquet")
    assert answers(model, here, tmp_path / "answers.parquet") == right
    assert answers(model, here, tmp_path / "answers", "--shared", "--cluster", cluster) == right


def test_a_deletion_vector_takes_the_place_of_delete_files(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    table = delete_rows(new_table(tmp_path), [7])
    # pyiceberg writes no table of the third format, but has the fields of its manifests.
    monkeypatch.setattr(DeleteManifest, "version", 3)
    monkeypatch.setattr(manifest, "DEFAULT_READ_VERSION", 3)
    paths = [task.file.file_path for task in table.scan().plan_files()]
    blob, file = (
        delta_log.framed(delta_log.bitmap([1, 2])),
        path_of(table).parents[1] / "data/v.puffin",
    )
    file.write_bytes(b"PFA1" + blob)
    place = {"content_offset": 4, "content_size_in_bytes": len(blob), "_table_format_version": 3}
    about = {"file_path": f"file://{file}", "file_format": "PUFFIN", "partition": Record(), **place}
    table = with_deletes(
        table, [about | {"record_count": 2, "referenced_data_file": it} for it in paths]
    )
    kept = [rows(first).take([0, *range(3, 120)]) for first in (0, 100)]
    pq.write_table(pa.concat_tables(kept), tmp_path / "kept.parquet")
    assert fingerprint(path_of(table)) == fingerprint(tmp_path / "kept.parquet")


def test_a_folder_is_read_only_if_its_files_commit_the_versions(tmp_path: Path, store: Any) -> None:
    table = new_table(tmp_path)
    table.delete("label == 'k1'")
    folder, expected = path_of(table).parents[1], fingerprint(export(table))
    for data in folder, folder / "data", next(folder.glob("data/*.parquet")), upload(folder, store):
        assert path_of(table).name in refusal(data)
    for file in list(folder.glob("metadata/*.metadata.json")):
        file.rename(file.with_name(f"v{int(file.name[:5]) + 8}.metadata.json"))
    moved = folder.rename(tmp_path / "moved")
    assert fingerprint(moved) == fingerprint(upload(moved, store)) == expected
    assert command("train", moved, *JOB, "--no-save", "--table-version", 9)["rows"] == 120


def test_a_file_without_ids_is_read_by_its_names(tmp_path: Path) -> None:
    table = new_table(tmp_path)
    pq.write_table(rows(200), added := path_of(table).parents[1] / "data/added.parquet")
    table.add_files([f"file://{added}"])
    for old, new in ("shop", "other"), ("text", "shop"), ("other", "text"):
        with table.update_schema() as schema:
            schema.rename_column(old, new)
    metadata = json.loads(path_of(table).read_text())
    names = [{"field-id": nth, "names": [name]} for nth, name in enumerate(rows(0).column_names, 1)]
    metadata["properties"]["schema.name-mapping.default"] = json.dumps(names)
    path_of(table).write_text(json.dumps(metadata))
    assert fingerprint(path_of(table)) == fingerprint(
        export(StaticTable.from_metadata(table.metadata_location))
    )
    del metadata["properties"]["schema.name-mapping.default"]
    path_of(table).write_text(json.dumps(metadata))
    assert "the file has none" in refusal(path_of(table))


def test_what_is_not_read_is_named(tmp_path: Path) -> None:
    table = new_table(tmp_path)
    about = {
        "file_path": f"{table.location()}/data/d.parquet",
        "partition": Record(),
        "record_count": 1,
    }
    assert "equality deletes" in refusal(path_of(with_deletes(table, [about | {"content": 2}])))
    assert "other than Parquet" in refusal(
        path_of(with_deletes(table, [about | {"file_format": "ORC"}]))
    )
    assert "d.parquet: no such file" in refusal(path_of(with_deletes(table, [about])))
    metadata = json.loads(path_of(table).read_text())
    metadata["schemas"][0]["fields"][2] |= {"id": 9, "initial-default": "plain"}
    path_of(table).write_text(json.dumps(metadata))
    assert "takes a default" in refusal(path_of(table))
    path_of(table).write_text(json.dumps(metadata | {"format-version": 4}))
    assert "version 4 of the format" in refusal(path_of(table))
    pq.write_table(rows(0), tmp_path / "elsewhere.parquet")
    (tmp_path / "other").mkdir()
    (table := new_table(tmp_path / "other")).add_files([f"file://{tmp_path}/elsewhere.parquet"])
    assert "outside its folder" in refusal(path_of(table))


def test_a_partitions_column_that_a_file_lacks_is_not_read_as_null(tmp_path: Path) -> None:
    table = new_table(tmp_path, partitioned=True)
    file = next(path_of(table).parents[1].glob("data/*/*.parquet"))
    pq.write_table(pq.ParquetFile(file).read().drop_columns("shop"), file)
    assert "a partition's value" in refusal(path_of(table))


def test_a_location_is_read_as_its_catalogue_spells_it(tmp_path: Path) -> None:
    for folder in "inside", "outside":
        (tmp_path / folder).mkdir()
    table, outside = new_table(tmp_path / "inside"), new_table(tmp_path / "outside")
    location, model, wanted = (
        table.metadata_location,
        tmp_path / "model",
        fingerprint(export(table)),
    )
    assert location.startswith("file:///")
    assert fingerprint(location) == fingerprint(f"file:{path_of(table)}") == wanted
    command("train", location, *JOB, f"--validation={location}", "--out", model)
    assert rotamax.Model.load(model).evaluate(location) == command("evaluate", model, location)
    assert "the only addresses" in refusal(f"file://host{path_of(table)}")
    nodes, patient = tmp_path / "cluster", ["--set=failure-timeout=10s", "--set=etcd-lease=10s"]
    size = "--nodes=2", "--memory=128MiB", "--data-root", tmp_path / "inside"
    command("cluster", "up", "--dir", nodes, *size, *patient)
    try:
        words = *JOB, "--shared", "--wait", "--cluster", nodes
        assert command("submit", location, *words)["fingerprint"] == wanted
        assert rotamax.Client(nodes).evaluate(rotamax.Model.load(model), location)["rows"] == 240
        with pytest.raises(subprocess.CalledProcessError) as failure:
            command("submit", outside.metadata_location, *words, stderr=subprocess.PIPE)
        assert b"--data-root" in failure.value.stderr
    finally:
        command("cluster", "down", "--dir", nodes)


def test_run_reads_the_table_of_a_metadata_file(tmp_path: Path) -> None:
    table, fleet = delete_rows(new_table(tmp_path), [3]), Fleet(tmp_path)
    fleet.order(path_of(table), *JOB, nodes=3)
    try:
        fleet.assert_trains(fingerprint(export(table)), fleet.start(3))
    finally:
        for machine in fleet.running():
            machine.lose()


def test_no_output_lands_in_a_table_that_is_read(tmp_path: Path, store: Any) -> None:
    table, model = new_table(tmp_path, partitioned=True), tmp_path / "model"
    command("train", path_of(table), *JOB, "--out", model)
    root = path_of(table).parents[1]
    store.copy_in(root, "guarded")
    file = next(root.rglob("*.parquet")).relative_to(root)
    before = (root / file).read_bytes()
    for top in str(root), "s3://shop/guarded":
        data = f"{top}/metadata/{path_of(table).name}"
        for out in f"{top}/{file}", f"{top}/_answers.csv":
            with pytest.raises(subprocess.CalledProcessError) as refused:
                command("predict", model, data, "--out", out, stderr=subprocess.PIPE)
            assert re.search("is inside the table|which is being read", str(refused.value.stderr))
    assert (root / file).read_bytes() == store.get(f"guarded/{file}") == before
