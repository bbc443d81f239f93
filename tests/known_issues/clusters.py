"""Runs the real command, and starts clusters on loopback addresses."""

import json
import os
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("ROTAMAX", ROOT / "target/release/rotamax")).resolve()
# No step of a set-up takes this long, even on a busy machine.
LIMIT_SECONDS = 300


@dataclass
class Outcome:
    """How a command ended."""

    status: int
    output: str
    error: str
    seconds: float
    peak_memory_bytes: int


def attempt(*arguments, limit_seconds=LIMIT_SECONDS) -> Outcome:
    """Runs a command that may fail. One that passes its limit is stopped, and has status 124."""
    command = ["timeout", "--kill-after=10", limit_seconds, PROGRAM, *arguments]
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as error:
        start = time.monotonic()
        process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output, stderr=error
        )
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        seconds = time.monotonic() - start
        output.seek(0)
        error.seek(0)
        peak = usage.ru_maxrss * 1024
        return Outcome(process.returncode, output.read(), error.read(), seconds, peak)


def run(*arguments) -> dict:
    """Runs a command that must succeed, and returns what it prints as JSON."""
    outcome = attempt(*arguments, "--json")
    assert outcome.status == 0, f"{arguments} ended with {outcome.status}: {outcome.error}"
    return json.loads(outcome.output)


def eventually(that: str, look):
    """Returns the first true value of `look()`. If there is none, the set-up has failed."""
    deadline = time.monotonic() + LIMIT_SECONDS
    while not (found := look()):
        assert time.monotonic() < deadline, f"it never happened that {that}"
        time.sleep(0.1)
    return found


def write_connection(path: Path, addresses: list[str]) -> Path:
    """Writes a connection file for nodes that have no credentials."""
    path.write_text(f"nodes = {json.dumps(addresses)}\n")
    return path


class Cluster:
    """What both kinds of cluster share. `connection` is the value for `--cluster`."""

    connection: Path

    def attempt(self, *arguments, **limit) -> Outcome:
        return attempt(*arguments, "--cluster", self.connection, **limit)

    def run(self, *arguments) -> dict:
        return run(*arguments, "--cluster", self.connection)


class LocalCluster(Cluster):
    """The cluster of `rotamax cluster up`, with three etcd members and TLS."""

    def __init__(self, clean_up: ExitStack, folder: Path, nodes: int, memory: str, options):
        self.connection = self.folder = folder
        clean_up.callback(self.attempt, "cluster", "down")
        run("cluster", "up", "--dir", folder, "--nodes", nodes, "--memory", memory, *options)


class PlainCluster(Cluster):
    """Nodes that are started by hand without TLS, and one etcd that rotamax does not manage.

    A test can read and relay its traffic, and can signal the `processes`, which are kept by name.
    """

    def __init__(self, clean_up: ExitStack, folder: Path, nodes: int, etcd_options, node_options):
        self._clean_up, self.folder, self.processes = clean_up, folder, {}
        folder.mkdir()
        self.etcd, peer, *self.addresses = (self._reserve_address() for _ in range(nodes + 2))
        etcd = ["etcd", "--data-dir", folder / "etcd", f"--initial-cluster=default=http://{peer}"]
        etcd += [f"--{it}-client-urls=http://{self.etcd}" for it in ("listen", "advertise")]
        etcd += [f"--{it}-peer-urls=http://{peer}" for it in ("listen", "initial-advertise")]
        self._start("etcd", *etcd, *etcd_options)
        for number, address in enumerate(self.addresses):
            name = f"node-{number}"
            node = [PROGRAM, "node", "--dir", folder / name, "--name", name, "--host", name]
            node += ["--etcd", self.etcd, "--listen", address, "--memory", "256MiB", "--threads", 1]
            self._start(name, *node, *node_options)
        self.connection = write_connection(folder / "connection.toml", self.addresses)
        eventually("every node is up", lambda: self._count_nodes_up() == nodes)

    def etcdctl(self, *arguments, stdin: str = "") -> subprocess.CompletedProcess:
        command = ["etcdctl", "--endpoints", self.etcd, "--command-timeout=60s", *arguments]
        return subprocess.run(command, input=stdin, capture_output=True, text=True)

    def _reserve_address(self) -> str:
        """Binds a port without listening on it.

        The system then gives the port to nobody else, but a server that names it can still bind it.
        """
        reserved = self._clean_up.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reserved.getsockname()[1]}"

    def _start(self, name: str, *command):
        with open(self.folder / f"{name}.log", "w") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
        self.processes[name] = process
        self._clean_up.callback(process.wait)
        self._clean_up.callback(process.kill)

    def _count_nodes_up(self) -> int:
        ended = [name for name, process in self.processes.items() if process.poll() is not None]
        assert not ended, f"{ended} ended; see the logs in {self.folder}"
        status = json.loads(self.attempt("cluster", "status", "--json").output or "{}")
        return sum(node["state"] == "up" for node in status.get("nodes", []))
