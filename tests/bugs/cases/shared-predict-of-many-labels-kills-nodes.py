"""`predict JOB --shared --top 100` scores one compressed file of 600,000 short rows, on three nodes
of 96 MiB. The memory of a part's Parquet writer grows with its rows, and is not counted. With the
bug, the node that has the part aborts, three times, and the job fails.

Right: no node dies, and every row is answered, as it is with --top 5."""

import gzip

import pyarrow.dataset

from admission_bed import out_of_memory, patient_cluster
from bed import SCRATCH, ask, attempt, bug, no_case, right, run

ROWS = 600000
run("synth", "--rows", 6000, "--features", 200, "--classes", 120, "--nnz", 5, "--out", "data")
(SCRATCH / "rows.svm.gz").write_bytes(
    gzip.compress((SCRATCH / "data/train/part-00000.svm").read_bytes() * (ROWS // 6000), 1)
)
cluster = patient_cluster(3, memory="96MiB")
ask("submit", "data/train", "--epochs", 2, "--wait")


def predict(top):
    call = attempt(
        "predict",
        1,
        SCRATCH / "rows.svm.gz",
        "--shared",
        "--top",
        top,
        "--out",
        SCRATCH / f"top-{top}",
        timeout=160,
    )
    return call, call.status == 0 and pyarrow.dataset.dataset(f"top-{top}").count_rows() == ROWS


call, is_whole = predict(5)
if not is_whole or out_of_memory(cluster):
    no_case(f"the control, with --top 5, ended with {call.status}: {call.said}")
call, is_whole = predict(100)
if crashes := out_of_memory(cluster):
    bug(
        f"{len(crashes)} of 3 nodes aborted ({crashes[0]}), and `predict` ended with {call.status}:"
        f" {call.said}"
    )
if call.status is None:
    no_case("the job had not ended in time")
if not is_whole:
    bug(f"the rows were not all answered. `predict` ended with {call.status}: {call.said}")
right("every row was answered, and no node ran out of memory")
