"""`plan --like` of a job whose only feature is a vector must agree with admission (AD7)."""

import numpy as np
import pandas as pd

from admission_bed import patient_cluster
from bed import ask, attempt, bug, right

vectors = np.random.default_rng(1).normal(size=(2000, 64)).astype("f4")
labels = [f"c{row % 20}" for row in range(len(vectors))]
pd.DataFrame({"label": labels, "v": list(vectors)}).to_parquet("rows.parquet")
patient_cluster(2)
job = ask("submit", "rows.parquet", "--vector-column", "v", "--epochs", 2, "--wait")["job"]
call = attempt("plan", "--like", job, "--epochs", 2, "--nodes", 2, "--memory", "256MiB")
if call.status != 0:
    bug(f"`plan` refuses the job that has just run on such nodes, with {call.status}: {call.said}")
right("`plan` says that the job fits")
