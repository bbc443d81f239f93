"""Users whose listings are in Delta and Iceberg tables, and who share a store of models.

They also limit their answers, and read the nodes' metrics. The record gets a `scrape` for each
reading, a `limited` for each pair of answers, and a `stored` for each of the store's models.
"""

import http.client
import random
import re
import socket
import ssl
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from .. import lakes
from ..clients import Client, Job
from ..datasets import LAKES, QUERY_ROWS, summarise_folder
from .load import ODD, SMALL, MixedLoad, Probe, User
from .shop_checks import METRICS_AGE_SECONDS

_WEB_PORT = 7471
NODE_OPTIONS = ("--web", f"0.0.0.0:{_WEB_PORT}")  # Each node has a network namespace of its own.
_FORTY_ROWS = QUERY_ROWS.index(40)


def _is_finished(job: Job) -> bool:
    return job.state == "done" and job.spec.classes == SMALL.classes


class Shops(MixedLoad):
    """The mixed load, with other data and more probes."""

    specs = [replace(SMALL, form=form, part_rows=rows) for form in LAKES for rows in (0, 60)]
    wanted = (*MixedLoad.wanted, "promoted", "rejected", "rolled_back")

    @property
    def _store(self) -> Path:
        return self._scratch / "store"

    def finish(self) -> None:
        """The first call also reads the metrics when no fault is near, and records the store."""
        if self.done["history"]:
            return super().finish()
        time.sleep(METRICS_AGE_SECONDS + 1)
        for seed in range(6):
            self._scrape(self.users[0], random.Random(seed))
        super().finish()
        history = self.users[0].probe("store's history", "history", self._store)["answer"]
        self.done["history"] += 1
        for entry in history["entries"] if history else []:
            found = summarise_folder(self._store / "models" / entry["model"]["id"])
            self.client.recorder.add("stored", entry=entry["number"], **found)

    def _probes(self) -> list[Probe]:
        store = [*[self._promote] * 3, self._roll_back, self._ask_the_store]
        more = [self._limit_answers, self._take_the_terms, *[self._scrape] * 3]
        return [*super()._probes(), *store, *more]

    def _promote(self, user: User, rng: random.Random, _: Job) -> bool:
        """Some of the models are judged by the nodes."""
        if not (job := self._borrow(rng, _is_finished)):
            return False
        args = [job.number, self._store, "--test", user.datasets.data(job.spec) / "train"]
        args += [*lakes.TEST_SPLIT, "--tolerance", rng.choice([0, 0.5, 50])]
        args += ["--first"] if not self.done["promoted"] else ["--shared"] * (rng.random() < 0.3)
        call = user.probe("store", "promote", *args, job=job.number)
        self._give_back(job)
        self.done["promoted"] += call["exit"] == 0
        self.done["rejected"] += call["exit"] == 5
        return call["exit"] == 0

    def _roll_back(self, user: User, *_: object) -> bool:
        answer = user.probe("store", "rollback", self._store)["answer"]
        self.done["rolled_back"] += bool(answer and answer["changed"])
        return bool(answer)

    def _ask_the_store(self, user: User, _: random.Random, job: Job) -> bool:
        rows = user.datasets.query(job.spec, 0)
        return bool(user.probe("store", "predict", self._store, rows)["answer"])

    def _limit_answers(self, user: User, _: random.Random, job: Job) -> bool:
        """Asks for every class of a model, with limits and without."""
        args = [job.number, user.datasets.query(job.spec, _FORTY_ROWS), "--top", 100]
        limits = user.datasets.scoring_options(job.spec, "predict", 0)
        both = [user.attempt("predict", *args, *more)["answer"] for more in ([], limits)]
        if not all(both) or both[0]["epoch"] != both[1]["epoch"]:
            return False
        free, limited = (it["predictions"] for it in both)
        excluded = (user.datasets.data(job.spec) / "excluded.txt").read_text().splitlines()
        about = {"branches": lakes.branches(args[1]), "excluded": excluded}
        user.recorder.add("limited", job=job.number, free=free, limited=limited, **about)
        return True

    def _take_the_terms(self, user: User, rng: random.Random, _: Job) -> bool:
        """Trains a job again with its own terms. The job is odd, because it reports no choice."""
        if not (job := self._borrow(rng, lambda job: _is_finished(job) and not job.spec.warm)):
            return False
        export = user.attempt("export", job.number, "--out", model := self.new_folder("model"))
        self._give_back(job)
        if not export["answer"]:
            return False
        args = [user.datasets.data(job.spec) / "train", *user.datasets.reading_options(job.spec)]
        args += [*job.spec.options(), "--features-from", model, "--name", ODD, "--wait"]
        view = user.probe("same terms", "submit", *args, job=job.number)["answer"]
        if view:
            user.attempt("delete", view["job"])
        return bool(view)

    def _scrape(self, user: User, rng: random.Random, *_: object) -> bool:
        began = time.time()
        with suppress(OSError, http.client.HTTPException):
            text = _metrics(self.client, rng)
            found = {
                name: {job: float(value) for job, value in _samples(text, name)}
                for name in ("committed_epoch", "rows")
            }
            is_reachable = "rotamax_leader_reachable 1" in text
            user.recorder.add("scrape", t=began, end=time.time(), reachable=is_reachable, **found)
            return is_reachable
        return False


def _samples(text: str, name: str) -> list[tuple[str, str]]:
    return re.findall(rf'^rotamax_job_{name}{{job_id="(\d+)"}} (\S+)$', text, re.MULTILINE)


def _metrics(admin: Client, rng: random.Random) -> str:
    """Reads any node's page as the manual tells Prometheus to."""
    folder = admin.connection.parent
    host = rng.choice(re.findall(r'"([\d.]+):7470"', admin.connection.read_text()))
    tls = ssl.create_default_context(cafile=folder / "ca.pem")
    tls.load_cert_chain(folder / "client.pem", folder / "client.key")
    page = http.client.HTTPConnection(host, _WEB_PORT)
    with socket.create_connection((host, _WEB_PORT), timeout=5) as plain:
        with tls.wrap_socket(plain, server_hostname="node.rotamax.internal") as page.sock:
            page.request("GET", "/metrics")
            return page.getresponse().read().decode()
