"""The cluster under test: six nodes and three etcd members, each on a simulated machine."""

import json
import random
import re
import signal
import time
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

from . import record
from .checks.run import job_key
from .clients import Client, Traffic
from .datasets import DENSE, TABLE, TEXT, DataSets, Spec
from .disks import DiskWatcher, digest_of
from .history import History
from .hosts import Host, Network, run
from .logs import LOG_FILTER, LogWatcher
from .record import STATE, Recorder, wait_for

MIB = 1 << 20
# This is many times what it takes to notice a fault, elect a leader, load slices and train an
# epoch.
PROGRESS_LIMIT_SECONDS = 90
# The links are slow, so that an epoch takes about a second without needing much arithmetic.
LINK_RATE = "60Mbit"
SPECS = [
    Spec(rows=12_000, features=3000, classes=256, epochs=8, part_rows=400),
    Spec(rows=12_000, features=3000, classes=256, epochs=5, seed=1, block_width=8, exact=1),
    Spec(rows=3_000, features=1000, classes=100, epochs=12, block_width=4),
    Spec(rows=6_000, features=1000, classes=100, epochs=8, form=DENSE, part_rows=400),
    Spec(rows=6_000, features=3000, classes=256, epochs=8, form=TABLE),
    Spec(rows=6_000, features=3000, classes=256, epochs=8, form=TEXT, part_rows=400),
]
# No node has room for this data (25 MB), but half of the nodes together do.
_MEDIUM = Spec(rows=100_000, features=20_000, classes=256, epochs=8, block_width=8, nnz=40)
# The leader gives a small job one slice, so that its class blocks never travel between nodes. This
# job needs several slices.
MULTI_SLICE = replace(_MEDIUM, features=3000, epochs=30, block_width=16, part_rows=4000)
MEDIUM_SPECS = [replace(_MEDIUM, part_rows=2000), replace(_MEDIUM, exact=1)]


