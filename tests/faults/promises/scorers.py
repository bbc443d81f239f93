"""Users who also watch their scoring jobs' folders, cancel those jobs, and name forbidden folders.

The record gets a `folder` for each one that was watched, and the checks here read those.
"""

import os
import random
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from pyarrow import parquet

from ..checks import Run
from ..checks.run import job_key
from ..clients import ENDED, FINISH_LIMIT_SECONDS, Client, Job
from ..record import STATE, wait_for
from .checks import faults_during, probes, said
from .load import MixedLoad, Probe, User

_COPIES = 6  # Of a job's files, so that scoring them lasts long enough to be cancelled.


def _names(folder: Path) -> list[str]:
    with suppress(FileNotFoundError):
        return sorted(os.listdir(folder))
    return []


def _parts(names: list[str]) -> list[str]:
    return [name for name in names if name.startswith("part-")]


class Scorers(MixedLoad):
    """The mixed load, with more probes."""

    wanted = (*MixedLoad.wanted, "scoring job done", "scoring job cancelled")

    def __init__(self, admin: Client, seed: int, scratch: Path, borrows_three_copies: bool) -> None:
        super().__init__(admin, seed, scratch, borrows_three_copies)
        self._writers: dict[str, int] = {}  # The job of each folder of answers.
        self._watched: list[dict] = []

    def note_change(self, key: str, value: dict | None) -> None:
        super().note_change(key, value)
        number, kind, _ = job_key(key.removeprefix(STATE))
        if kind == "scoring" and value:
            self._writers[value["request"]["out"]] = number

    def finish(self) -> None:
        """Also lets the scoring jobs end and tidy up, and records what each has left."""
        super().finish()

        def have_ended() -> bool:
            listing = self.client.attempt("jobs")["answer"]
            names = (name for each in self._watched for name in _names(Path(each["out"])))
            is_tidy = not any(name.startswith("_staging") for name in names)
            return is_tidy and listing and all(it["state"] in ENDED for it in listing["jobs"])

        wait_for(have_ended, FINISH_LIMIT_SECONDS, every=1)
        while self._watched:
            each = self._watched.pop()
            names, job = _names(out := Path(each["out"])), self._writers.get(each["out"])
            rows = sum(parquet.read_metadata(out / part).num_rows for part in _parts(names))
            state = job and self.client.attempt("status", job)["answer"]["state"]
            self.client.recorder.add("folder", job=job, state=state, names=names, rows=rows, **each)

    def _probes(self) -> list[Probe]:
        more = [self._score_into_a_full_folder, self._score_outside_the_roots]
        return [*super()._probes(), *[self._watch_a_scoring_job] * 8, *more]

    def _watch_a_scoring_job(self, user: User, rng: random.Random, _: Job) -> bool:
        """A third of the jobs are cancelled at some moment, and a third when a part appears."""
        if not (model := self._borrow(rng, lambda job: job.epoch)):
            return False
        rows, out = self.new_folder("rows"), self.new_folder("answers")
        for copy in range(_COPIES):
            shutil.copytree(user.datasets.data(model.spec) / "train", rows / str(copy))
        args = [model.number, *sorted(rows.iterdir()), "--shared", "--out", out]
        when, delay = rng.choice(["never", "early", "late"]), rng.uniform(0, 0.2)
        with ThreadPoolExecutor() as pool:
            call = pool.submit(user.probe, "watched scoring", "predict", *args, folder=str(out))

            def interfere() -> None:
                while str(out) not in self._writers or not (when == "early" or _parts(_names(out))):
                    if call.done():
                        return
                    time.sleep(0.002)
                time.sleep(delay * (when == "early"))
                job, op = self._writers[str(out)], "status" if when == "never" else "cancel"
                view = user.probe(f"{op} of scoring", op, job, job=job)["answer"] or {}
                self.done["scoring job cancelled"] += view.get("state") == "cancelled"

            interference = pool.submit(interfere)
            while not (out / "_SUCCESS").exists() and not call.done():
                time.sleep(0.002)
            at_success = _parts(_names(out)) if (out / "_SUCCESS").exists() else None
        interference.result()
        self._give_back(model)
        self.done["scoring job done"] += call.result()["exit"] == 0
        asked_rows = _COPIES * model.spec.rows
        self._watched.append({"out": str(out), "asked_rows": asked_rows, "at_success": at_success})
        return True

    def _score_into_a_full_folder(self, user: User, _: random.Random, job: Job) -> bool:
        (out := self.new_folder("full")).mkdir()
        (out / "report.txt").write_text("Somebody's work.\n")
        return self._score_where_forbidden(user, job, out)

    def _score_outside_the_roots(self, user: User, _: random.Random, job: Job) -> bool:
        return self._score_where_forbidden(user, job, self._scratch.parent / "not-a-root")

    def _score_where_forbidden(self, user: User, job: Job, out: Path) -> bool:
        before, rows = _names(out), user.datasets.data(job.spec) / "train"
        args = [job.number, rows, "--shared", "--out", out]
        call = user.probe("forbidden folder", "predict", *args, folder=str(out))
        is_refused = call["exit"] != 0 and _names(out) == before
        user.recorder.add("expect", that=f"the nodes do not write to {out}", ok=is_refused)
        return call["exit"] != 1


def scoring_jobs_leave_all_or_nothing(run: Run) -> Iterator[str]:
    """A done job leaves every answer and `_SUCCESS`, and any other leaves no file.

    `_SUCCESS` comes after the last part, and no job is cancelled once it has appeared.
    """
    for it in run.of("folder"):
        what = f"scoring job {it['job']} was {it['state']}, with {it['rows']} rows in {it['names']}"
        parts, is_done = _parts(it["names"]), it["state"] == "done"
        is_whole = it["names"] == ["_SUCCESS", *parts] and it["rows"] == it["asked_rows"]
        if not (is_whole if is_done else it["names"] == []):
            yield what
        if it["at_success"] is not None and not (is_done and it["at_success"] == parts):
            yield f"{what}, but it had {it['at_success']} beside `_SUCCESS`"


def scoring_commands_tell_the_truth(run: Run) -> Iterator[str]:
    """`predict` and `cancel` say how the job ends, and a part appears only once all are done."""
    by_folder = {each["out"]: each["state"] for each in run.of("folder")}
    by_job = {each["job"]: each["state"] for each in run.of("folder")}
    for probe in probes(run, "watched scoring"):
        state = by_folder.get(probe["folder"])
        may_fail = state == "cancelled" or (probe["exit"] == 1 and faults_during(run, probe))
        if not (state == "done" if probe["exit"] == 0 else may_fail):
            yield f"the job was {state}, but {said(probe)}"
    for probe in (each for each in probes(run, "cancel of scoring") if each["answer"]):
        if (told := probe["answer"]["state"]) != (state := by_job.get(probe["job"])):
            yield f"scoring job {probe['job']} was {state}, but `cancel` showed it as {told}"
    for probe in (each for each in probes(run, "status of scoring") if each["answer"]):
        # A new leader does not know at once which parts are done.
        found, is_running = probe["answer"]["scoring"], probe["answer"]["state"] not in ENDED
        if is_running and found["parts_done"] < found["parts"] and not faults_during(run, probe):
            yield f"a part of scoring job {probe['job']} was visible at {found}"


CHECKS = (scoring_jobs_leave_all_or_nothing, scoring_commands_tell_the_truth)
