"""Scoring jobs, whose answers and figures must be those of one machine whatever fails."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from conftest import COMMAND, command, eventually, files
from object_store import ObjectStore

from rotamax import Client, Model
from rotamax.errors import BadInputError

COLUMNS = ["--label-column", "category", "--text-column", "title", "--category-column", "brand"]
COLUMNS += ["--number-column", "price", "--ngrams", "2"]
ANSWERS = ["--id-column", "sku", "--id-column", "brand", "--top", "2", "--given-label"]


class Shop:
    """A cluster with two models of some listings, which are jobs 1 and 2, and their exports."""

    def __init__(self, folder: Path, variables: dict[str, str]) -> None:
        self.folder, self.data, self.out = folder, folder / "data", folder / "out"
        self.environment = os.environ | variables | {"ROTAMAX_CLUSTER": str(folder / "cluster")}
        self.out.mkdir()
        command("synth", "--listings", "--rows", 30_000, "--classes", 700, "--out", self.data)
        self.rows = self.data / "train"

    def run(self, *words: object) -> Any:
        return command(*words, env=self.environment)

    def start(self, *words: object) -> "subprocess.Popen[str]":
        pipes: Any = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen([COMMAND, *map(str, words)], env=self.environment, **pipes)

    def refusal(self, *words: object) -> str:
        process = self.start(*words)
        error = process.communicate()[1]
        assert process.returncode == 2, error
        return error

    def up(self) -> None:
        roots = ["--data-root", self.data, "--data-root", self.out, "--output-root", self.out]
        size = "--nodes", 3, "--memory", "192MiB", "--output-root", "s3://shop/answers"
        self.run("cluster", "up", "--dir", self.folder / "cluster", *size, *roots)

    def expected(self, rows: Path, *options: object) -> pa.Table:
        command("predict", self.folder / "1", rows, *options, "--out", self.folder / "all.parquet")
        return pq.read_table(self.folder / "all.parquet")

    def long_job(self, out: Path | str) -> tuple["subprocess.Popen[str]", int]:
        """Starts a job of many parts, and returns once a few of them are done."""
        process = self.start("predict", 1, self.data / "long", "--shared", *ANSWERS, "--out", out)

        def is_under_way() -> int:
            job = self.run("jobs")["jobs"][-1]
            scoring = job["scoring"] or {}
            return job["job"] if scoring.get("out") == str(out) and scoring["parts_done"] else 0

        return process, eventually(is_under_way)

    def pids(self) -> list[int]:
        """The nodes' processes, the leader's first."""
        status = self.run("cluster", "status")
        nodes = sorted(status["nodes"], key=lambda node: node["name"] != status["leader"])
        return [node["pid"] for node in nodes]


@pytest.fixture(scope="module")
def shop(tmp_path_factory: pytest.TempPathFactory, store_server: ObjectStore) -> Iterator[Shop]:
    shop = Shop(tmp_path_factory.mktemp("shop"), store_server.variables)
    try:
        shop.up()
        for job in [1, 2]:
            shop.run("submit", shop.rows, *COLUMNS, "--epochs", job, "--wait")
            shop.run("export", job, "--out", shop.folder / str(job))
        (shop.data / "long").mkdir()
        for copy in range(24):
            os.link(next(shop.rows.iterdir()), shop.data / f"long/{copy:02}.csv")
        yield shop
    finally:
        shop.run("cluster", "down")


def answers_in(folder: Path) -> pa.Table:
    parts = sorted(folder.glob("part-*.parquet"))
    assert {path.name for path in folder.iterdir()} == {"_SUCCESS", *(it.name for it in parts)}
    success = json.loads((folder / "_SUCCESS").read_text())
    for part in parts:
        fingerprint = pq.read_metadata(part).metadata[b"rotamax.fingerprint"]
        assert fingerprint.decode() == success["fingerprint"]
    return pa.concat_tables(pq.read_table(part) for part in parts)


@contextmanager
def paused(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_the_nodes_write_what_one_machine_writes(shop: Shop) -> None:
    # A few rows are scored as the model passes by, and many with the model held in memory.
    lines = (shop.data / "test.csv").read_text().splitlines(keepends=True)
    (few := shop.data / "few.csv").write_text("".join([*lines[:30], "x,y\n", *lines[30:40]]))
    options = [*ANSWERS, "--min-probability", 0.8, "--label-separator", " > ", "--max-bad-rows", 1]
    for rows in [few, shop.rows]:
        out = shop.out / "new" / rows.stem
        found = shop.run("predict", 1, rows, "--shared", *options, "--out", out)
        assert answers_in(out) == shop.expected(rows, *options)
        here = command("predict", shop.folder / "1", rows, *options, "--out", shop.out / "a.csv")
        assert found == here | {"job": found["job"]}
    assert here["rows_with_ancestor"] > 0
    right = [row for row in answers_in(out).to_pylist() if row["label"] == row["given_label"]]
    assert right and all(row["given_probability"] == row["probability"] for row in right)


def test_integer_ids_have_one_type_in_every_part(shop: Shop) -> None:
    table = pyarrow.csv.read_csv(shop.data / "test.csv").slice(0, 2)
    (rows := shop.data / "typed").mkdir()
    for name, ids in enumerate([[None, None], [1, 2], [2**63, 3]]):
        numbered = table.append_column("id", pa.array(ids, pa.uint64()))
        pq.write_table(numbered, rows / f"{name}.parquet")
    pq.write_table(numbered.slice(0, 0), rows / "empty.parquet")
    Client(shop.folder / "cluster").predict(1, rows, shop.out / "typed", id_columns="id")
    assert answers_in(shop.out / "typed")["id"].to_pylist() == [None, None, 1, 2, 2**63, 3]


def test_local_answers_need_local_parts_and_a_folder_on_a_disk(shop: Shop) -> None:
    client = Client(shop.folder / "cluster")
    for out, parts in [(shop.out / "own", None), ("s3://shop/answers/own", 1)]:
        with pytest.raises(BadInputError, match="--local-answers needs"):
            client.predict(1, shop.rows, str(out), local_parts=parts, local_answers=True)
    assert not (shop.out / "own").exists()


def test_the_nodes_measure_what_one_machine_measures(shop: Shop) -> None:
    old, new = (Model.load(shop.folder / job) for job in "12")
    renamed = {old.labels[0]: "Both > Merged", old.labels[1]: "Both > Merged"}
    client, options = Client(shop.folder / "cluster"), ["--per-class", "--label-separator", " > "]
    expected = command("evaluate", shop.folder / "1", shop.rows, *options)
    assert shop.run("evaluate", 1, shop.rows, "--shared", *options) == expected
    found = client.evaluate(2, shop.rows, label_map=renamed)
    assert found == new.evaluate(shop.rows, label_map=renamed)
    expected = command("compare", shop.folder / "1", shop.folder / "2", shop.rows)["test"]
    assert shop.run("compare", 1, 2, shop.rows, "--shared")["test"] == expected
    assert client.compare(1, 2, shop.rows)["test"] == expected


def test_answers_go_to_a_bucket(shop: Shop, store: ObjectStore, tmp_path: Path) -> None:
    predict = ["predict", 1, shop.rows, "--shared", *ANSWERS, "--out"]
    shop.run(*predict, "s3://shop/answers/week")
    store.copy_out("answers/week", tmp_path)
    assert answers_in(tmp_path) == shop.expected(shop.rows, *ANSWERS)
    assert "not empty" in shop.refusal(*predict, "s3://shop/answers/week")
    assert "--output-root" in shop.refusal(*predict, "s3://shop/elsewhere")


def test_nodes_write_only_to_new_folders_under_their_output_roots(shop: Shop) -> None:
    (inputs := shop.out / "inputs").mkdir()
    os.link(shop.data / "test.csv", inputs / "rows.csv")
    (shop.out / "link").symlink_to(shop.data)
    before = files(shop.data), files(inputs)
    for rows, out, words in [
        (shop.rows, shop.data / "answers", "--output-root"),
        (shop.rows, shop.out / "link/answers", "--output-root"),
        (shop.rows, inputs, "not empty"),
        (inputs, inputs / "answers", "is inside"),
    ]:
        assert words in shop.refusal("predict", 1, rows, "--shared", "--out", out)
    assert (files(shop.data), files(inputs)) == before and not (shop.data / "answers").exists()


def test_bad_rows_count_over_all_parts_and_a_failed_job_leaves_nothing(shop: Shop) -> None:
    (rows := shop.data / "bad").mkdir()
    for name in "ab":
        (rows / f"{name}.csv").write_text((shop.data / "test.csv").read_text() + "x,y\n")
    predict = ["predict", 1, rows, "--shared", "--out", shop.out / "bad", "--max-bad-rows"]
    lines = len((rows / "b.csv").read_text().splitlines())
    assert f"b.csv:{lines}" in shop.refusal(*predict, 1)
    eventually(lambda: not any((shop.out / "bad").iterdir()))
    assert shop.run(*predict, 2)["bad_rows"] == 2


def test_a_node_that_wakes_after_its_job_was_cancelled_spoils_no_later_job(shop: Shop) -> None:
    out, follower = shop.out / "again", shop.pids()[-1]
    process, job = shop.long_job(out)
    with paused(follower):
        assert shop.run("cancel", job)["state"] == "cancelled"
        assert "cancelled" in process.communicate()[1]
        eventually(lambda: not any(out.iterdir()))
        shop.run("predict", 1, shop.rows, "--shared", "--out", out)
    eventually(lambda: {it["state"] for it in shop.run("cluster", "status")["nodes"]} == {"up"})
    shop.run("evaluate", 1, shop.rows, "--shared")
    assert answers_in(out) == shop.expected(shop.rows)


def test_a_node_that_wakes_after_its_job_has_ended_leaves_nothing_in_a_bucket(
    shop: Shop, store: ObjectStore
) -> None:
    follower = shop.pids()[-1]
    process, _ = shop.long_job("s3://shop/answers/late")
    with paused(follower):
        assert process.communicate() and process.returncode == 0
        finished = store.keys("answers/late/")
    eventually(lambda: {it["state"] for it in shop.run("cluster", "status")["nodes"]} == {"up"})
    shop.run("evaluate", 1, shop.data / "long", "--shared")
    assert store.keys("answers/late/") == finished
    assert not any("_staging" in key for key in finished)


def test_many_held_out_rows_are_scored_in_parts(shop: Shop) -> None:
    rows = shop.data / "long"
    job = shop.run("submit", shop.rows, *COLUMNS, "--epochs", 1, "--validation", rows, "--wait")
    assert job["validation"]["done"].items() <= command("evaluate", shop.folder / "1", rows).items()


def test_each_row_is_answered_once_though_the_leader_is_killed(shop: Shop) -> None:
    out, leader = shop.out / "killed", shop.pids()[0]
    process, _ = shop.long_job(out)
    os.link(shop.data / "test.csv", added := shop.data / "long/00-added.csv")
    os.kill(leader, signal.SIGKILL)
    assert not list(out.glob("part-*")) and not (out / "_SUCCESS").exists()
    shop.up()
    error = process.communicate()[1]
    assert process.returncode == 0, error
    added.unlink()
    assert answers_in(out) == shop.expected(shop.data / "long", *ANSWERS)
