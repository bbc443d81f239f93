"""Columns that a partitioned table keeps only in the names of its folders."""

from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pytest
from conftest import command

COLUMNS = ["--label-column", "category", "--text-column", "title", "--category-column", "brand"]
COLUMNS += ["--number-column", "price", "--weight-column", "_sales"]
PARTITIONS = ["category", "brand", "price", "_sales"]
CATEGORIES = ["Cups & mugs", "Home/Décor", "a=50%"]


def listings() -> pd.DataFrame:
    """Returns rows in the order of their folders' names."""
    rows = [
        (category, brand, price, sales, f"{word} item{number}")
        for category, word in zip(CATEGORIES, ["cup", "vase", "sale"], strict=True)
        for brand, price, sales in [("Acme", 2.5, 1), (None, 10.25, 3)]
        for number in range(20)
    ]
    return pd.DataFrame(rows, columns=[*PARTITIONS, "title"])


def write(folder: Path, form: str) -> Path:
    table = pa.Table.from_pandas(listings(), preserve_index=False)
    options = {"partitioning": PARTITIONS, "partitioning_flavor": "hive", "use_threads": False}
    ds.write_dataset(table, folder, format="parquet" if form == "jsonl" else form, **options)
    for path in list(folder.rglob("*.parquet")) if form == "jsonl" else []:
        pd.read_parquet(path)[["title"]].to_json(
            path.with_suffix(".jsonl"), orient="records", lines=True
        )
        path.unlink()
    return folder


@pytest.mark.parametrize("form", ["parquet", "csv", "jsonl"])
def test_partitions_give_the_model_of_the_whole_table(
    form: str, cluster: Path, tmp_path: Path
) -> None:
    whole, model = tmp_path / "whole.parquet", tmp_path / "model"
    listings().to_parquet(whole)
    expected = command("train", whole, *COLUMNS, "--out", model)["fingerprint"]
    table = write(tmp_path / "category=outer" / "table", form)
    assert command("train", table, *COLUMNS, "--no-save")["fingerprint"] == expected
    for way in [], ["--shared"]:
        job = command("submit", table, *COLUMNS, *way, "--wait", "--cluster", cluster)
        command("delete", job["job"], "--cluster", cluster)
        assert job["fingerprint"] == expected
    assert command("evaluate", model, table) == command("evaluate", model, whole)
    for data in table, whole:
        command("predict", model, data, "--id-column", "category", "--out", f"{data}.csv")
    assert Path(f"{table}.csv").read_text() == Path(f"{whole}.csv").read_text()


def test_a_files_own_column_comes_before_its_folders(tmp_path: Path) -> None:
    (tmp_path / "category=all").mkdir()
    for write_rows, name in (
        (listings().to_parquet, "rows.parquet"),
        (listings().to_csv, "rows.csv"),
    ):
        write_rows(path := tmp_path / "category=all" / name, index=False)
        assert command("train", path, *COLUMNS, "--no-save")["classes"] == len(CATEGORIES)


def test_numbered_features_take_their_label_from_the_folder(tmp_path: Path) -> None:
    table = pa.table({"label": [3, 3, 7, 7], "values": [[1.0, 0.0]] * 2 + [[0.0, 1.0]] * 2})
    for name, columns in ("parts", ["label"]), ("whole", None):
        flavor = columns and "hive"
        ds.write_dataset(
            table,
            tmp_path / name,
            format="parquet",
            partitioning=columns,
            partitioning_flavor=flavor,
        )
    parts, whole = (command("train", tmp_path / it, "--no-save") for it in ("parts", "whole"))
    assert parts["fingerprint"] == whole["fingerprint"]
