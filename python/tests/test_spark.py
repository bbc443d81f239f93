"""Folders and files in the forms that Spark and other warehouses leave give their writers' rows."""

import json
import lzma
import shutil
import subprocess
import zlib
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pyarrow as pa
import pyarrow.json
import pyarrow.parquet as pq
import pytest
from conftest import command

import rotamax

ROWS = "label,text\n" + "cup,red cup\nmug,blue mug\n" * 5
UUID = "f4496267-1239-44b5-93e3-4bf4d7e0729d"
COLOUR = ["--text-column", "text", "--category-column", "attrs.look.colour"]


def write(path: Path, text: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def write_json(path: Path, rows: list[dict[str, Any]]) -> Path:
    return write(path, "".join(json.dumps(row) + "\n" for row in rows))


def train(*words: object) -> Any:
    return command("train", *words, "--no-save", "--epochs", 1, "--threads", 1)


def refusal(*words: object) -> str:
    with pytest.raises(subprocess.CalledProcessError) as failure:
        command(*words, stderr=subprocess.PIPE, text=True)
    assert failure.value.returncode == 2
    return " ".join(failure.value.stderr.split())


def on_disk_and_in_a_bucket(folder: Path, store: Any) -> list[str]:
    for file in filter(Path.is_file, folder.rglob("*")):
        store.put(f"spark/{file.relative_to(folder.parent)}", file.read_bytes())
    return [str(folder), f"s3://shop/spark/{folder.name}"]


def test_a_stream_is_read_by_its_log(tmp_path: Path, store: Any) -> None:
    stream = tmp_path / "day=1"
    names = [f"shop=a b%3A{number % 2}/part-{number}-{UUID}.csv" for number in range(5)]
    for name in names:
        write(stream / name, ROWS)
    (stream / "_spark_metadata").mkdir()
    assert "_spark_metadata lacks batch 0" in refusal("train", stream, "--no-save")
    batches = {"8": names[1:2], "9.compact": names[:3], "10": names[3:4], ".11.tmp": names[4:]}
    for batch, added in batches.items():
        files = [{"path": f"hdfs://old/day=1/{quote(it)}", "action": "add"} for it in added]
        write(stream / "_spark_metadata" / batch, "\n".join(["v1", *map(json.dumps, files)]))
    assert train(tmp_path)["rows"] == 40
    for place in on_disk_and_in_a_bucket(stream, store):
        assert train(place)["rows"] == 40
        assert train(f"{place}/shop=a b%3A0")["rows"] == 20
        assert train(f"{place}/{names[0]}")["rows"] == 10
        assert "Spark stream" in refusal("train", f"{place}/{names[4]}", "--no-save")
    write(stream / f"shop=old/part-0-{UUID}.csv", ROWS)
    write(stream / "shop=old/_SUCCESS", "")
    for place in on_disk_and_in_a_bucket(stream, store):
        assert "another writer has added shop=old/" in refusal("train", place, "--no-save")


def test_only_finished_and_committed_files_are_read(tmp_path: Path, store: Any) -> None:
    export = tmp_path / "export"
    old, removed, failed, added, retried = (
        write(export / f"part-0-tid-{tid}-{UUID}-{task}-c000.csv", ROWS).name
        for task, tid in enumerate([1, 2, 3, 4, 4])
    )
    write(export / "_started_3", "")
    write(export / "_committed_4", json.dumps({"added": [added], "removed": [removed]}))
    shutil.copy(export / old, export / f"{old}._COPYING_")
    for place in on_disk_and_in_a_bucket(export, store):
        assert train(place)["rows"] == train(f"{place}/{old}", f"{place}/{added}")["rows"] == 20
        for name in removed, failed, retried:
            assert "_committed_" in refusal("train", f"{place}/{name}", "--no-save")


def test_two_backslashes_in_quotes_need_evidence_from_their_own_table(tmp_path: Path) -> None:
    doubtful = write(tmp_path / "spark/part-0.csv", ROWS + '"a\\\\b, c",red cup\n')
    assert "part-0.csv:12: " in refusal("train", doubtful, "--no-save")
    unread = write(tmp_path / "unread.csv", 'label,text,path\na,x y,"\\\\b, c"\nb,x y,d\n')
    assert train(unread)["rows"] == 2
    for other in '"c:\\mugs, cups"', '"a 12"" cup"':
        foreign = write(tmp_path / "pandas.csv", f"{ROWS}cup,{other}\n")
        assert "--format spark-csv" in refusal("train", doubtful, foreign, "--no-save")
        sibling = shutil.copy(foreign, tmp_path / "spark/part-1.csv")
        stated = train(doubtful, sibling, "--format", "multiline-csv")
        assert train(doubtful, sibling)["fingerprint"] == stated["fingerprint"]


def test_a_key_may_be_nested_or_left_out_but_some_row_of_each_table_has_it(tmp_path: Path) -> None:
    plain = [{"label": f"k{n % 3}", "text": f"w{n % 7}"} for n in range(90)]
    colours = [f"c{n % 3}" if n < 60 else None for n in range(90)]
    pairs = list(zip(plain, colours, strict=True))
    flat = write_json(
        tmp_path / "flat.json", [{**row, "attrs.look.colour": it} for row, it in pairs]
    )
    nested = [{**row, "attrs": {"look": {"colour": it}}} for row, it in pairs[:60]]
    write_json(tmp_path / "spark/part-0.json", nested)
    write_json(tmp_path / "spark/part-1.json", [{**row, "attrs": {}} for row in plain[60:70]])
    write_json(tmp_path / "spark/part-2.json", plain[70:])
    model, spark = tmp_path / "model", tmp_path / "spark"
    expected = command("train", flat, *COLOUR, "--epochs", 1, "--out", model)
    assert train(spark, *COLOUR)["fingerprint"] == expected["fingerprint"]
    assert (
        command("predict", model, spark)["predictions"]
        == command("predict", model, flat)["predictions"]
    )
    # The longer file is cut into pieces.
    for copies in 1, 3000:
        lacking = write_json(tmp_path / "lacking.json", plain * copies)
        for words in ["train", *COLOUR, "--no-save"], ["evaluate", model]:
            assert "lacking.json:1: the model reads a column `attrs.look.colour`" in refusal(
                *words, spark, lacking
            )


def test_a_bare_nan_in_json_is_missing(tmp_path: Path) -> None:
    def fingerprint(missing: float | None) -> str:
        rows = [{"label": f'"NaN {n % 2}\\', "price": n if n % 5 else missing} for n in range(50)]
        file = write_json(tmp_path / "rows.jsonl", rows)
        return str(train(file, "--number-column", "price")["fingerprint"])

    assert fingerprint(float("nan")) == fingerprint(None)


def test_a_compression_that_is_not_unpacked_is_named(tmp_path: Path) -> None:
    for rows in range(1, 500, 50):
        text = (ROWS + "".join(f"cup,{row**5}\n" for row in range(rows))).encode()
        for codec, packed in ("xz", lzma.compress(text)), ("deflate", zlib.compress(text)):
            (tmp_path / f"a.csv.{codec}").write_bytes(packed)
            assert f"compressed with {codec}" in refusal(
                "train", tmp_path / f"a.csv.{codec}", "--no-save"
            )


def test_decimals_of_any_width_mean_the_same(tmp_path: Path) -> None:
    def fingerprint(kind: Any) -> str:
        prices = pa.array([Decimal(row % 9 * 250 - 1000) / 200 for row in range(90)], kind)
        pq.write_table(
            pa.table({"label": [1, 2, 3] * 30, "price": prices, "size": prices}), tmp_path / "a"
        )
        return str(
            train(tmp_path / "a", "--number-column", "price", "--category-column", "size")[
                "fingerprint"
            ]
        )

    assert fingerprint(pa.decimal256(76, 38)) == fingerprint(pa.decimal128(38, 9))


def test_a_decimal_label_is_spelt_alike_at_any_width(tmp_path: Path) -> None:
    labels = [Decimal(it) for it in ("1.10", "2.00", "-0.25")] * 10
    for kind in pa.decimal128(9, 2), pa.decimal256(50, 2):
        table = pa.table({"label": pa.array(labels, kind), "text": ["a b", "c d", "e f"] * 10})
        pq.write_table(table, tmp_path / "rows.parquet")
        for rows in table, tmp_path / "rows.parquet":
            assert set(map(str, rotamax.train(rows).labels)) == {"1.10", "2", "-0.25"}


def test_the_values_of_sparse_rows_are_not_read_as_dense_ones(tmp_path: Path) -> None:
    file, columns = tmp_path / "a.parquet", {"label": [1, 2], "values": [[0.5], [0.5, 2.0]]}
    pq.write_table(pa.table(columns | {"places": [[7], [3, 9]]}), file)
    assert "`places`" in refusal("train", file, "--no-save")
    assert train(file, "--indices-column", "places")["features"] == 3
    pq.write_table(pa.table(columns | {"tags": [[7], [3]]}), file)
    assert train(file)["features"] == 2
    columns["values"] = [[0.5, 1.0], [0.5, 2.0]]
    pq.write_table(pa.table(columns | {"term_indices": [[7, 8], [3, 9]]}), file)
    assert "`term_indices`" in refusal("train", file, "--no-save")
    pq.write_table(pa.table(columns | {"token_ids": [[7, 8], [3, 9]]}), file)
    assert train(file)["features"] == 2


def test_a_key_that_changes_within_a_file_gives_the_rows_that_arrow_reads(tmp_path: Path) -> None:
    rows = [{"label": n % 3, "price" if n < 60 else "no_price": n % 7} for n in range(90)]
    file = write_json(tmp_path / "rows.jsonl", rows)
    pq.write_table(pyarrow.json.read_json(file), tmp_path / "rows.parquet")
    found, expected = (
        train(it, "--number-column", "price") for it in (file, tmp_path / "rows.parquet")
    )
    assert found["fingerprint"] == expected["fingerprint"]
