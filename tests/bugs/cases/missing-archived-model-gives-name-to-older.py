"""Two jobs called `weekly` have expired. The newer one's folder is then missing from the archive,
as after a partial copy or restore, although its note in .history is there.

Right: "A name never falls back to another model", so `predict weekly` fails."""

import shutil

from bed import SCRATCH, Cluster, attempt, bug, no_case, right, run, synth, until
from operator_bed import answers, archived_job

Cluster(2, "--archive", SCRATCH / "archive")
jobs, weeks = [], {}
for week in 1, 2:
    jobs.append(archived_job(synth(f"week-{week}", seed=week), "--name", "weekly"))
    weeks[answers("weekly", "week-1/test.svm")] = week
run("policy", "--expire-after", "1s")
if not until(lambda: all(attempt("status", it["job"]).status for it in jobs), 60):
    no_case("the jobs did not expire")
if weeks.get(answers("weekly", "week-1/test.svm")) != 2:
    no_case("control: with the whole archive, the name did not mean week 2")
shutil.move(jobs[1]["archive_address"], "elsewhere")
if weeks.get(answers("weekly", "week-1/test.svm")) == 1:
    bug("`predict weekly` answered from week 1's model, with status 0")
right("the name did not fall back")
