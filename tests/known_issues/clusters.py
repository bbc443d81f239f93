"""Runs the real command, and starts clusters on loopback addresses."""

import json
import math
import os
import re
import signal
import socket
import subprocess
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
# The exit status of a job that does not fit, and that of a command which `attempt` has stopped.
REFUSED, STOPPED = 3, 124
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


def within(seconds: float, look):
    """Returns the first true value of `look()`, or its last value once the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return found


def eventually(that: str, look):
    """Returns the first true value of `look()`. If there is none, the set-up has failed."""
    found = within(LIMIT_SECONDS, look)
    assert found, f"it never happened that {that}"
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


def describe(job: dict) -> str:
    """A job's status in a few words."""
    reason = job["error"]["message"] if job["error"] else job["waiting_for"]
    return f"job {job['job']} is {job['state']} at epoch {job['committed_epoch']} ({reason})"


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
    _clean_up: ExitStack

    def attempt(self, *arguments, **limit) -> Outcome:
        return attempt(*arguments, "--cluster", self.connection, **limit)

    def run(self, *arguments) -> dict:
        return run(*arguments, "--cluster", self.connection)

    def ask(self, *arguments) -> dict:
        """Repeats a command until it prints an answer, whatever its exit status."""
        that = f"{arguments} is answered"
        return json.loads(eventually(that, lambda: self.attempt(*arguments, "--json").output))

    def job(self, job) -> dict:
        return self.ask("status", job)

    def begin_job(self, *arguments) -> int:
        """Leaves `submit` running, and returns the job's number as soon as it has one."""
        name = f"job-{time.monotonic_ns()}"
        command = [PROGRAM, "submit", *arguments, "--name", name, "--cluster", self.connection]
        client = self._spawn(command, Path("submit.log"))

        def find():
            has_ended = client.poll() is not None
            found = [job["job"] for job in self.ask("jobs")["jobs"] if job["name"] == name]
            assert found or not has_ended, Path("submit.log").read_text()
            return found

        return eventually("the job is submitted", find)[0]

    def follow(self, job: int, until=lambda _: False, seconds=None) -> dict:
        """Returns the job's status once it has ended or `until` holds of it.

        With `seconds` it returns the last status after that time. Without, one of the two must
        happen.
        """
        seen = []

        def is_there():
            seen[:] = [self.job(job)]
            return seen[0]["state"] in ("done", "failed", "cancelled") or until(seen[0])

        assert within(seconds or LIMIT_SECONDS, is_there) or seconds, describe(seen[0])
        return seen[0]

    def _spawn(self, command: list, log: Path, **options) -> subprocess.Popen:
        with open(log, "a") as file:
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                **options,
            )
        self._clean_up.callback(process.wait)
        self._clean_up.callback(process.kill)
        return process


class LocalCluster(Cluster):
    """The cluster of `rotamax cluster up`, with three etcd members and TLS.

    Its processes are called node-N and etcd-N. One that `kill` has ended can be started by itself.
    """

    def __init__(self, clean_up: ExitStack, folder: Path, nodes: int, memory: str, options):
        self._clean_up, self._commands = clean_up, {}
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

    def pid(self, name: str) -> int:
        return int((self.folder / f"pids/{name}.pid").read_text())

    def disk(self, name: str) -> Path:
        return self.folder / ("etcd" if name in MEMBERS else "nodes") / name

    def logs(self) -> str:
        """All that the nodes have logged."""
        paths = self.folder.glob("logs/node-*.log")
        return "".join(path.read_text(errors="replace") for path in paths)

    def kill(self, *names: str):
        """Ends running processes at once, and waits until they and their etcd have gone."""
        pids = []
        for name in names:
            pids.append(self.pid(name))
            self._commands[name] = _command_line(pids[-1])
            assert str(self.folder) in " ".join(self._commands[name]), f"{name} is not running"
            os.killpg(pids[-1], signal.SIGKILL)
            if name in MEMBERS:
                pids.append(int((self.disk(name) / "etcd.pid").read_text()))
        eventually(f"{names} end", lambda: all(map(_has_ended, pids)))

    def start(self, *names: str, options=()):
        for name in names:
            command, log = [*self._commands[name], *options], self.folder / f"logs/{name}.log"
            process = self._spawn(command, log, start_new_session=True)
            (self.folder / f"pids/{name}.pid").write_text(f"{process.pid}\n")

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

    A test can read and relay its traffic, and can signal the `processes`, which are kept by name.
    """

    def __init__(self, clean_up: ExitStack, folder: Path, nodes: int, etcd_options, node_options):
        self._clean_up, self.folder, self.processes, self._commands = clean_up, folder, {}, {}
        folder.mkdir()
        self.etcd, peer, *self.addresses = (self.reserve_address() for _ in range(nodes + 2))
        etcd = ["etcd", "--data-dir", folder / "etcd", f"--initial-cluster=default=http://{peer}"]
        etcd += [f"--{it}-client-urls=http://{self.etcd}" for it in ("listen", "advertise")]
        etcd += [f"--{it}-peer-urls=http://{peer}" for it in ("listen", "initial-advertise")]
        self._commands["etcd"] = [*etcd, *etcd_options]
        for number, address in enumerate(self.addresses):
            name = f"node-{number}"
            node = [PROGRAM, "node", "--dir", folder / name, "--name", name, "--host", name]
            node += ["--etcd", self.etcd, "--listen", address, "--memory", "256MiB", "--threads", 1]
            self._commands[name] = [*node, *node_options]
        self.nodes = list(self._commands)[1:]
        for name in self._commands:
            self.start(name)
        self.connection = write_connection(folder / "connection.toml", self.addresses)
        eventually("every node is up", lambda: self._count_nodes_up() == nodes)

    def start(self, name: str, **changed):
        """Starts a process. `changed` gives some of its options other values, as in `dir=...`."""
        command = list(self._commands[name])
        for option, value in changed.items():
            command[command.index(f"--{option}") + 1] = value
        # Like Python, the process then ignores the signal for a file that has reached its limit.
        log = self.folder / f"{name}.log"
        self.processes[name] = self._spawn(command, log, restore_signals=False)

    def kill(self, *names: str):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def etcdctl(self, *arguments, stdin: str = "") -> subprocess.CompletedProcess:
        command = ["etcdctl", "--endpoints", self.etcd, "--command-timeout=60s", *arguments]
        return subprocess.run(command, input=stdin, capture_output=True, text=True)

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
