"""What the reproductions of storage, etcd and recovery share, on top of `bed`."""

import json
import os
import re
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from bed import ROTAMAX, Cluster, ask, attempt, isolate, no_case, on_exit, synth, until

# These scripts stop and restart processes, and another cluster must not take their ports meanwhile.
isolate()
MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


class Store(Cluster):
    """A local cluster whose processes can also be started one at a time, and whose disks and etcd
    can be inspected."""

    def __init__(self, nodes=3, *options, **named):
        super().__init__(nodes, *options, **named)
        self.commands = {}
        self.remember()
        self.ports = dict(
            zip(
                MEMBERS,
                json.loads((self.folder / "cluster.json").read_text())["etcd_ports"],
                strict=False,
            )
        )

    def remember(self):
        self.nodes = sorted(path.name for path in (self.folder / "nodes").iterdir())
        for name in filter(self.alive, self.nodes + MEMBERS):
            self.commands[name] = (
                Path(f"/proc/{self.pid(name)}/cmdline").read_text().split("\0")[1:-1]
            )

    def start(self, *names, **changed):
        """Starts processes as `cluster up` did. `changed` replaces the values of options, as in
        `dir="other"`."""
        for name in names:
            words = list(self.commands[name])
            for option, value in changed.items():
                words[words.index(f"--{option}") + 1] = str(value)
            with open(self.folder / "logs" / f"{name}.log", "a") as log:
                child = subprocess.Popen(
                    [ROTAMAX, *words],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            (self.folder / "pids" / f"{name}.pid").write_text(f"{child.pid}\n")
            on_exit(lambda child=child: child.poll() is None and os.killpg(child.pid, 9))
        return child

    def stop(self, *names):
        """Kills processes, and waits for the etcd that a member started too."""
        self.kill(*names)
        for name in set(names) & set(MEMBERS):
            with suppress(OSError):
                process = Path(f"/proc/{int((self.dir(name) / 'etcd.pid').read_text())}/cmdline")
                until(lambda process=process: not process.read_text(), 20)

    def wipe(self, *names):
        self.stop(*names)
        for name in names:
            shutil.rmtree(self.dir(name))

    def must_be_up(self, *options):
        call = self.up(*options)
        if call.status != 0:
            no_case(f"set-up: `cluster up` failed: {call.said}")
        self.remember()

    def copies(self, nodes=None):
        """{hash: {node: path}} for the saved copies on the nodes' disks."""
        found = {}
        for node in nodes or self.nodes:
            for path in (self.dir(node) / "objects").glob("*.saved"):
                found.setdefault(path.name.split(".")[0], {})[node] = path
        return found

    def settle(self, nodes=None, most=2):
        """Waits until every object has from two to `most` copies on these nodes, and none is
        being removed. Returns the copies."""

        def settled():
            copies = self.copies(nodes)
            time.sleep(2)
            return (
                copies == self.copies(nodes)
                and all(2 <= len(holders) <= most for holders in copies.values())
                and copies
            )

        return until(settled, 90) or no_case("the copies did not settle at two of each")

    def etcdctl_command(self, *words, members=MEMBERS):
        keys = self.folder / "credentials"
        endpoints = ",".join(f"https://127.0.0.1:{self.ports[name]}" for name in members)
        return [
            "env",
            "ETCDCTL_API=3",
            "etcdctl",
            f"--endpoints={endpoints}",
            f"--cacert={keys}/ca.pem",
            f"--cert={keys}/node.pem",
            f"--key={keys}/node.key",
            *map(str, words),
        ]

    def etcdctl(self, *words, members=MEMBERS):
        """Its output, or None if it fails."""
        done = subprocess.run(
            self.etcdctl_command(*words, members=members),
            capture_output=True,
            text=True,
            errors="replace",
        )
        return done.stdout if done.returncode == 0 else None

    def record(self, key, members=MEMBERS):
        """The text of `rotamax/KEY` in etcd, which is empty if there is no such key or no
        answer."""
        return (
            self.etcdctl("get", f"rotamax/{key}", "--print-value-only", members=members) or ""
        ).strip()

    def catalogue(self, job):
        """The hash of a part of the job's catalogue. Every query needs it, and for uploaded data it
        cannot be made again."""
        return re.search(r'"catalogue".*?([0-9a-f]{64})', self.record(f"state/jobs/{job}/data"))[1]

    def flip_bit(self, member, key, before):
        """Flips one bit of a record in one member's database. It changes the digit that follows the
        regular expression `before`."""
        value = self.record(key).encode()
        at = re.search(before.encode(), value).end()
        digit = int(value[at : at + 1])
        flipped = value[:at] + str(digit & (digit - 1) if digit else 1).encode() + value[at + 1 :]
        database = self.dir(member) / "data/member/snap/db"
        until(lambda: value in database.read_bytes(), 20) or no_case(
            "the record is not in the member's database"
        )
        self.stop(member)
        with open(database, "r+b") as file:
            # All but one are in free pages.
            for found in list(re.finditer(re.escape(value), file.read())):
                file.seek(found.start())
                file.write(flipped)
        self.start(member)
        until(lambda: self.votes(member), 60)

    def elections(self):
        """Restarts the nodes 30 times, with a recovery if one is asked for. Each node picks an etcd
        member at random."""
        for election in range(1, 31):
            self.stop(*self.nodes)
            if self.up().status != 0:
                attempt("cluster", "recover", timeout=90)
            yield election

    def votes(self, member):
        return self.etcdctl("get", "/", members=[member]) is not None

    def leader(self):
        return until(lambda: self.status().get("leader"), 60) or no_case(
            "the cluster has no leader"
        )


def train(*options, epochs=3):
    """Runs a small job on uploaded data to its end, and returns its number."""
    if not Path("data").exists():
        synth(classes=100)
    return ask("submit", "data/train", "--epochs", epochs, "--wait", *options)["job"]


def predict(job, timeout=60):
    return attempt("predict", job, "data/test.svm", timeout=timeout)


def answers(job):
    """The job's predictions, which the set-up needs."""
    call = predict(job)
    return (
        call.out
        if call.status == 0 and call.out
        else no_case(f"set-up: `predict` failed: {call.said}")
    )
