"""Runs the real command, and starts clusters on loopback addresses."""

import json
import math
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("ROTAMAX", ROOT / "target/release/rotamax")).resolve()
# No step of a set-up takes this long, even on a busy machine.
LIMIT_SECONDS = 300
KIB, MIB = 1 << 10, 1 << 20
# The exit status of a job that does not fit.
REFUSED = 3
# With these options of `cluster up`, a busy machine does not make a node look dead.
PATIENT = ["--set", "failure-timeout=10s", "--set", "etcd-lease=10s"]
MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


@dataclass
class Outcome:
    """How a command ended."""

    status: int
    output: str
    error: str
    seconds: float
    peak_memory_bytes: int


# A child's peak memory starts at its parent's, so a small process must stand between it and pytest.
_MEASURE = """
import os, signal, sys
ignored_by_python = signal.SIGPIPE, signal.SIGXFSZ
pid = os.posix_spawnp(sys.argv[2], sys.argv[2:], os.environ, setsigdef=ignored_by_python)
_, status, usage = os.wait4(pid, 0)
os.write(int(sys.argv[1]), b"%d %d" % (os.waitstatus_to_exitcode(status), usage.ru_maxrss))
"""


def attempt(*arguments, limit_seconds=LIMIT_SECONDS) -> Outcome:
    """Runs a command that may fail. One that passes its limit is stopped, and has status 124."""
    command = ["timeout", "--kill-after=10", limit_seconds, PROGRAM, *arguments]
    with ExitStack() as stack:
        files = [stack.enter_context(tempfile.TemporaryFile("w+")) for _ in range(3)]
        output, error, figures = files
        command = [sys.executable, "-S", "-c", _MEASURE, figures.fileno(), *command]
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": error}
        start = time.monotonic()
        subprocess.run(list(map(str, command)), pass_fds=[figures.fileno()], check=True, **streams)
        seconds = time.monotonic() - start
        for file in files:
            file.seek(0)
        status, peak_kib = map(int, figures.read().split())
        return Outcome(status, output.read(), error.read(), seconds, peak_kib * KIB)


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
        time.sleep(0.2)
    return found


def synth(name: str, rows: int, features: int, classes: int, *options) -> Path:
    """Makes up a data set, and returns the folder of its training rows."""
    sizes = ["--rows", rows, "--features", features, "--classes", classes]
    run("synth", *sizes, *options, "--out", name)
    return Path(name, "train").resolve()


def write_table(path: str, header: str, rows):
    with open(path, "w") as file:
        print(header, file=file)
        for row in rows:
            print(*row, sep=",", file=file)


def size_in(pattern: str, message: str) -> int:
    """The size, in bytes, that stands for `{}` in the pattern."""
    found = re.search(pattern.format(r"([\d.]+) ?(B|KiB|MiB|GiB)"), " ".join(message.split()))
    assert found, message
    return math.ceil(float(found[1]) * KIB ** ["B", "KiB", "MiB", "GiB"].index(found[2]))


def write_connection(path: Path, addresses: list[str]) -> Path:
    """Writes a connection file for nodes that have no credentials."""
    path.write_text(f"nodes = {json.dumps(addresses)}\n")
    return path


def _command_line(pid: int) -> list[str]:
    """The words of a running process's command. There are none once it has ended."""
    with suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
    return []


def _has_ended(pid: int) -> bool:
    """A process loses its command line before the last of its threads has closed its files."""
    with suppress(OSError):
        return not _command_line(pid) and len(os.listdir(f"/proc/{pid}/task")) <= 1
    return True


class Cluster:
    """What both kinds of cluster share. `connection` is the value for `--cluster`."""

    connection: Path

    def attempt(self, *arguments, **limit) -> Outcome:
        return attempt(*arguments, "--cluster", self.connection, **limit)

    def run(self, *arguments) -> dict:
        return run(*arguments, "--cluster", self.connection)

    def ask(self, *arguments) -> dict:
        """Repeats a command until it prints an answer, whatever its exit status."""
        that = f"{arguments} is answered"
        return json.loads(eventually(that, lambda: self.attempt(*arguments, "--json").output))


