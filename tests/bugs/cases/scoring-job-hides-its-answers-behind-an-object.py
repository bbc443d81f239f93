"""Last week one machine wrote `--out gs://shop/answers.parquet`. This week the same `--out` is
given with `--shared`. The job ends with 0 and puts its parts under `answers.parquet/`, beside the
old object, which is what readers of the address still get. On a disk the job is refused. Right: the
job is refused, or the address gives the new answers."""

from pathlib import Path

from bed import Cluster, attempt, bug, isolate, no_case, right, run, synth
from google_bed import Google

isolate()
store, data = Google(), synth(rows=2000)
store.put_folder(data, "week-2")
store.put("week-1.svm", Path("data/test.svm").read_bytes())
run("train", data, "--out", "model", "--threads", 1)
Cluster(2)
problems = []


def rows_at(address):
    run(
        "train",
        address,
        "--label-column",
        "label",
        "--number-column",
        "probability",
        "--epochs",
        1,
        "--threads",
        1,
        "--out",
        "reader",
    )
    return attempt("predict", "reader", address, "--threads", 1).out.count("\n")


run("predict", "./model", "gs://shop/week-2", "--shared", "--out", "gs://shop/control.parquet")
if rows_at("gs://shop/control.parquet") != 2000:
    no_case("control: a new address does not give the job's answers")
for out in (
    str(Path("answers.parquet").absolute()),
    "gs://shop/answers.parquet",
    "s3://shop/other.parquet",
):
    run("predict", "./model", "gs://shop/week-1.svm", "--out", out)
    if (
        attempt("predict", "./model", "gs://shop/week-2", "--shared", "--out", out).status == 0
        and (rows := rows_at(out)) != 2000
    ):
        problems.append(
            f"the job ends with 0, and {out} gives last week's {rows} answers, not this week's 2000"
        )
bug("; ".join(problems)) if problems else right("no job hid its answers")
