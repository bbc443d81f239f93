"""The code that runs on Ray's machines: a `Keeper` actor for each node and each etcd member."""

import fcntl
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import ray
from ray._private.state import state as ray_state
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# Above the ports of Ray's workers, and below those that Linux gives to outgoing connections.
_PORTS = range(20_000, 32_000)
_MEMBER_PORTS = 3
_RESTART_SECONDS = 0.5, 10.0
_CHECK_SECONDS, _CHECKS_BEFORE_A_SWEEP = 1.0, 5
_STOP_SECONDS = 20
_LOCK_FILE = "keeper.lock"
PLACE_FILE = "place.json"


@dataclass(frozen=True)
class Process:
    """Describes a node or an etcd member, independently of the machine that it will run on."""

    name: str
    port: int
    arguments: list[str]
    memory_bytes: int = 0
    simulated_host: bool = False

    @property
    def is_member(self) -> bool:
        return self.arguments[0] == "etcd"

    def name_at(self, address: str) -> str:
        # On another machine it gets another name, since the old process may return.
        return f"{self.name}@{address}"

    def command_at(self, address: str) -> list[str]:
        here = endpoint(address, self.port)
        if self.is_member:
            return [*self.arguments, "--advertise", here]
        name = self.name_at(address)
        host = name if self.simulated_host else address
        return [*self.arguments, "--listen", here, "--name", name, "--host", host]


@dataclass(frozen=True)
class Run:
    """Identifies one rotamax cluster, and the program that started it."""

    name: str
    token: Any
    """A reference to an object of that program's. Ray drops the object when the program ends."""
    owner: str
    """Ray's id of that program's machine."""
    nodes: int


class Sweeper:
    """Deletes a run's folders on one machine if its program ends without doing so.

    Keepers cannot, because Ray kills them with the program. A sweeper is detached from it. If the
    program's machine has gone too, nobody has ended the program, and the folders stay.
    """

    def __init__(self, parent: Path, run: Run) -> None:
        threading.Thread(target=self._watch, args=[parent, run], daemon=True).start()

    @classmethod
    def on_this_machine(cls, parent: Path, run: Run) -> Any:
        """Returns the run's sweeper on this machine, and starts it if there is none."""
        machine = ray.get_runtime_context().get_node_id()
        sweeper: Any = ray.remote(cls).options(
            name=f"sweeper-{machine}-{run.owner}",
            namespace=run.name,
            get_if_exists=True,
            lifetime="detached",
            num_cpus=0,
            scheduling_strategy=NodeAffinitySchedulingStrategy(machine, soft=False),
        )
        return sweeper.remote(parent, run)

    def _watch(self, parent: Path, run: Run) -> None:
        # The program's own keys are in the temporary folder.
        parents, checks = {parent, Path(tempfile.gettempdir())}, 0
        while checks < _CHECKS_BEFORE_A_SWEEP:
            time.sleep(_CHECK_SECONDS)
            # A fault of the network can look like the program's end, but it does not end a keeper.
            checks = checks + 1 if _has_ended(run) and not has_keeper(parent, run.name) else 0
        if _answers(run.owner):
            for folder in (it for each in parents for it in each.glob(f"{run.name}-*")):
                shutil.rmtree(folder, ignore_errors=True)
        os._exit(0)


def parent_folder(root: str | None) -> Path:
    """Returns the folder in which this machine keeps those of its processes."""
    return Path(root or tempfile.gettempdir())


def write_place(folder: Path, place: dict[str, Any]) -> None:
    """Saves what a later program needs in order to take the folder over."""
    with (folder / f"{PLACE_FILE}.new").open("w") as draft:
        json.dump(place, draft)
        draft.flush()
        os.fsync(draft)
    os.replace(draft.name, folder / PLACE_FILE)


def has_keeper(parent: Path, run: str, address: str = "*") -> bool:
    """Whether a keeper is using one of the run's folders."""
    for path in parent.glob(f"{run}-*-{address}/{_LOCK_FILE}"):
        try:
            with path.open() as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            return True
    return False


def _has_ended(run: Run) -> bool:
    try:
        ray.get(run.token, timeout=60)
    except ray.exceptions.RayError as error:
        # Nothing else shows that the files are no longer wanted.
        return isinstance(error, ray.exceptions.OwnerDiedError)
    return False


def _answers(machine: str) -> bool:
    """Whether a machine still runs tasks. Ray lists a dead one as alive for some time."""
    there = NodeAffinitySchedulingStrategy(machine, soft=False)
    try:
        task = ray.remote(lambda: None).options(num_cpus=0, scheduling_strategy=there)
        ray.get(task.remote(), timeout=60)
    except ray.exceptions.RayError:
        return False
    return True


