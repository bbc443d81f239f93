"""The archive's volume is replaced by an empty one. A done job passes its age, and rightly stays,
because the archive lacks its model. `status` tells the admin to run `policy --archive none` and
then to name the archive again. Between those two commands the job expires, and its model is lost.

Right: an admin who does what `status` says ends with the model in the new archive."""

import os
import time

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, synth, until

TYPING = float(os.environ.get("TYPING", 2))
rows = synth()


def survives(case, expiry):
    archive = SCRATCH / f"{case}-archive"
    cluster = Cluster(3, "--archive", archive, folder=case)
    archive.rename(f"{archive}-former")
    archive.mkdir()
    job = ask("submit", rows, "--epochs", 2, "--name", "weekly")["job"]

    def advice():
        return " ".join(attempt("status", job).out.split())

    until(lambda: ".rotamax-archive" in advice(), 40) or no_case("status gave no advice")
    said, expected = advice(), run("predict", "weekly", "data/test.svm")
    run("policy", "--expire-after", expiry)
    time.sleep(10)
    cluster.job(job) or no_case("the job expired before the admin did anything")
    if "--archive none" in said:
        attempt("policy", "--archive", "none")
        time.sleep(TYPING)
    elif "create that file" in said:
        (archive / ".rotamax-archive").touch()
        time.sleep(TYPING)
    run("policy", "--archive", archive)
    is_archived = until(lambda: list(archive.glob("weekly/*/checksums.b3")), 15)
    if not is_archived and cluster.job(job):
        no_case(f"this script cannot follow the advice: {said}")
    answer = attempt("predict", "weekly", "data/test.svm")
    cluster.down()
    return is_archived and answer.out == expected, answer.said


if not (control := survives("control", "30d"))[0]:
    no_case(f"control: a job that was not yet due did not reach the archive: {control[1]}")
is_kept, said = survives("case", "5s")
if not is_kept:
    bug(f"the job expired between the two advised commands, and its model is nowhere: {said}")
right("the model reached the new archive")
