"""While `predict --shared` runs, rows of its file are corrected in place by a tool that puts the
file's time back. Some of them have been scored by then, and some have not.

Right (SJ1): the answers are those of one version of the file, or the job fails."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, until

ROWS, CLASSES, KEPT = 400_000, 2000, 1000
data, root = SCRATCH / "data", SCRATCH / "answers"
data.mkdir(), root.mkdir()
Path("train.csv").write_text(
    "label,text\n" + "".join(f"c{row % CLASSES},w{row % CLASSES}\n" for row in range(4 * CLASSES))
)
cluster = Cluster(2, "--data-root", data, "--output-root", root)
ask("submit", "train.csv", "--epochs", 1, "--wait")


def version(letter):
    """Rows near the places at which a file is sampled are the same in each version."""
    third = ROWS // 3
    letters = (letter if KEPT < row % third < third - KEPT else "k" for row in range(ROWS))
    rows = (f"{it},w{row % CLASSES:04} and some more words\n" for row, it in enumerate(letters))
    return ("version,text\n" + "".join(rows)).encode()


def score(name):
    """Returns the call, and whether the file was overwritten in the middle of the job."""
    file, new = data / f"{name}.csv", version("b")
    file.write_bytes(version("a"))
    was = file.stat()
    words = ["predict", 1, file, "--shared", "--id-column", "version", "--out", root / name]
    with ThreadPoolExecutor() as pool:
        scoring = pool.submit(attempt, *words)
        until(lambda: scoring.done() or any(root.glob(f"{name}/_staging*/*.note*")), 200, 0.002)
        cluster.pause(*cluster.nodes)
        is_under_way = not any(root.glob(f"{name}/part-*"))
        with open(file, "r+b") as opened:
            opened.write(new)
        os.utime(file, ns=(was.st_atime_ns, was.st_mtime_ns))
        cluster.resume(*cluster.nodes)
    return scoring.result(), is_under_way


for name in "first", "second", "third":
    call, was_under_way = score(name)
    if call.status != 0:
        (right if "changed" in call.said else bug)(f"status {call.status}: {call.said}")
    versions = set(pq.read_table(root / name)["version"].to_pylist()) - {"k"}
    if len(versions) != 1:
        bug("status 0, and the answers are of two versions of the file")
    if was_under_way:
        right(f"the answers are all of version {versions.pop()}")
no_case("no job was caught under way")
