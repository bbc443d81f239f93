"""While `predict --shared` writes to a bucket, its files are corrected in place by a tool that puts
their times back, and the job begins again. One write of the first pass got a gateway's 504, and
reaches the store only after the second pass.

Right (SJ1): the answers are those of one version of the files, as they are without the late write
(the control), or the job fails."""

import io
import os
import threading
from collections import Counter
from pathlib import Path

import pyarrow.parquet as pq

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right
from buckets_bed import Store, error

FILES, ROWS, KEPT = 6, 3000, 300
store = Store()
Path("train.csv").write_text("label,text\n" + "".join(f"c{n % 20},w{n % 20}\n" for n in range(200)))
Cluster(2)
ask("submit", "train.csv", "--epochs", 1, "--wait")


def version(letter):
    """Rows near the places at which a file is sampled are the same in each version."""
    third = ROWS // 3
    letters = (letter if KEPT < row % third < third - KEPT else "k" for row in range(ROWS))
    rows = (f"{it},w{row % 10} and some more words\n" for row, it in enumerate(letters))
    return ("version,text\n" + "".join(rows)).encode()


def score(name, is_late):
    """Returns the call, and how many answers are of each version."""
    files = [SCRATCH / name / f"{number}.csv" for number in range(FILES)]
    files[0].parent.mkdir()
    for file in files:
        file.write_bytes(version("a"))
    lock, late = threading.Lock(), []

    def fault(request):
        with lock:
            while files and request.command == "PUT" and ".note" in request.key:
                was = (file := files.pop()).stat()
                with open(file, "r+b") as opened:
                    opened.write(version("b"))
                os.utime(file, ns=(was.st_atime_ns, was.st_mtime_ns))
            if is_late and not late and request.command == "PUT" and request.key.endswith("/0"):
                late.extend([request.key, request.body])
                return error(504, "GatewayTimeout")
            if late and request.key.startswith(f"{name}/part-00000"):
                store.put(*late)
        return None

    store.fault = fault
    out = "--out", f"s3://shop/{name}"
    call = attempt("predict", 1, SCRATCH / name, "--shared", "--id-column", "version", *out)
    parts = [pq.read_table(io.BytesIO(store.objects[it][0])) for it in store.keys(f"{name}/part-")]
    return call, Counter(it for part in parts for it in part["version"].to_pylist() if it != "k")


def first_to_finish(name, is_late):
    """A job rightly fails if it opens a file before that has its time back."""
    for number in range(5):
        call, versions = score(f"{name}-{number}", is_late)
        if call.status == 0:
            break
    return call, versions


call, versions = first_to_finish("control", False)
if set(versions) != {"b"}:
    no_case(f"the control has status {call.status} and {dict(versions)}: {call.said}")
call, versions = first_to_finish("case", True)
(bug if len(versions) > 1 else right)(f"status {call.status}, answers by version: {dict(versions)}")
