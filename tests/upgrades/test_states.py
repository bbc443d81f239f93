"""The states of each release: those of `rotamax run`, and that of a standing cluster."""

import json
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from known_issues.clusters import PROGRAM, Cluster, Outcome, attempt, eventually, run

from .release import (
    RELEASE,
    TABLE,
    check_predictions,
    files_under,
    predictions,
    recorded,
    releases_from,
    take_place,
    unpack,
    version,
)

pytestmark = releases_from("0.10.0")
EPOCHS = {"finished": 3, "unfinished": 400}
CREDENTIALS = "standing/credentials"


@pytest.fixture
def runs(models: None, clean_up: ExitStack) -> Path:
    """The folder of the two runs and their rows."""
    place = take_place("runs", clean_up)
    unpack("states.tar.xz", "runs")
    return Path(shutil.move("runs", place))


def two_machines(runs: Path, name: str, state: str = "state") -> list[Outcome]:
    words = ["run", runs / "train.csv", *TABLE, "--epochs", EPOCHS[name], "--nodes", 2, "--json"]
    words += ["--state", runs / name / state, "--out", runs / name / "model"]
    words += ["--dir", runs / name / "disk", "--memory", "128MiB", "--threads", 1]
    with ThreadPoolExecutor() as pool:
        return list(pool.map(lambda _: attempt(*words, "--listen", "127.0.0.1:0"), range(2)))


@pytest.mark.parametrize("name", EPOCHS)
def test_only_its_own_release_goes_on_with_a_run(runs: Path, name: str) -> None:
    present, before = attempt("--version").output.split()[1], files_under(runs)
    machines = two_machines(runs, name)
    if present != version():
        for machine in machines:
            assert machine.status == 2, machine.error
            assert f'release is "{version()}", and here it is "{present}"' in machine.error
        assert files_under(runs) == before
        # That is the error's advice. The former run's folders are still on the disks.
        machines = two_machines(runs, name, "new-state")
    expected = run("train", runs / "train.csv", *TABLE, "--epochs", EPOCHS[name], "--no-save")
    for machine in machines:
        assert machine.status == 0, machine.error
        assert json.loads(machine.output)["fingerprint"] == expected["fingerprint"]
    found = run("evaluate", runs / name / "model", "data/test.csv")
    assert found["fingerprint"] == expected["fingerprint"]


def test_the_model_of_a_finished_run_answers_as_it_did(runs: Path) -> None:
    model, expected = runs / "finished/model", (RELEASE / "answers/run.predicted").read_text()
    check_predictions(predictions(model, "data/test.csv"), expected)
    found = run("evaluate", model, "data/test.csv")
    assert found["fingerprint"] == recorded("run.json")["fingerprint"]


class StandingCluster(Cluster):
    """The release's two nodes with their records in a state, on free ports."""

    def __init__(self, clean_up: ExitStack) -> None:
        unpack("states.tar.xz", "standing")
        self.connection = Path(CREDENTIALS, "connection.toml")
        self._clean_up, self._addresses = clean_up, []
        for number in range(2):
            # A server that names this port can still bind it, and nobody else is given it.
            reserved = clean_up.enter_context(socket.socket())
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
            self._addresses.append(address := f"127.0.0.1:{reserved.getsockname()[1]}")
            text = self.connection.read_text().replace(
                f'"127.0.0.1:{7420 + number}"', f'"{address}"'
            )
            self.connection.write_text(text)

    def start(self) -> None:
        for number, address in enumerate(self._addresses):
            name = f"node-{number}"
            words = ["node", "--state", "standing/state", "--credentials", CREDENTIALS]
            words += ["--dir", f"standing/{name}", "--name", name, "--host", name]
            words += ["--listen", address, "--memory", "256MiB", "--threads", "1"]
            with open(f"{name}.log", "a") as log:
                process = subprocess.Popen([PROGRAM, *words], stdout=log, stderr=log)
            self._clean_up.callback(process.wait)
            self._clean_up.callback(process.kill)


@pytest.mark.parametrize("state_is_lost", [False, True])
def test_a_standing_cluster_keeps_its_jobs(clean_up: ExitStack, state_is_lost: bool) -> None:
    cluster = StandingCluster(clean_up)
    if state_is_lost:
        shutil.rmtree("standing/state")
    cluster.start()
    if state_is_lost:
        eventually("it stops", lambda: "cluster recover" in cluster.attempt("jobs").error)
        assert cluster.ask("cluster", "recover", "--credentials", CREDENTIALS)["recovered"]
    (done, partial), jobs = recorded("standing.json")["jobs"], cluster.ask("jobs")["jobs"]
    assert [job["job"] for job in jobs] == [done["job"], partial["job"]]
    assert (jobs[0]["state"], jobs[0]["fingerprint"]) == ("done", done["fingerprint"])
    answers = predictions(done["job"], "data/test.csv", "--cluster", cluster.connection)
    check_predictions(answers, (RELEASE / "answers/standing.predicted").read_text())
    found = cluster.run("evaluate", partial["job"], "data/test.svm")
    assert found["epoch"] >= partial["committed_epoch"]

    job = ["data/later.csv", *TABLE, "--epochs", 3]
    expected = run("train", *job, "--no-save")["fingerprint"]
    assert cluster.run("submit", *job, "--wait")["fingerprint"] == expected