class Keeper:
    """Runs one process, and starts it again whenever it ends.

    If Ray gives notice that it will take the machine, a node is drained and stays down.
    """

    def __init__(
        self,
        root: str | None,
        run: Run,
        credentials: dict[str, bytes],
        process: Process | None = None,
    ) -> None:
        self._root, self._run, self._credentials = root, run, credentials
        if process:
            self.start(process)

    def free_place(self, taken: Collection[int]) -> tuple[str, int]:
        """Returns this machine's address, and a free port that is not one of `taken`."""
        return ray.util.get_node_ip_address(), free_ports(1, taken)[0]

    def start(self, process: Process) -> None:
        """Starts the process, with the files that it has on this machine."""
        address, parent = ray.util.get_node_ip_address(), parent_folder(self._root)
        self._sweeper = Sweeper.on_this_machine(parent.absolute(), self._run)
        self._folder = parent / f"{self._run.name}-{process.name}-{address}"
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._in_use = (self._folder / _LOCK_FILE).open("w")
        fcntl.flock(self._in_use, fcntl.LOCK_SH)
        for name, content in self._credentials.items():
            (self._folder / name).write_bytes(content)
        place = {"run": self._run.name, "owner": self._run.owner, "nodes": self._run.nodes}
        write_place(
            self._folder, place | {"node": process.name, "address": address, "port": process.port}
        )
        folders = "--dir", str(self._folder / "state"), "--credentials", str(self._folder)
        self._command = tethered([*process.command_at(address), *folders], process.memory_bytes)
        self._lock, self._stopping = threading.Lock(), threading.Event()
        self._child: subprocess.Popen[bytes] | None = None
        self._failure: str | None = None
        self._thread = threading.Thread(target=self._keep, daemon=True)
        self._thread.start()
        if not process.is_member:
            machine = ray.get_runtime_context().get_node_id()
            threading.Thread(target=self._drain_on_notice, args=[machine], daemon=True).start()

    def _drain_on_notice(self, machine: str) -> None:
        while not self._stopping.wait(_CHECK_SECONDS):
            # Ray has no public call for this. If its head is silent, the next check asks again.
            with suppress(ray.exceptions.RayError):
                if machine in ray_state.get_draining_nodes():
                    self._end(signal.SIGTERM)

    def _end(self, with_signal: int) -> None:
        with self._lock:
            self._stopping.set()
            if self._child:
                self._child.send_signal(with_signal)

    def _keep(self) -> None:
        shortest, longest = _RESTART_SECONDS
        pause = 0.0
        while not self._stopping.wait(pause):
            started = time.monotonic()
            try:
                self._run_once()
            except OSError as error:
                self._failure = f"{self._folder}: {error}"
            lasted = time.monotonic() - started > longest
            pause = shortest if lasted else min(max(2 * pause, shortest), longest)

    def _run_once(self) -> None:
        path = self._folder / "log"
        with self._lock, path.open("ab") as log:
            if self._stopping.is_set():
                return
            self._child = subprocess.Popen(
                self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        # A negative status is a signal, which says nothing about whether it can run.
        if self._child.wait() > 0:
            said = path.read_text(errors="replace").strip()
            self._failure = (
                f"{path}: {said[said.rfind('error: ') :] if 'error: ' in said else said}"
            )

    def failure(self) -> str | None:
        """Returns why the process last ended by itself, if it ever has."""
        return self._failure

    def halt(self) -> None:
        """Ends the process, and keeps its folder."""
        self._end(signal.SIGKILL)
        self._thread.join()

    def stop(self) -> None:
        """Ends the process and deletes its folder."""
        self.halt()
        shutil.rmtree(self._folder, ignore_errors=True)
        if not has_keeper(self._folder.parent, self._run.name, ray.util.get_node_ip_address()):
            ray.kill(self._sweeper)


def stop_all(actors: list[Any]) -> None:
    """Calls each actor's `stop`, and then ends it."""
    if stopped := [actor.stop.remote() for actor in actors]:
        ray.wait(stopped, num_returns=len(stopped), timeout=_STOP_SECONDS)
    for actor in actors:
        ray.kill(actor)


def pinned_to(address: str) -> dict[str, Any]:
    """Returns options that pin a task to a machine's address, which survives a restart."""
    return {"num_cpus": 0, "resources": {f"node:{address}": 0.001}}


def tethered(arguments: list[str], memory_bytes: int = 0) -> list[str]:
    """Returns a command that runs rotamax until the calling thread ends, at the latest."""
    tether = sys.executable, "-m", "rotamax._tether", str(os.getpid()), str(memory_bytes)
    return [*tether, *arguments]


def free_ports(count: int, taken: Collection[int] = ()) -> list[int]:
    """Finds free ports on this machine, each followed by the two that an etcd member also uses."""
    address, found = ray.util.get_node_ip_address(), []
    candidates = list(set(_PORTS[::_MEMBER_PORTS]).difference(taken))
    for port in random.SystemRandom().sample(candidates, len(candidates)):
        if all(_is_free(address, port + offset) for offset in range(_MEMBER_PORTS)):
            found.append(port)
        if len(found) == count:
            return found
    raise OSError(f"{address} has too few free ports")


def endpoint(address: str, port: int) -> str:
    return f"[{address}]:{port}" if ":" in address else f"{address}:{port}"


def _is_free(address: str, port: int) -> bool:
    with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as probe:
        try:
            probe.bind((address, port))
        except OSError:
            return False
    return True
