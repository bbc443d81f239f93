"""`predict --shared` on a Parquet file of long texts ends with status 3, and names a --memory that
would fit. The nodes are restarted with it. With the bug, the job then fails again, time after time,
and each time names a figure that is a little different.

Right: it succeeds, at once or after the first or second advice has been followed."""

import tempfile

import numpy as np
import pandas as pd

from admission_bed import MIB, REFUSED, made_up_words, mib, size_in
from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right
from stress_bed import restart_nodes

random, vocabulary = np.random.default_rng(1), np.array(made_up_words(5000, 6))


def table(rows, words):
    labels = random.integers(0, 20, rows)
    texts = [
        " ".join(vocabulary[(random.integers(0, 1000, words) + 200 * label) % 5000])
        for label in labels
    ]
    return pd.DataFrame({"label": labels, "text": texts})


def predict():
    return attempt(
        "predict",
        1,
        SCRATCH / "rows.parquet",
        "--shared",
        "--out",
        tempfile.mkdtemp(dir=SCRATCH),
        timeout=80,
    )


table(2000, 20).to_csv("train.csv", index=False)
table(2000, 1500).to_parquet("rows.parquet")
cluster = Cluster(3, "--set", "failure-timeout=6s", memory="64MiB")
ask("submit", "train.csv", "--wait")
given = [64 * MIB]
while (call := predict()).status == REFUSED and len(given) < 4:
    advice = size_in("--memory {}", call.err[call.err.find("error:") :]) or bug(
        f"the refusal names no memory: {call.said}"
    )
    given.append(max(advice + MIB // 8, given[-1]))
    restart_nodes(cluster, "--memory", f"{given[-1]}B")
if call.status == 0 and len(given) <= 3:
    right(f"it succeeded with {mib(given[-1])}")
restart_nodes(cluster, "--memory", "512MiB")
if call.status not in (0, REFUSED) or predict().status != 0:
    no_case(f"it ended with {call.status}, or the control with 512 MiB failed: {call.said}")
bug(
    f"it was refused with {', '.join(map(mib, given[:3]))}, each of which the refusal before had"
    f" advised. With {mib(given[3])} it ended with {call.status}: {call.said}"
)
