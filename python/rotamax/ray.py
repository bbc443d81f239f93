"""Runs a rotamax cluster on a Ray cluster. Ray places and restarts processes, and moves no data."""

from __future__ import annotations

import ctypes
import os
import secrets
import shutil
import subprocess
import tempfile
import time
import weakref
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import count, cycle, islice
from pathlib import Path
from typing import Any, NamedTuple

import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from . import _native, _orphans, errors
from .__main__ import PROGRAM
from ._client import Client
from ._keeper import (
    Keeper,
    Process,
    Run,
    endpoint,
    free_ports,
    pinned_to,
    stop_all,
)
from ._supervisor import Node, Supervisor

__all__ = ["RayClient", "start"]

_MEMBERS = 3
# A client asks four addresses at a time, so one of those is always the relay's.
_NODES_FOR_CLIENTS, _RELAY_PORTS = 3, 3
_NODE_CREDENTIALS = "ca.pem", "client-ca.pem", "node.pem", "node.key"
_MEMBER_CREDENTIALS = *_NODE_CREDENTIALS, "etcd.pem", "etcd.key"


class _Machine(NamedTuple):
    id: str
    address: str
    cpus: int


class RayClient(Client):
    """A `Client` that owns its cluster. The cluster ends at `stop()`, or when this program does."""

    def __init__(self, folder: Path, keepers: list[Any]) -> None:
        self._keepers = keepers
        # The cluster outlives this object, since other clients may be using its `path`. So the
        # finalizer is tied to the class, and runs only when it is called or the program ends.
        self._stop = weakref.finalize(RayClient, _stop, folder, keepers, os.getpid())
        super().__init__(folder / "connection.toml")

    def stop(self) -> None:
        """Ends every process and deletes its files, so export what you want to keep first."""
        self._stop()

    def __enter__(self) -> RayClient:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def _wait_for_nodes(self, supervisor: Any, count: int, timeout_seconds: float) -> None:
        deadline, up = time.monotonic() + timeout_seconds, 0
        while True:
            counted = supervisor.unplaced.remote()
            asked = [keeper.failure.remote() for keeper in self._keepers]
            placed, silent = ray.wait(asked, num_returns=len(asked), timeout=1)
            if failure := next(filter(None, ray.get(placed)), None):
                raise errors.UnavailableError(f"a process cannot start; {failure}")
            unplaced = len(silent) or ray.get(counted)
            if not unplaced:
                with suppress(errors.UnavailableError):
                    up = sum(node["up"] for node in self.nodes())
            if up >= count:
                return
            if time.monotonic() > deadline:
                raise errors.UnavailableError(
                    f"Ray has found no room for {unplaced} processes; see `ray status`"
                    if unplaced
                    else f"only {up} of {count} nodes joined in {timeout_seconds} seconds"
                )
            time.sleep(0.2)


