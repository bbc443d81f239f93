"""The machines of one run. Each is a process on loopback, with a disk of its own."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from ..datasets import LAKES, QUERY_ROWS, DataSets, Spec, summarise_folder
from ..disks import DiskWatcher
from ..hosts import HEAD_START
from ..logs import LOG_FILTER
from ..record import Recorder, spawn, wait_for
from .places import Bucket, Place, SharedFolder
from .state import StateWatcher

# Nothing that a fault leaves to be done takes this long, even on a busy machine.
LIMIT_SECONDS = 180
Found = TypeVar("Found")


class Machine:
    """One `rotamax run`. `purpose` says why it was started, and so what it must end with."""

    def __init__(self, fleet: "Fleet", name: str, purpose: str, options: list[object]) -> None:
        self.name, self._recorder = name, fleet.recorder
        self.disk, self._log = fleet.scratch / name, fleet.logs / f"{name}.log"
        self._last_signal: str | None = None
        self.has_its_disk = True
        self._watcher: DiskWatcher | None = None
        words = ["nice", f"-n{HEAD_START}", *fleet.command, *options, "--name", name]
        words += ["--dir", self.disk]
        env = os.environ | fleet.place.variables | {"ROTAMAX_LOG": LOG_FILTER}
        began = time.time()
        with self._log.open("a") as log:
            self._log_start = log.tell()
            self._process = subprocess.Popen(
                list(map(str, words)), stdout=subprocess.PIPE, stderr=log, text=True, env=env
            )
        self._recorder.add("machine", node=name, host=name)
        self._waiter = spawn(self._record_end, purpose, began)
        spawn(self._watch_disk)

    def is_running(self) -> bool:
        return self._waiter.is_alive()

    def is_paused(self) -> bool:
        threads = Path(f"/proc/{self._process.pid}/task").glob("*/stat")
        return all(it.read_text().rpartition(")")[2].split()[0] == "T" for it in threads)

    def log(self) -> str:
        return self._log.read_bytes()[self._log_start :].decode(errors="replace")

    def send(self, number: signal.Signals) -> None:
        self._recorder.add("fault", fault=number.name, victims=[self.name])
        if number in (signal.SIGKILL, signal.SIGTERM):
            self._last_signal = number.name
        self._process.send_signal(number)

    def wait(self) -> None:
        self._waiter.join(LIMIT_SECONDS)
        self._recorder.add("expect", that=f"{self.name} exits", ok=not self.is_running())

    def destroy_disk(self, was_drained: bool = False) -> None:
        """The process has ended, or is paused for good."""
        self.has_its_disk = False
        if self._watcher:
            with self._watcher.lock:
                self._watcher.drain()
                self._watcher.look_away()
        how = {"by_restart": True, "was_drained": was_drained}
        self._recorder.add("destroyed", node=self.name, names="all", **how)
        shutil.rmtree(self.disk, ignore_errors=True)

    def _watch_disk(self) -> None:
        while self.is_running() and not self._watcher:
            for objects in self.disk.glob("*/0/objects"):
                self._watcher = DiskWatcher(self._recorder, self.name, objects)
            time.sleep(0.005)

    def _record_end(self, purpose: str, began: float) -> None:
        printed, log = self._process.communicate()[0], self.log()
        self._recorder.add(
            "command",
            t=began,
            end=time.time(),
            node=self.name,
            purpose=purpose,
            signal=self._last_signal,
            exit=self._process.returncode,
            printed=json.loads(printed) if printed.rstrip().endswith("}") else None,
            said=[line for line in log.splitlines() if " the job is " in line],
            error=log[-600:],
            has_panicked="panicked" in log,
            files_left=sum(it.is_file() for it in self.disk.rglob("*")),
        )


class Fleet:
    """A run, and its recorders. This process is already inside the run's namespaces."""

    def __init__(self, binary: Path, folder: Path, seed: int, in_bucket: bool) -> None:
        self.rng, self.recorder = random.Random(seed), Recorder(folder, "record")
        # The bucket's server has sockets in its folder, so that needs a short path.
        self._binary, self.scratch, self.logs = binary, Path("/run/fleet"), folder / "logs"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "fleet", "/run"], check=True)
        for each in self.logs, self.scratch / "tmp":
            each.mkdir(parents=True)
        os.environ["TMPDIR"] = str(self.scratch / "tmp")
        shared = self.scratch / "shared"
        self.place: Place = Bucket(shared, seed) if in_bucket else SharedFolder(shared)
        self.datasets = DataSets(binary, self.scratch, seed)
        self.state = StateWatcher(self.recorder, self.place)
        self.command: list[object] = []
        self._machines: list[Machine] = []
        self._submission: dict[str, object] = {}

    def order(self, spec: Spec, nodes: int, options: list[object]) -> None:
        """Puts the data in its place and another model at `--out`, and begins to watch that."""
        self.place.copy_in(self.datasets.data(spec) / "train", "data")
        data, state, out = map(self.place.address, ["data", "state", "model"])
        self.place.copy_in(former := self.datasets.parent_model(spec), "model")
        job = [*spec.options(), *self.datasets.reading_options(spec)]
        if spec.form in LAKES:
            at = job.index("--label-names") + 1
            self.place.write("names.csv", job[at].read_bytes())
            job[at] = self.place.address("names.csv")
        if spec.warm:
            # The run's model will replace its own parent.
            job += ["--warm-start", out]
        self.command = [self._binary, "--json", "run", data, "--state", state, "--out", out, *job]
        self.command += ["--nodes", nodes, "--threads", 1, *options]
        self.command += ["--listen", "127.0.0.1:0"]
        # A manifest may name the data's address, so only a model from there has the same bytes.
        train = [self._binary, "train", data, *job, "--threads", 1, "--out", self.scratch / "alone"]
        subprocess.run(list(map(str, train)), check=True, capture_output=True)
        self.recorder.add(
            "order",
            nodes=nodes,
            former=summarise_folder(former)["fingerprint"],
            expected=summarise_folder(self.scratch / "alone"),
        )
        # The leader submits the job without a name. This tells the shared checks what it is.
        call = {"op": "submit", "key": None, "spec": spec.name, "args": [], "answer": None}
        self._submission = self.recorder.add("call", exit=0, **call)
        # The former model has fewer classes, so it may not know a single row's label.
        self._query = self.datasets.query(spec, len(QUERY_ROWS) - 1)
        spawn(self._keep_looking)

    def start(self, count: int, purpose: str = "work", *options: object) -> list[Machine]:
        """Starts new machines, with empty disks."""
        for _ in range(count):
            name = f"node-{len(self._machines)}"
            self._machines.append(Machine(self, name, purpose, list(options)))
        return self._machines[-count:]

    def start_again(self, machine: Machine) -> None:
        self._machines.append(Machine(self, machine.name, "work", []))

    def running(self) -> list[Machine]:
        return [it for it in self._machines if it.is_running() and it.has_its_disk]

    def leader(self) -> Machine:
        def find() -> Machine | None:
            return next((it for it in self.running() if it.name == self.state.leader()), None)

        return self.await_that("a machine leads", find)

    def await_that(self, that: str, look: Callable[[], Found | None]) -> Found:
        """Returns the first true value of `look()`. Without one, the profile cannot go on."""
        found = wait_for(look, LIMIT_SECONDS, every=0.005)
        assert found, f"it did not happen that {that}"
        return found

    def expect_commits(self, when: str, count: int = 1) -> None:
        wanted = self.state.commits + count
        self.await_that(f"an epoch is committed {when}", lambda: self.state.commits >= wanted)

    def look(self) -> None:
        """Asks the model at `--out`, as its users do while the run goes on."""
        words = [self._binary, "evaluate", self.place.address("model"), self._query, "--json"]
        words += ["--test-split", "none"]
        began, done = time.time(), subprocess.run(words, capture_output=True, text=True)
        found = json.loads(done.stdout)["fingerprint"] if done.returncode == 0 else None
        self.recorder.add("look", t=began, end=time.time(), fingerprint=found, error=done.stderr)

    def _keep_looking(self) -> None:
        while True:
            self.look()
            time.sleep(0.3)

    def record_what_is_left(self) -> None:
        self.look()
        self.state.read_again()
        keys = [self.place.read(f"state/keys/{it}") for it in self.place.names("state/keys")]
        # The copy stays beside the record, for whoever must find out how it differs.
        kept = shutil.copytree(self.place.model_folder("model"), self.logs.with_name("model"))
        model = summarise_folder(kept)
        self.recorder.add("left", model=model, keys=[it.decode() for it in keys if it])

    def record_references(self) -> None:
        self.datasets.record_references(self.recorder, [self._submission])