class LocalCluster(Cluster):
    """The cluster of `rotamax cluster up`, with three etcd members and TLS.

    Its processes are called node-N and etcd-N.
    """

    def __init__(self, clean_up: ExitStack, folder: Path, nodes: int, memory: str, options):
        self.connection = self.folder = folder
        self.nodes = [f"node-{number}" for number in range(nodes)]
        clean_up.callback(self.attempt, "cluster", "down")
        self.up("--nodes", nodes, "--memory", memory, *options)

    def up(self, *options):
        """Starts whatever is down."""
        run("cluster", "up", "--dir", self.folder, *options)

    def restart(self, *options):
        """Starts the nodes again with other options of `cluster up`."""
        self.kill(*self.nodes)
        self.up(*options)

    def kill(self, *nodes: str):
        """Ends running nodes at once, and waits until they have gone."""
        pids = [int((self.folder / f"pids/{node}.pid").read_text()) for node in nodes]
        for node, pid in zip(nodes, pids, strict=True):
            assert str(self.folder) in " ".join(_command_line(pid)), f"{node} is not running"
            os.killpg(pid, signal.SIGKILL)
        eventually(f"{nodes} end", lambda: all(map(_has_ended, pids)))

    def etcdctl(self, member: str, *arguments) -> str | None:
        """What one member answers, or None if the request fails."""
        ports = json.loads((self.folder / "cluster.json").read_text())["etcd_ports"]
        keys = self.folder / "credentials"
        command = ["etcdctl", f"--endpoints=https://127.0.0.1:{ports[MEMBERS.index(member)]}"]
        command += [f"--cacert={keys}/ca.pem", f"--cert={keys}/node.pem", f"--key={keys}/node.key"]
        done = subprocess.run([*command, *map(str, arguments)], capture_output=True, text=True)
        return done.stdout if done.returncode == 0 else None


class PlainCluster(Cluster):
    """Nodes that are started by hand without TLS, and one etcd that rotamax does not manage.

    A test can read and relay its traffic.
    """

    def __init__(self, clean_up: ExitStack, folder: Path, nodes: int):
        self._clean_up, self.folder, self.processes = clean_up, folder, {}
        folder.mkdir()
        self.etcd, peer, *self.addresses = (self.reserve_address() for _ in range(nodes + 2))
        etcd = ["etcd", "--data-dir", folder / "etcd", f"--initial-cluster=default=http://{peer}"]
        etcd += [f"--{it}-client-urls=http://{self.etcd}" for it in ("listen", "advertise")]
        etcd += [f"--{it}-peer-urls=http://{peer}" for it in ("listen", "initial-advertise")]
        self._start("etcd", etcd)
        for number, address in enumerate(self.addresses):
            name = f"node-{number}"
            node = [PROGRAM, "node", "--dir", folder / name, "--name", name, "--host", name]
            node += ["--etcd", self.etcd, "--listen", address, "--memory", "256MiB", "--threads", 1]
            self._start(name, node)
        self.connection = write_connection(folder / "connection.toml", self.addresses)
        eventually("every node is up", lambda: self._count_nodes_up() == nodes)

    def _start(self, name: str, command: list):
        with open(self.folder / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self._clean_up.callback(process.wait)
        self._clean_up.callback(process.kill)
        self.processes[name] = process

    def reserve_address(self) -> str:
        """Binds a port without listening on it.

        The system then gives the port to nobody else, but a server that names it can still bind it.
        """
        reserved = self._clean_up.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reserved.getsockname()[1]}"

    def _count_nodes_up(self) -> int:
        ended = [name for name, process in self.processes.items() if process.poll() is not None]
        assert not ended, f"{ended} ended; see the logs in {self.folder}"
        status = json.loads(self.attempt("cluster", "status", "--json").output or "{}")
        return sum(node["state"] == "up" for node in status.get("nodes", []))