def start(
    *,
    memory: int | str,
    nodes: int | None = None,
    threads: int | None = None,
    folder: str | None = None,
    data_roots: Sequence[str] = (),
    node_options: Mapping[str, object] | None = None,
    # It lets a cluster run on one machine. It is off because one lost disk can then destroy both
    # copies. Turn it on only for trials. Its gain was not measured. journal/ray.md describes the
    # launcher, but does not cover this switch.
    simulated_hosts: bool = False,
    timeout_seconds: float = 300,
) -> RayClient:
    """Starts three etcd members and some nodes, and returns once they are all up.

    If an earlier program went with Ray's head or with its own machine, and left its nodes' files in
    `folder`, the new cluster has that program's jobs.

    memory
        Each node's hard memory budget, such as "8GiB". It is reserved from Ray.
    nodes
        The number of nodes. By default there is one on each machine that has CPUs.
    threads
        Each node's threads, which are reserved from Ray as CPUs. By default a machine's nodes
        share all of its CPUs.
    folder
        Where each machine keeps its files. Use a local disk. The default is its temporary folder.
    data_roots
        The folders that the nodes may be asked to read, by `submit(shared=True)`.
    node_options
        Further options of `rotamax node`, such as `{"disk": "100GiB"}`.
    simulated_hosts
        Treat each node as a machine of its own, to try things out. One disk may then hold both
        copies of a block.
    """
    if not ray.is_initialized():
        ray.init(address="auto")
    memory_bytes = _native.size_bytes(str(memory))
    machines = _machines()
    workers = [machine for machine in machines if machine.cpus >= (threads or 1)]
    node_homes = list(islice(cycle(workers), len(workers) if nodes is None else nodes))
    if len(node_homes if simulated_hosts else {home.address for home in node_homes}) < 2:
        raise errors.NoCapacityError(
            "everything is saved twice, which takes nodes on two machines with enough CPUs; "
            "to try things on one, pass nodes=2 and simulated_hosts=True"
        )
    member_homes = list(islice(cycle({m.address: m for m in machines}.values()), _MEMBERS))
    [caller] = (it for it in machines if it.id == ray.get_runtime_context().get_node_id())
    addresses = {machine.id: machine.address for machine in machines}
    left = _orphans.take_over(folder, addresses, [it.address for it in node_homes], caller.id)
    ports = _ports(member_homes + node_homes + [caller] * _RELAY_PORTS, [it.port for it in left])
    relay = [(caller, next(ports[caller.address])) for _ in range(_RELAY_PORTS)]
    members = [(home, next(ports[home.address])) for home in member_homes]
    node_places = _node_places(node_homes, left, ports)

    etcd = "--etcd", _endpoints(members)
    arguments = ["node", *etcd, f"--memory={memory_bytes}"]
    arguments += [f"--data-root={root}" for root in data_roots]
    arguments += [f"--{key.replace('_', '-')}={v}" for key, v in (node_options or {}).items()]
    run_name = left[0].run if left else f"rotamax-{secrets.token_hex(6)}"
    run = Run(run_name, ray.put(None), caller.id, len(node_places))
    listed = [place[1:] for place in node_places[:_NODES_FOR_CLIENTS]] + relay
    here = _credentials(run, *etcd, "--nodes", _endpoints(listed))
    client = RayClient(here, keepers := [])

    def read(files: Sequence[str]) -> dict[str, bytes]:
        return {name: (here / name).read_bytes() for name in files}

    def launch(kind: type, *given: Any, **placement: Any) -> Any:
        actor: Any = ray.remote(kind).options(max_restarts=-1, **placement)
        keepers.append(actor.remote(*given))
        return keepers[-1]

    try:
        for number, (home, port) in enumerate(members):
            member = Process(f"etcd-{number}", port, ["etcd", *etcd])
            keys = read(_MEMBER_CREDENTIALS)
            launch(Keeper, folder, run, keys, member, **pinned_to(home.address))
        sharing, wanted = Counter(node_homes), []
        for name, home, port in node_places:
            cpus = threads or max(home.cpus // sharing[home], 1)
            own = [*arguments, f"--threads={cpus}"]
            node = Process(name, port, own, memory_bytes, simulated_hosts)
            wanted.append(Node(node, cpus, home.address, home.id))
        supervisor = launch(
            Supervisor,
            wanted,
            folder,
            run,
            read(_NODE_CREDENTIALS),
            here,
            [port for _, port in relay],
            [port for _, port in members],
            num_cpus=0,
            scheduling_strategy=NodeAffinitySchedulingStrategy(caller.id, soft=False),
        )
        if left:
            _orphans.recover(left, here, timeout_seconds)
        client._wait_for_nodes(supervisor, len(wanted), timeout_seconds)
    except BaseException:
        if left:
            _orphans.give_back(folder, left, set(addresses.values()), keepers)
        client.stop()
        raise
    return client


def _machines() -> list[_Machine]:
    """Lists Ray's machines. The head comes first and gets an etcd member, as Ray needs it too."""
    alive = [node for node in ray.nodes() if node["Alive"]]
    alive.sort(
        key=lambda n: ("node:__internal_head__" not in n["Resources"], n["NodeManagerAddress"])
    )
    return [
        _Machine(node["NodeID"], node["NodeManagerAddress"], int(node["Resources"].get("CPU", 0)))
        for node in alive
    ]


def _node_places(
    homes: list[_Machine], left: list[_orphans.NodeFolder], ports: dict[str, Iterator[int]]
) -> list[tuple[str, _Machine, int]]:
    """Gives each node a name and a port. One that takes a folder over keeps those that it had."""
    taken = {folder.node for folder in left}
    names = (name for number in count() if (name := f"node-{number}") not in taken)
    places, unplaced = [], list(left)
    for home in homes:
        if folder := next((it for it in unplaced if it.address == home.address), None):
            unplaced.remove(folder)
            places.append((folder.node, home, folder.port))
        else:
            places.append((next(names), home, next(ports[home.address])))
    return places


def _ports(homes: list[_Machine], taken: list[int]) -> dict[str, Iterator[int]]:
    """Finds, for each machine's address, a free port for each process that will be there."""
    counts = Counter(home.address for home in homes)
    find: Any = ray.remote(free_ports)
    asked = {at: find.options(**pinned_to(at)).remote(counts[at], taken) for at in counts}
    return {address: iter(ray.get(ports)) for address, ports in asked.items()}


def _endpoints(places: list[tuple[_Machine, int]]) -> str:
    return ",".join(endpoint(machine.address, port) for machine, port in places)


def _credentials(run: Run, *arguments: str) -> Path:
    folder = Path(tempfile.mkdtemp(prefix=f"{run.name}-"))
    command = [str(PROGRAM), "credentials", "--out", str(folder), *arguments]
    made = subprocess.run(command, capture_output=True, text=True)
    if made.returncode:
        shutil.rmtree(folder)
        raise errors.IoError(made.stderr.strip())
    return folder


def _stop(folder: Path, keepers: list[Any], owner: int) -> None:
    # A forked child does not own its parent's cluster. Ray would even end the actors if the child
    # freed its handles to them, so it keeps those for good.
    if os.getpid() != owner:
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(keepers))
        return
    try:
        if ray.is_initialized():
            stop_all(keepers)
    finally:
        shutil.rmtree(folder, ignore_errors=True)