class Cluster:
    """The machines of one scenario, their recorders and their users.

    The `expect` methods record what a scenario demands. The checker later reports each expectation
    that was not met.
    """

    def __init__(self, binary: Path, folder: Path, seed: int):
        self.binary, self.folder, self.rng = binary, folder, random.Random(seed)
        self.recorder = Recorder(folder, "record")
        self.scratch, logs = folder / "scratch", folder / "logs"
        self.scratch.mkdir()
        logs.mkdir()
        run("mount", "-t", "tmpfs", "scratch", self.scratch)
        self.faults = 0
        self.node_options = []  # More options for every node, which `start` passes on.
        self.zones: dict[Host, str] = {}  # The `--zone` of each node that is to have one.
        self._has_multi_slice_jobs = False
        self.rollbacks: list[Host] = []
        self.filled: set[Host] = set()
        self.network = Network()
        where = (self.network, self.scratch, logs, self.recorder)
        self.nodes = [Host(f"node-{n}", *where) for n in range(6)]
        self.members = [Host(f"etcd-{n}", *where) for n in range(3)]
        self.hosts = self.nodes + self.members
        self._credentials = self.scratch / "credentials"
        self._etcd = ",".join(f"{member.address}:2379" for member in self.members)
        self._addresses = [f"{node.address}:7470" for node in self.nodes]
        contacts = ["--etcd", self._etcd, "--nodes", ",".join(self._addresses)]
        run(binary, "credentials", "--out", self._credentials, *contacts)
        self.watchers = {
            node: DiskWatcher(self.recorder, node.name, self.objects(node)) for node in self.nodes
        }
        self.logs = LogWatcher([node.log for node in self.nodes])
        self.history = History(self.recorder, self._etcd.split(","), self._credentials)
        self.datasets = DataSets(binary, self.scratch, seed)
        connection = self._credentials / "connection.toml"
        self.client = Client(binary, connection, self.datasets, self.recorder)
        self.traffic = Traffic(self.client, seed)

    def start(self, memory_bytes=64 * MIB, disk_bytes=600 * MIB, link_rate=LINK_RATE):
        """Starts every process. Nodes that are running are restarted with these budgets."""
        for node in self.nodes:
            node.kill()
        for host in self.hosts:
            common = ["--dir", host.disk.path / "dir", "--etcd", self._etcd]
            common += ["--credentials", self._credentials]
            if host in self.members:
                host.command = [self.binary, "etcd", *common, "--advertise", f"{host.address}:2379"]
            else:
                host.command = ["env", f"ROTAMAX_LOG={LOG_FILTER}", f"TMPDIR={host.home}"]
                host.command += ["prlimit", f"--data={memory_bytes}", self.binary, "node", *common]
                host.command += ["--listen", f"{host.address}:7470", "--link-rate", link_rate]
                host.command += ["--name", host.name, "--host", host.name, "--threads", 1]
                host.command += ["--memory", memory_bytes, "--disk", disk_bytes]
                host.command += ["--data-root", self.scratch, "--output-root", self.scratch]
                host.command += self.node_options
                host.command += ["--zone", self.zones[host]] if host in self.zones else []
                about = {"node": host.name, "host": host.name, "memory_bytes": memory_bytes}
                self.recorder.add("machine", **about)
            host.start()
        self.expect_all_up()

    def start_with_traffic(self, specs=SPECS):
        """Starts the cluster, three users and three observers, and waits for some commits."""
        self.start()
        pinned = [self.client_of(node) for node in self.nodes[:2]]
        self.traffic.start(specs, users=2, observers=[self.client, *pinned])
        self.traffic.add_user("spread", [MULTI_SLICE])
        self._has_multi_slice_jobs = True
        self.expect_progress("at first")

    def start_with_replicated_slices(self):
        """Starts the cluster with only one user, so that each job has every node."""
        self.start(link_rate="300Mbit")
        pinned = [self.client_of(node) for node in self.nodes[:2]]
        self.traffic.start(
            MEDIUM_SPECS, 1, observers=[self.client, *pinned], sets_replica_count=False
        )
        self.expect_progress("at first")

    def finish(self):
        """Lets the jobs end, reads each one out, and stops the cluster. Heal every fault first."""
        self.expect_all_up()
        self.traffic.finish()
        self.expect_no_leaked_copies(".saved")
        self.traffic.read_out()
        for node in self.nodes:
            node.signal(signal.SIGSTOP)
        for host in self.hosts:
            host.kill()
            panics = self._unexplained_panics(host)
            self.expect(f"{host} does not panic: {panics[:3]}", not panics)
        for watcher in self.watchers.values():
            watcher.scan()

    def _unexplained_panics(self, host: Host) -> list[str]:
        """Returns the panics in a host's log, except those with which etcd refuses a bad disk.

        etcd panics if its disk is full, and if its disk lacks writes that it had acknowledged.
        """
        log = host.log.read_text(errors="replace")
        ours = re.findall(r"panicked at.*\n.*|.*\n.*crashed this node", log)
        etcd = re.findall(r"^.*\npanic:.*", log, re.M)
        behind = [each for each in etcd if "panic: tocommit(" in each]
        full = [each for each in etcd if "no space left" in each and host in self.filled]
        others = [each for each in etcd if each not in behind + full]
        return ours + others + behind[self.rollbacks.count(host) :]

    def record_references(self):
        """Ends the record, and adds what the reference gives for each job and query in it."""
        for watcher in self.watchers.values():
            watcher.drain()
        self.recorder.close()
        calls = [event for event in record.load(self.folder) if event["kind"] == "call"]
        self.datasets.record_references(Recorder(self.folder, "references"), calls)

    # Queries of the cluster's state.

    def objects(self, node: Host) -> Path:
        return node.disk.path / "dir/objects"

    def client_of(self, node: Host, user: Client | None = None) -> Client:
        """Returns a client that knows only this node."""
        return (user or self.client).through(f"{node.address}:7470", self.scratch)

    def node(self, name: str | None) -> Host | None:
        return next((node for node in self.nodes if node.name == name), None)

    def leader(self) -> Host:
        leader = wait_for(lambda: self.node(self.history.leader()), PROGRESS_LIMIT_SECONDS)
        assert leader, "no node leads"
        return leader

    def others(self, *hosts: Host) -> list[Host]:
        return [host for host in self.hosts if host not in hosts]

    def placements(self, job: int | None = None) -> list[list[list[Host]]]:
        """Returns the replicas of each slice, for this job or for every job that has nodes."""
        ending = f"/{job}/placement" if job else "/placement"
        records = [value for key, value in self.history.state().items() if key.endswith(ending)]
        return [[list(map(self.node, it["replicas"])) for it in each["slices"]] for each in records]

    def replicated_placements(self, job: int | None = None) -> list[list[list[Host]]]:
        """Returns the placements with several slices, each of which has several replicas."""
        return [slices for slices in self.multi_slice_placements(job) if min(map(len, slices)) > 1]

    def replicas(self) -> list[list[Host]]:
        """Returns each job's slice replicas in the order of their slices, with each node once."""
        replicas = [list(dict.fromkeys(sum(slices, []))) for slices in self.placements()]
        return [nodes for nodes in replicas if nodes]

    def multi_slice_placements(self, job: int | None = None) -> list[list[list[Host]]]:
        """Returns the placements with several slices, each of which has a replica."""
        return [slices for slices in self.placements(job) if len(slices) > 1 and all(slices)]

    def worker(self) -> Host:
        """Picks a node that does not lead.

        It prefers one that holds a slice of a job with several slices, and then one that holds any.
        """
        leader = self.node(self.history.leader())
        idle = [node for node in self.nodes if node is not leader]
        in_several_slices = [
            node
            for slices in self.multi_slice_placements()
            for replicas in slices
            for node in replicas
        ]
        for wanted in (in_several_slices, sum(self.replicas(), [])):
            if busy := [node for node in idle if node in wanted]:
                return self.rng.choice(busy)
        return self.rng.choice(idle)

    def job_state(self, job: int, key: str):
        """Returns one of the job's records in etcd, or None. docs/records.md lists the keys."""
        return self.history.state().get(f"{STATE}jobs/{job}/{key}")

    def copies_of(self, digest: str) -> list[tuple[Host, str]]:
        return [
            (node, name)
            for node, watcher in self.watchers.items()
            for name in watcher.copies()
            if digest_of(name) == digest
        ]

    def rejections(self, owner: Host) -> int:
        """Counts how often the owner's work was refused, or the owner refused to pass it on."""
        named = (line for node in self.nodes for line in node.rejections())
        return len(owner.rejections()) + sum(f"work of {owner} " in line for line in named)

    # Expectations.

    def expect(self, that: str, ok) -> bool:
        self.recorder.add("expect", that=that, ok=bool(ok))
        return bool(ok)

    def expect_soon(self, that: str, condition, every: float = 0.05):
        """Waits for the condition and returns its value. If it never holds, the scenario ends."""
        value = wait_for(condition, PROGRESS_LIMIT_SECONDS, every)
        if not self.expect(f"within {PROGRESS_LIMIT_SECONDS} s, {that}", value):
            self.client.jobs()
            self.client.cluster_status()
            raise TimeoutError(that)
        return value

    def expect_progress(self, when: str):
        """Waits for two commits, because one may have been on its way before the fault.

        If one user's jobs always have several slices, only commits of such jobs count.
        """
        commits = []

        def count(key, value):
            job, kind, _ = job_key(key.removeprefix(STATE))
            if (
                kind == "epochs"
                and value
                and (self.multi_slice_placements(job) or not self._has_multi_slice_jobs)
            ):
                commits.append(key)

        with self.listening(self.history, count):
            self.expect_soon(f"epochs are committed {when}", lambda: len(commits) >= 2)

    def expect_all_up(self):
        def all_up():
            nodes = (self.client.cluster_status() or {}).get("nodes", [])
            up = {node["pid"] for node in nodes if node["state"] == "up"}
            return up == {node.pid for node in self.nodes}

        self.expect_soon("every node is up", all_up, every=0.3)

    def expect_members_caught_up(self):
        goal = self.history.revision
        self.expect_soon(
            "every etcd member has caught up",
            lambda: all(seen > goal for seen in self.history.seen.values()),
        )

    def expect_fresh_view(self):
        """Waits until our copy of etcd's state has everything that was committed before now."""
        history, now = self.history, time.time()
        self.expect_soon("etcd takes a write", lambda: history.last_tick[0] > now)
        _, revision = history.last_tick
        self.expect_soon("our watch shows it", lambda: history.revision >= revision)

    def expect_no_leaked_copies(self, kind: str):
        """Expects every copy with `kind` in its name to be deleted unless etcd names it."""

        def leaked():
            named = json.dumps(self.history.state())
            copies = (name for watcher in self.watchers.values() for name in watcher.copies())
            return [name for name in copies if kind in name and digest_of(name) not in named]

        # Our view of etcd may be a moment behind a `delete` that has just returned.
        self.expect_fresh_view()
        self.expect_members_caught_up()
        clean = wait_for(lambda: not leaked(), PROGRESS_LIMIT_SECONDS, every=0.3)
        left = [] if clean else leaked()
        self.expect(f"no copy stays that etcd does not name: {len(left)}, {left[:3]}", clean)

    @contextmanager
    def listening(self, source, listener):
        source.listeners.append(listener)
        try:
            yield
        finally:
            source.listeners.remove(listener)

    # What the faults use.

    def note(self, fault: str, victims=(), **more):
        """Records a fault."""
        self.faults += 1
        self.recorder.add("fault", fault=fault, victims=[host.name for host in victims], **more)

    def note_destroyed(self, node: Host, names, by_restart: bool, was_drained: bool = False):
        """Records that we destroyed these copies. That excuses their absence, but for a drain."""
        how = {"by_restart": by_restart, "was_drained": was_drained}
        self.recorder.add("destroyed", node=node.name, names=names, **how)

    @contextmanager
    def changing_disks(self, hosts: list[Host]):
        """Holds the hosts' disk watchers still while the block runs, and then reads the disks
        again.
        """
        watchers = [self.watchers[host] for host in hosts if host in self.watchers]
        with ExitStack() as locks:
            for watcher in watchers:
                locks.enter_context(watcher.lock)
                watcher.drain()
            yield
            for watcher in watchers:
                watcher.scan()

    def sleep(self, low: float, high: float):
        time.sleep(self.rng.uniform(low, high))
