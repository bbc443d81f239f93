"""Users who retrain a few named models again and again, and leave the old ones to the archive."""

import random
import time
from dataclasses import replace

from ..checks.run import job_key
from ..clients import Job
from ..datasets import FORM_NAMES, PLAIN, TABLE, TEXT, Spec
from ..record import STATE
from .load import ODD, SMALL, MixedLoad, Probe, User

_FORMS = (PLAIN, TABLE, TEXT)  # Each has one name, which all the users share.
_MARKS_KEPT = 2  # By each user, so that some jobs outlive newer ones of their name.


class Retrains(MixedLoad):
    """Each user trains a model, marks it with `keep`, warm-starts from it, and deletes some jobs.

    The data is read from files, so all that an archived job has on the nodes is a cache.
    """

    wanted = ("deleted", "dropped")

    def note_change(self, key: str, value: dict | None) -> None:
        super().note_change(key, value)
        _, kind, _ = job_key(key.removeprefix(STATE))
        if kind == "progress" and value and value.get("dropped"):
            self.done["dropped"] += 1
        elif kind == "events" and value and value["action"] == "expire":
            self.done["expired"] += 1
            for job in (job for job in self.jobs if job.number == value["job"]):
                job.deleted = True

    def _work(self, user: User) -> None:
        rng, marked = random.Random(f"{self._seed} {user.name}"), []
        while not self._no_more_jobs.wait(rng.uniform(0.5, 6)):
            spec = replace(SMALL, form=rng.choice(_FORMS), seed=rng.randrange(100), warm=1)
            parent = self._submit_files(user, spec.parent, [])
            self.keep(user, parent)
            self.follow(parent)
            if parent.deleted:  # It expired before the mark got through.
                continue
            child = self._submit_files(user, spec, ["--warm-start", parent.number])
            if rng.random() < 0.25:
                marked.append(parent)
            else:
                self.keep(user, parent, "--undo")
            if len(marked) > _MARKS_KEPT:
                self.keep(user, marked.pop(0), "--undo")
            self.follow(child)
            # Nobody has run `wait` yet, so the archive may lack both models.
            for job in (child, parent):
                if rng.random() < 0.25:
                    self._delete_unless_borrowed(user, job)
            if not child.deleted:
                self.archive.wait_for(user, child)

    def _submit_files(self, user: User, spec: Spec, options: list) -> Job:
        source = [user.datasets.data(spec) / "train", "--shared", *spec.reading_options()]
        job = self._submit(user, source, spec, FORM_NAMES[spec.form], options)
        self._owners[job.number] = user
        return job

    def keep(self, user: User, job: Job, *undo: str) -> None:
        """Repeats `keep` until it succeeds. No job is marked again after its `--undo`."""
        while not job.deleted:
            if user.probe("mark", "keep", job.number, *undo, job=job.number)["answer"]:
                return
            time.sleep(1)

    def _probes(self) -> list[Probe]:
        return [*[self._predict_by_name] * 3, self._start_from_a_name, self._audit_in_the_archive]

    def _predict_by_name(self, user: User, rng: random.Random, _: Job) -> bool:
        spec = replace(SMALL, form=rng.choice(_FORMS))
        name, rows = FORM_NAMES[spec.form], user.datasets.query(spec, 0)
        return bool(user.probe("model by name", "predict", name, rows, name=name)["answer"])

    def _start_from_a_name(self, user: User, rng: random.Random, _: Job) -> bool:
        """The job is odd, because its parent is not known beforehand."""
        spec = replace(SMALL, form=rng.choice(_FORMS))
        name, data = FORM_NAMES[spec.form], user.datasets.data(spec) / "train"
        args = [data, "--shared", "--warm-start", name, "--name", ODD]
        if view := user.probe("model by name", "submit", *args, name=name)["answer"]:
            user.attempt("delete", view["job"], "--force")
        return bool(view)

    def _audit_in_the_archive(self, user: User, rng: random.Random, _: Job) -> bool:
        """Audits a warm start by its address. Its job and its parent's may both have gone."""
        if not (jobs := [job for job in self.jobs if job.spec.warm and self.archive.address(job)]):
            return False
        job = rng.choice(jobs)
        args = [self.archive.address(job), user.datasets.data(job.spec) / "train", "--threads", 1]
        return user.probe("archived audit", "audit", *args)["exit"] == 0


class ExpiringRetrains(Retrains):
    """The same, but a job expires soon after it has ended, unless it is marked."""

    wanted = ("deleted", "expired")

    def begin(self, large_jobs: tuple[Spec, ...]) -> None:
        self._expire_after("10s")
        super().begin(large_jobs)

    def finish(self) -> None:
        self._expire_after("never")  # So that the last jobs can be read out.
        super().finish()

    def _expire_after(self, age: str) -> None:
        call = self.client.attempt("policy", "--expire-after", age)
        assert call["exit"] == 0, call["error"]
