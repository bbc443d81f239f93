"""`predict --shared` is given nine Parquet files that pandas wrote. The last has texts of 1,500
words, and the nodes have 64 MiB. With the bug, the job is admitted, scores the other files, and
then fails for memory and removes its answers.

Right: an admitted job answers every row, as it does if that file has small row groups, or else the
job is refused without being admitted."""

import numpy as np
import pandas as pd

from admission_bed import REFUSED, made_up_words, patient_cluster
from bed import SCRATCH, ask, attempt, bug, no_case, right

random, vocabulary = np.random.default_rng(1), np.array(made_up_words(5000, 6))


def table(rows, words):
    labels = random.integers(0, 20, rows)
    texts = [
        " ".join(vocabulary[(random.integers(0, 1000, words) + 200 * label) % 5000])
        for label in labels
    ]
    return pd.DataFrame({"label": labels, "text": texts})


def predict(out):
    return attempt("predict", 1, SCRATCH / "rows", "--shared", "--out", SCRATCH / out, timeout=80)


table(2000, 20).to_csv("train.csv", index=False)
(SCRATCH / "rows").mkdir()
for number in range(8):
    table(3000, 100).to_parquet(f"rows/part-{number}.parquet")
long_texts = table(2000, 1500)
cluster = patient_cluster(3, memory="64MiB")
ask("submit", "train.csv", "--wait")

long_texts.to_parquet("rows/part-8.parquet", row_group_size=125)
if (call := predict("control")).status != 0:
    no_case(f"the control, with small row groups, ended with {call.status}: {call.said}")
long_texts.to_parquet("rows/part-8.parquet")
call = predict("answers")
if call.status == 0 and pd.read_parquet("answers").equals(pd.read_parquet("control")):
    right("every row was answered")
if call.status == REFUSED and not cluster.job(3).get("admitted"):
    right("the job was refused without being admitted")
if call.status is None:
    no_case("the job had not ended in time")
bug(f"the job was admitted, and then ended with {call.status}: {call.said}")
