"""A drawn table, with drawn options, gives one model and one set of answers by every road.

To try more tables, set ROTAMAX_SEEDS to their number.
"""

import os
import random
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command
from deltalake import write_deltalake
from test_iceberg import path_of
from test_table_logs import iceberg

import rotamax

ROWS = 600
KINDS: dict[str, Callable[[int], Any]] = {
    "integer": lambda n: 100 + n,
    "whole": lambda n: 100.0 + n,
    "hash": lambda n: float(7**21 * (n + 1)),
    "fraction": lambda n: n / 8 - 1,
    "truth": lambda n: n % 2 == 0,
    "word": lambda n: f"café {n}/b",
    "day": lambda n: date(1969, 12, 25) + timedelta(n),
    "time": lambda n: datetime(2026, 1, 1) + timedelta(hours=12 * n, milliseconds=n % 3 * 250),
    "moment": lambda n: datetime(2026, 1, 1, tzinfo=UTC) + timedelta(hours=9 * n),
    "price": lambda n: Decimal(100 + n * 25) / 100,
}


def draw_table(draw: random.Random) -> pa.Table:
    classes = [draw.randrange(6) for _ in range(ROWS)]
    columns = {
        "id": pa.array(range(ROWS)),
        "label": pa.array(f"k{it}" for it in classes),
        "text": pa.array(f"w{draw.choice([it, it, 9])} x{draw.randrange(30)}" for it in classes),
    }
    for name, value in KINDS.items():
        gaps = draw.choice([0, 0.1])
        cells = (
            value(it + draw.randrange(10)) if draw.random() >= gaps else None for it in classes
        )
        columns[name] = pa.array(list(cells))
    return pa.table(columns)


@contextmanager
def rewritten_meanwhile(rewrite: Callable[[], None]) -> Iterator[None]:
    is_done = threading.Event()

    def work() -> None:
        while not is_done.wait(0.1):
            rewrite()

    writer = threading.Thread(target=work)
    writer.start()
    try:
        yield
    finally:
        is_done.set()
        writer.join()


@pytest.mark.parametrize("seed", range(int(os.environ.get("ROTAMAX_SEEDS", 3))))
def test_every_road_gives_the_same(tmp_path: Path, store: Any, seed: int) -> None:
    draw, top = random.Random(seed), tmp_path / "data"
    table = draw_table(draw)
    frame = table.to_pandas()
    category, group, segment, partition = (draw.choice(list(KINDS)) for _ in range(4))
    number = draw.choice([it for it in KINDS if it not in ("word", category)])
    split = draw.choice([it for it in KINDS if it != "truth"]) + ":3"
    options: dict[str, Any] = {"text_column": "text", "ngrams": 1, "epochs": 2, "threads": 1}
    options |= {"category_column": category, "number_column": number}
    options |= {"group_column": group, "test_split": split}
    flags = [word for key, it in options.items() for word in (f"--{key.replace('_', '-')}", it)]

    def write_delta() -> None:
        write_deltalake(top / "delta", table, partition_by=[partition], mode="overwrite")

    write_delta()
    pq.write_table(table, top / "rows.parquet")
    frame.to_csv(top / "rows.csv", index=False, na_rep=draw.choice(["", "NaN"]))
    (listed := iceberg(top, table)).append(table)
    names = ["rows.parquet", "rows.csv", "delta", path_of(listed).relative_to(top)]
    store.copy_in(top, f"roads-{seed}")
    roads = [[f"{place}/{it}"] for place in (top, f"s3://shop/roads-{seed}") for it in names]
    roads.append([str(it) for it in (top / "delta").glob("[!_]*")])

    model, out = tmp_path / "model", tmp_path / "answers.parquet"
    fingerprint = rotamax.train(frame, out=model, **options).fingerprint

    def results(data: list[str]) -> tuple[Any, ...]:
        judged = command("evaluate", model, *data, "--test-split", split, "--by", segment)
        segments = sorted((it["value"], it["rows"], it["top1"]) for it in judged["segments"])
        command("predict", model, *data, "--id-column", "id", "--out", out)
        trained = command("train", *data, *flags, "--no-save")["fingerprint"]
        answers = {str(it.pop("id")): it for it in pq.read_table(out).to_pylist()}
        return trained, segments, answers

    expected = fingerprint, *results(roads[0])[1:]
    with rewritten_meanwhile(write_delta):
        for data in roads:
            assert results(data) == expected, (data, options, segment, partition)
