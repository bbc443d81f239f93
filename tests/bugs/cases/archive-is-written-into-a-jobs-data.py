"""`policy --archive` names a folder inside the data that a `--shared` job reads. It is accepted,
and the models' files then break the data for every reader. A scoring job's `--out` there is
refused. Right: so is the archive, or the data still trains."""

import time
from functools import partial

from bed import Cluster, ask, attempt, bug, isolate, no_case, right, synth, until
from google_bed import Google

isolate()
store, data = Google(), synth()
store.put_folder(data, "week")
cluster, problems = Cluster(2), []


def is_archived_in(folder: str, job: int) -> bool:
    return (cluster.job(job)["archive_address"] or "").startswith(folder)


for folder in str(data), "gs://shop/week":
    job = ask("submit", folder, "--shared", "--wait")
    if (
        attempt(
            "predict", job["job"], "data/test.svm", "--shared", "--out", f"{folder}/answers"
        ).status
        != 2
    ):
        no_case("control: answers were allowed inside the data")
    if attempt("policy", "--archive", f"{folder}/archive").status == 0:
        until(partial(is_archived_in, folder, job["job"]), 60)
        time.sleep(1)
        if (again := attempt("train", folder, "--no-save", "--threads", 1)).status:
            problems.append(
                f"the archive in {folder} is accepted, and train then ends with {again.status}"
                f": {again.said[-140:]}"
            )
bug("; ".join(problems)) if problems else right("the data was left alone")
