"""Rows from a parent's encoder can be added to it. Those from another cannot, and start cold."""

import json
import random
from collections.abc import Callable
from pathlib import Path

from known_issues.clusters import LocalCluster, attempt, run
from known_issues.conftest import local_cluster  # noqa: F401

from .release import releases_from, unpack

COLUMNS = ["--vector-column", "photo", "--vector-column", "sound"]


def write(path: str, rows: int, encoder: int) -> None:
    """Encoder 0 has made the parent's 800 rows: see `write_vectors` in make_fixtures.py."""
    draw, lines = random.Random(rows), []
    for _ in range(rows):
        kind = int(40 * draw.random() ** 1.5)
        centre = random.Random(kind + 100 * encoder)
        values = [centre.gauss(0, 0.5) + draw.gauss(0, 1) for _ in range(40)]
        row = {"label": f"kind-{kind}", "photo": values[:24], "sound": values[24:]}
        lines.append(json.dumps(row | {"title": f"word{kind + len(lines) % 5}"}))
    Path(path).write_text("\n".join(lines))


@releases_from("0.5.0")
def test_only_another_encoder_loses_the_parent(
    local_cluster: Callable[..., LocalCluster],  # noqa: F811
) -> None:
    unpack("archive.tar.xz")
    [manifest] = Path("archive/vectors").glob("*/manifest.json")
    cluster = local_cluster(nodes=2)
    for encoder in 0, 1:
        write("rows.jsonl", 400, encoder)
        write("test.jsonl", 500, encoder)
        job = ["rows.jsonl", *COLUMNS, "--warm-start", manifest.parent]
        fingerprint = run("train", *job, "--out", "warm")["fingerprint"]
        assert cluster.run("submit", *job, "--wait")["fingerprint"] == fingerprint
        run("train", "rows.jsonl", *COLUMNS, "--out", "cold")
        warm, cold = (run("evaluate", it, "test.jsonl")["log_loss"] for it in ("warm", "cold"))
        # Release 0.5.0 kept no record of the rows, so only added ones keep its model.
        has_record = json.loads(manifest.read_text())["config"]["recipe"] > 7
        assert (warm == cold) == (encoder == 1 or not has_record)
        added = attempt("train", "rows.jsonl", *job[-2:], "--new-rows", "add", "--out", "added")
        if encoder == 1:
            assert added.status == 2 and "another encoder" in added.error
        else:
            assert run("evaluate", "added", "test.jsonl")["log_loss"] < cold
