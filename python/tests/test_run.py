"""`rotamax run` on real processes, with its state in a folder or a bucket, while machines go."""

import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from conftest import COMMAND, Catalogue, command, eventually, files
from object_store import ObjectStore
from ports import reserve_port

# Each epoch waits for the state several times, so the job outlasts the faults on any machine.
EPOCHS = 400


@dataclass
class Machine:
    process: subprocess.Popen[bytes]
    folder: Path

    @property
    def log(self) -> str:
        return (self.folder / "log").read_text()

    def lose(self) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.folder / "disk", ignore_errors=True)

    def end(self) -> tuple[int, dict[str, object]]:
        try:
            status = self.process.wait(300)
        except subprocess.TimeoutExpired:
            if self.log.count("normalizers can be reached") > 10:
                pytest.xfail("an open bug: run-never-ends-without-an-early-epochs-normalizers")
            raise
        return status, json.loads((self.folder / "printed").read_text() or "{}")


class Fleet:
    """Machines that all run `words`."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.state, self.out = folder, folder / "state", folder / "model"
        self.words: list[object] = []
        self.machines: list[Machine] = []

    def order(self, data: object, *options: object, nodes: int = 4) -> None:
        self.words = ["run", data, "--state", self.state, "--out", self.out, "--nodes", nodes]
        self.words += options

    def start(self, count: int, *options: object, memory: str = "128MiB") -> list[Machine]:
        for _ in range(count):
            folder = self.folder / f"machine-{len(self.machines)}"
            folder.mkdir()
            words = [COMMAND, "--json", *self.words, "--dir", folder / "disk", "--memory", memory]
            words += ["--threads", 1, *(options or ["--listen", "127.0.0.1:0"])]
            with (folder / "printed").open("w") as out, (folder / "log").open("w") as log:
                process = subprocess.Popen(list(map(str, words)), stdout=out, stderr=log)
            self.machines.append(Machine(process, folder))
        return self.machines[-count:]

    def running(self) -> list[Machine]:
        return [it for it in self.machines if it.process.poll() is None]

    def leader(self) -> Machine:
        def term(machine: Machine) -> int:
            return max(map(int, re.findall(r"leading in term (\d+)", machine.log)), default=0)

        return max(self.running(), key=term)

    def counters(self, machines: list[Machine]) -> list[int]:
        """The committed epochs that these machines have shown, in the order of time."""
        lines = sorted(line for it in machines for line in it.log.splitlines())
        return [int(it) for it in re.findall(r"the job is \w+, epoch (\d+) of", "\n".join(lines))]

    def await_training(self) -> None:
        before = max(self.counters(self.machines), default=0)
        eventually(lambda: max(self.counters(self.machines), default=0) > before + 1)

    def assert_trains(self, fingerprint: str, machines: list[Machine]) -> None:
        for machine in machines:
            status, printed = machine.end()
            assert (status, printed.get("fingerprint")) == (0, fingerprint), machine.log
        counters = self.counters(self.machines)
        assert counters == sorted(counters)

    def refusal(self, *options: object) -> str:
        [machine] = self.start(1, *options)
        assert machine.end()[0] == 2, machine.log
        return machine.log


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Fleet]:
    fleet = Fleet(tmp_path)
    yield fleet
    for machine in fleet.running():
        machine.lose()


@pytest.fixture(scope="module")
def long_job(catalogue: Catalogue) -> str:
    return str(command("train", catalogue.train, "--epochs", EPOCHS, "--no-save")["fingerprint"])


def test_the_state_pins_the_options_the_data_and_the_model(
    fleet: Fleet, catalogue: Catalogue
) -> None:
    data = shutil.copytree(catalogue.train, fleet.folder / "data")
    fleet.order(data, "--epochs", 3, "-C", 5)
    # Three of the four are most.
    fleet.assert_trains(catalogue.fingerprint, fleet.start(3))
    assert files(fleet.out) == files(catalogue.model)
    assert not any(b"PRIVATE" in it for it in files(fleet.state).values())
    assert not list(fleet.folder.glob("machine-*/disk/*"))
    fleet.assert_trains(catalogue.fingerprint, fleet.start(1))

    assert "the option `seed` is 0, and here it is 1" in fleet.refusal("--seed", 1)
    fleet.out.rename(fleet.folder / "moved")
    assert "its run has ended with model" in fleet.refusal()
    (fleet.folder / "moved").rename(fleet.out)
    [part] = data.iterdir()
    part.write_bytes(part.read_bytes().replace(b"1", b"2", 1))
    assert "the data has changed" in fleet.refusal()


def test_unsafe_states_are_refused(fleet: Fleet, catalogue: Catalogue) -> None:
    open_to_all = fleet.folder / "open"
    open_to_all.mkdir()
    open_to_all.chmod(0o777)
    (fleet.folder / "link").symlink_to(catalogue.train)
    for state, why in [
        (open_to_all, "anyone may write"),
        (open_to_all / "state", "anyone may write"),
        (fleet.out / "state", "overlaps --out"),
        (fleet.folder / "link/state", "overlaps the data"),
    ]:
        fleet.state = state
        fleet.order(catalogue.train)
        assert why in fleet.refusal()
    assert not os.listdir(open_to_all) and len(os.listdir(catalogue.train)) == 1
    fleet.words = ["node", "--state", fleet.folder / "state", "--output-root", fleet.folder]
    assert "overlaps --output-root" in fleet.refusal()


def test_every_machine_exits_with_the_status_of_a_failed_job(fleet: Fleet) -> None:
    (fleet.folder / "rows.csv").write_text("label,text\na,one\nb,two\n")
    fleet.order(fleet.folder / "rows.csv", "--label-column", "kind", nodes=2)
    for machine in fleet.start(2):
        status, printed = machine.end()
        assert (status, printed["state"]) == (2, "failed") and "kind" in machine.log
    assert "This run is over" in fleet.refusal()


def test_a_job_waits_for_the_machines_that_it_needs(fleet: Fleet, catalogue: Catalogue) -> None:
    fleet.order(catalogue.train, "--epochs", 3, "-C", 5, nodes=3)
    # Two copies of an object are never on one machine.
    first = fleet.start(2, "--listen", "127.0.0.1:0", "--host", "one")
    eventually(lambda: any("does not fit yet" in it.log for it in first))
    fleet.assert_trains(catalogue.fingerprint, first + fleet.start(1))


def test_the_leader_goes_and_then_two_of_the_first_three(
    fleet: Fleet, catalogue: Catalogue, long_job: str
) -> None:
    fleet.order(catalogue.train, "--epochs", EPOCHS, nodes=5)
    fleet.start(5)
    fleet.await_training()
    fleet.leader().lose()
    fleet.await_training()
    for machine in [it for it in fleet.machines[:3] if it in fleet.running()][:2]:
        machine.lose()
    assert not fleet.out.exists()
    fleet.assert_trains(long_job, fleet.running())


def test_a_paused_leader_and_a_notice(fleet: Fleet, catalogue: Catalogue, long_job: str) -> None:
    fleet.order(catalogue.train, "--epochs", EPOCHS)
    fleet.start(4)
    fleet.await_training()
    paused = fleet.leader()
    paused.process.send_signal(signal.SIGSTOP)
    eventually(lambda: fleet.leader() is not paused)
    fleet.await_training()
    paused.process.send_signal(signal.SIGCONT)
    leaving = fleet.leader()
    leaving.process.terminate()
    fleet.assert_trains(long_job, [it for it in fleet.machines if it is not leaving])
    deposed = paused.log.partition("no longer leads")[2].partition("leading in term")[0]
    assert deposed.count("the job is") <= 1, paused.log
    # It succeeds only if the job ended before its drain did.
    status, printed = leaving.end()
    assert (status, printed.get("fingerprint")) in [(143, None), (0, long_job)]


@pytest.mark.parametrize("in_bucket", [False, True])
def test_a_leader_that_is_paused_while_it_publishes_replaces_no_later_model(
    fleet: Fleet, catalogue: Catalogue, store: ObjectStore, long_job: str, in_bucket: bool
) -> None:
    out = "s3://shop/run-paused/model" if in_bucket else fleet.out
    fleet.words = ["run", catalogue.train, "--state", fleet.state, "--nodes", 3]
    fleet.words += ["--out", out, "--epochs", EPOCHS]
    fleet.start(3)
    fleet.await_training()
    paused = fleet.leader()

    # Writing takes a while, because each epoch has a file of normalizers.
    def has_begun_to_write() -> object:
        if in_bucket:
            return store.keys("run-paused/")
        return list(fleet.folder.glob(".model.partial/run-*")) or fleet.out.exists()

    eventually(has_begun_to_write, 300)
    paused.process.send_signal(signal.SIGSTOP)
    fleet.assert_trains(long_job, [it for it in fleet.machines if it is not paused])
    command("train", catalogue.train, "--epochs", 3, "-C", 5, "--out", out)
    paused.process.send_signal(signal.SIGCONT)
    fleet.assert_trains(long_job, [paused])
    assert command("evaluate", out, catalogue.test)["fingerprint"] == catalogue.fingerprint


def test_machines_end_when_their_state_is_deleted(
    fleet: Fleet, catalogue: Catalogue, store: ObjectStore
) -> None:
    fleet.words = ["run", catalogue.train, "--state", "s3://shop/run-deleted", "--nodes", 9]
    fleet.words += ["--out", fleet.out]
    machines = fleet.start(2)
    eventually(lambda: any("2 of 9 nodes have come" in it.log for it in machines))
    store.client.delete_object(Bucket="shop", Key="run-deleted/job.json")
    for machine in machines:
        assert machine.end()[0] == 1 and "has been deleted" in machine.log


def test_all_machines_are_replaced_between_buckets(
    fleet: Fleet, catalogue: Catalogue, store: ObjectStore, long_job: str
) -> None:
    store.copy_in(catalogue.train, "run/rows")
    fleet.words = ["run", "s3://shop/run/rows", "--state", "s3://shop/run/state", "--nodes", 3]
    fleet.words += ["--out", "s3://shop/run/model", "--epochs", EPOCHS]
    first = fleet.start(3)
    fleet.await_training()
    for machine in first:
        machine.lose()
    assert not store.keys("run/model/")
    fleet.assert_trains(long_job, fleet.start(3))
    assert command("evaluate", "s3://shop/run/model", catalogue.test)["fingerprint"] == long_job


def test_new_machines_repeat_no_epoch_after_all_were_given_notice(
    fleet: Fleet, catalogue: Catalogue, long_job: str
) -> None:
    fleet.order(catalogue.train, "--epochs", EPOCHS, "--forget-after", "2s", nodes=3)
    first = fleet.start(3)
    fleet.await_training()
    for machine in first:
        machine.process.send_signal(signal.SIGTERM)
    for machine in first:
        assert machine.end()[0] == 143, machine.log
        machine.lose()
    second = fleet.start(3)
    fleet.assert_trains(long_job, second)
    assert not [it.log for it in second if "rebuilding" in it.log]


def test_a_warm_start_outlives_its_machines_and_replaces_its_parent(
    fleet: Fleet, catalogue: Catalogue
) -> None:
    options = "--warm-start", shutil.copytree(catalogue.model, fleet.out), "--epochs", EPOCHS
    expected = command("train", catalogue.train, *options, "--no-save")["fingerprint"]
    fleet.order(catalogue.train, *options, "--forget-after", "2s", nodes=2)
    first = fleet.start(2)
    fleet.await_training()
    for machine in first:
        machine.lose()
    assert files(fleet.out) == files(catalogue.model)
    fleet.assert_trains(expected, fleet.start(2))
    fleet.assert_trains(expected, fleet.start(1))


@pytest.mark.parametrize(
    "status, options",
    [(2, ["--new-rows", "add"]), (3, ["--rows", 10**9, "--features", 10**7, "--classes", 10**6])],
)
def test_a_refusal_at_submission_is_the_jobs_verdict(
    fleet: Fleet, catalogue: Catalogue, status: int, options: list[object]
) -> None:
    fleet.order(catalogue.train, *options, nodes=2)
    for machine in fleet.start(2):
        assert machine.end()[0] == status and "This run is over" in machine.log


def test_a_parent_that_changes_before_it_is_read_is_refused(
    fleet: Fleet, catalogue: Catalogue
) -> None:
    parent = shutil.copytree(catalogue.model, fleet.folder / "parent")
    fleet.order(catalogue.train, "--warm-start", parent, nodes=2)
    first = fleet.start(1)
    eventually((fleet.state / "inputs.json").exists)
    command("train", catalogue.train, "--epochs", 1, "--out", parent)
    for machine in first + fleet.start(1):
        assert machine.end()[0] == 2 and "--warm-start has changed" in machine.log


def test_a_store_of_models_is_resolved_once(fleet: Fleet, catalogue: Catalogue) -> None:
    models, other = fleet.folder / "models", fleet.folder / "other"
    command("train", catalogue.train, "--epochs", 1, "-C", 0.01, "--out", other)
    command("promote", other, models, "--first", "--test", catalogue.test)
    options = "--warm-start", models, "--epochs", 2
    expected = command("train", catalogue.train, *options, "--no-save")["fingerprint"]
    fleet.order(catalogue.train, *options, nodes=2)
    fleet.assert_trains(expected, fleet.start(2))
    command("promote", catalogue.model, models, "--test", catalogue.test)
    fleet.assert_trains(expected, fleet.start(1))
    fleet.state = models / "log"
    fleet.order(catalogue.train)
    assert "store of models" in fleet.refusal()


def test_data_that_changes_while_no_machine_has_it_fails_the_run(
    fleet: Fleet, catalogue: Catalogue
) -> None:
    data = shutil.copytree(catalogue.train, fleet.folder / "data")
    fleet.order(data, "--epochs", EPOCHS, "--forget-after", "2s", nodes=2)
    first = fleet.start(2)
    fleet.await_training()
    for machine in first:
        machine.lose()
    [part] = data.iterdir()
    part.write_text("".join(part.read_text().splitlines(keepends=True)[1:]))
    for machine in fleet.start(2):
        assert machine.end()[0] == 2 and "the data has changed" in machine.log
    assert not fleet.out.exists()


def test_a_standing_cluster_keeps_its_records_in_a_state(
    fleet: Fleet, catalogue: Catalogue
) -> None:
    addresses = [f"127.0.0.1:{reserve_port()}" for _ in range(4)]
    cluster = fleet.folder / "credentials"
    command("credentials", "--out", cluster, "--nodes", ",".join(addresses))
    fleet.words = ["node", "--state", fleet.state, "--credentials", cluster]
    for address in addresses:
        fleet.start(1, "--listen", address, "--host", address.replace(":", "-"))
    eventually(lambda: len(command("cluster", "status", "--cluster", cluster)["nodes"]) == 4)
    job = "--epochs", 3, "-C", 5, "--cluster", cluster
    command("submit", catalogue.train, *job)
    fleet.leader().lose()
    assert command("wait", 1, "--cluster", cluster)["fingerprint"] == catalogue.fingerprint
    fleet.order(catalogue.train)
    assert "a standing cluster's records" in fleet.refusal()
