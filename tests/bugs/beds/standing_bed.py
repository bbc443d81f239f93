"""A standing cluster whose nodes are started one by one, with its records in a `--state`. Call
`isolate` first."""

import itertools
import os
import random
import shutil
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import bed
from bed import SCRATCH, attempt, no_case, on_exit, run, until

PRESENT = bed.ROTAMAX
_ports = itertools.count(20000, 100)


def program(version):
    found = Path(os.environ.get("ROTAMAX_RELEASES", "/nowhere"), f"rotamax-{version}")
    return (
        str(found)
        if found.exists()
        else no_case(f"this needs rotamax-{version} in $ROTAMAX_RELEASES")
    )


@contextmanager
def release(version):
    """Within this block, every command runs that release's program."""
    bed.ROTAMAX = program(version) if version else PRESENT
    try:
        yield
    finally:
        bed.ROTAMAX = PRESENT


def listings(path, rows=3000, classes=12, seed=1):
    """A CSV file with the columns `label` and `title`. The titles have punctuation, digits and
    repeated words."""
    draw = random.Random(seed)
    with open(path, "w") as file:
        file.write("label,title\n")
        for _ in range(rows):
            label = draw.randrange(classes)
            words = [
                f"w{label + draw.randrange(4)}",
                f"x{draw.randrange(200)}",
                f"{draw.randrange(30)}-pack",
                "new!" * draw.randrange(2),
            ]
            file.write(f"c{label},{' '.join(words + words[: draw.randrange(2)]).strip()}\n")
    return path


class Standing:
    """`records` are the options that say where the records are. They default to a folder `state` of
    its own."""

    def __init__(self, name="standing", nodes=3, records=None, options=(), most=8, memory_mib=256):
        self.folder, self.port, self.processes, self.options = (
            SCRATCH / name,
            next(_ports),
            {},
            options,
        )
        self.folder.mkdir(mode=0o700)
        self.memory = memory_mib << 20
        self.state, self.nodes = self.folder / "state", list(range(nodes))
        self.records = records or ["--state", self.state]
        self.credentials = self.folder / "credentials"
        addresses = ",".join(map(self.address, range(most)))
        run(
            "credentials",
            "--out",
            self.credentials,
            "--etcd",
            f"127.0.0.1:{self.port + 50}",
            "--nodes",
            addresses,
        )
        self.connection = self.credentials / "connection.toml"
        on_exit(self.stop)

    def address(self, node):
        return f"127.0.0.1:{self.port + node}"

    def dir(self, node):
        return self.folder / f"node-{node}"

    def log(self, node):
        return (self.folder / f"node-{node}.log").read_text(errors="replace")

    def spawn(self, key, *words):
        """A node's memory is enforced as in the manual's systemd unit."""
        limit = ["prlimit", f"--data={self.memory}"] if words[0] == "node" else []
        with open(
            self.folder / f"{key if isinstance(key, str) else f'node-{key}'}.log", "a"
        ) as log:
            self.processes[key] = subprocess.Popen(
                [*limit, bed.ROTAMAX, *map(str, words)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def use_etcd(self):
        """Starts an etcd of one member, which the nodes use from their next start."""
        address = f"127.0.0.1:{self.port + 50}"
        self.spawn(
            "etcd",
            "etcd",
            "--dir",
            self.folder / "etcd",
            "--credentials",
            self.credentials,
            "--etcd",
            address,
            "--advertise",
            address,
        )
        self.records = ["--etcd", address]

    def start(self, *nodes):
        for node in nodes or self.nodes:
            self.spawn(
                node,
                "node",
                *self.records,
                "--credentials",
                self.credentials,
                "--dir",
                self.dir(node),
                "--name",
                f"node-{node}",
                "--host",
                f"host-{node}",
                "--listen",
                self.address(node),
                "--memory",
                self.memory,
                "--disk",
                "1GiB",
                "--threads",
                1,
                *self.options,
            )

    def stop(self, *keys):
        for key in keys or list(self.processes):
            if process := self.processes.pop(key, None):
                process.send_signal(signal.SIGTERM if key == "etcd" else signal.SIGKILL)
                process.wait()

    def stop_nodes(self):
        for key in [it for it in self.processes if it != "etcd"]:
            self.stop(key)

    def attempt(self, *words, **options):
        return attempt(*words, "--cluster", self.connection, **options)

    def ask(self, *words, **options):
        return bed.ask(*words, "--cluster", self.connection, **options)

    def status(self):
        call = self.attempt("cluster", "status", "--json", timeout=40)
        return call.json if call.status == 0 else {}

    def wait_for(self, count, seconds=60):
        """Waits until so many nodes are up."""

        def up():
            return sum(it["state"] == "up" for it in self.status().get("nodes", []))

        return until(lambda: up() >= count, seconds) or no_case(f"{count} nodes did not come up")

    def leader(self):
        return int(self.status()["leader"].removeprefix("node-"))

    def recover(self, *options, timeout=90):
        return self.attempt(
            "cluster", "recover", "--credentials", self.credentials, *options, timeout=timeout
        )

    def lose(self, *paths):
        for path in paths:
            shutil.rmtree(path)
