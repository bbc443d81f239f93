"""Decides on which of Ray's machines the nodes run. It keeps four rules:

- A node runs wherever it has a folder on a live machine, since that may hold a last copy.
- A node that runs nowhere gets a stand-in, on a machine where Ray has room.
- No machine gets all the nodes, since everything is saved on two machines.
- A stand-in that is no longer needed is drained, and its room goes back to Ray.
"""

import json
import logging
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from . import errors
from ._client import Client
from ._keeper import Keeper, Process, Run, pinned_to, stop_all, tethered
from ._relay import Relay

_STEP_SECONDS = 0.5
# A node gets a stand-in if its machine is alive, but could not run it for this long.
_START_SECONDS = 60
_DRAIN_PAUSE_SECONDS = 1.0, 60.0
_FORGET_SECONDS = 60
_NO_CAPACITY_STATUS = 3


@dataclass(frozen=True)
class Node:
    """One of the nodes that the user asked for, and its first machine."""

    process: Process
    cpus: int
    address: str
    machine_id: str


@dataclass
class _Place:
    """A machine on which a node has a folder."""

    address: str
    port: int
    keeper: Any = None
    reply: Any = None
    """The keeper's next reply. Ray fails it if the keeper dies."""
    due_at: float | None = None
    """When the node should be running. It is `None` while the machine is away."""
    is_running: bool = False
    retirement: Future[bool] | None = None
    drain_at: float = 0.0
    drain_pause: float = _DRAIN_PAUSE_SECONDS[0]

    def is_expected(self) -> bool:
        """Whether the node runs here, or should do so soon."""
        return self.is_running or time.monotonic() < (self.due_at or 0)

    def drop_keeper(self) -> None:
        if self.keeper is not None:
            ray.kill(self.keeper)
        self.keeper, self.reply, self.is_running = None, None, False


@dataclass
class _Slot:
    """A node and its places, oldest first."""

    node: Node
    places: list[_Place]
    spare: Any = None
    """A keeper without a process, which asks Ray for a stand-in's room."""
    spare_place: Any = None
    spare_avoids: set[str] = field(default_factory=set)

    def running(self) -> list[_Place]:
        return [place for place in self.places if place.is_running]

    def drop_spare(self) -> None:
        if self.spare is not None:
            ray.kill(self.spare)
        self.spare = None


class Supervisor:
    """The actor that owns the nodes' keepers. It runs on the machine of the user's program.

    If it dies, so do the keepers. Ray starts it again, and it finds their places in `folder`.
    """

    def __init__(
        self,
        nodes: list[Node],
        root: str | None,
        run: Run,
        credentials: dict[str, bytes],
        folder: Path,
        relay_ports: list[int],
        member_ports: list[int],
    ) -> None:
        self._keeper_arguments, self._member_ports = (root, run, credentials), member_ports
        self._connection, self._saved = folder / "connection.toml", folder / "places.json"
        places = [[(node.address, node.process.port)] for node in nodes]
        if self._saved.exists():
            places = json.loads(self._saved.read_text())
        self._slots = [
            _Slot(node, [_Place(*place) for place in own])
            for node, own in zip(nodes, places, strict=True)
        ]
        self._failure: str | None = None
        self._drains = ThreadPoolExecutor(len(nodes))
        self._lock, self._is_stopped = threading.Lock(), False
        Relay(ray.util.get_node_ip_address(), relay_ports, self._endpoints)
        threading.Thread(target=self._supervise, daemon=True).start()

    def failure(self) -> str | None:
        """Returns why a node last ended by itself, if one ever has."""
        return self._failure

    def unplaced(self) -> int:
        """Counts the nodes that run nowhere."""
        return sum(not slot.running() for slot in self._slots)

    def stop(self) -> None:
        """Ends the nodes and deletes their folders."""
        with self._lock:
            self._is_stopped = True
        for slot in self._slots:
            slot.drop_spare()
        stop_all([place.keeper for place in self._places() if place.keeper is not None])

    def _places(self) -> list[_Place]:
        return [place for slot in self._slots for place in slot.places]

    def _endpoints(self) -> list[tuple[str, int]]:
        return [(place.address, place.port) for place in self._places() if place.is_running]

    def _supervise(self) -> None:
        while True:
            with self._lock:
                if self._is_stopped:
                    return
                try:
                    self._step()
                except Exception:
                    logging.getLogger(__name__).exception("cannot place the nodes; trying again")
            time.sleep(_STEP_SECONDS)

    def _step(self) -> None:
        machines = {it["NodeID"]: it["NodeManagerAddress"] for it in ray.nodes() if it["Alive"]}
        alive = set(machines.values())
        for slot in self._slots:
            for place in slot.places:
                if place.address in alive:
                    if place.is_running or place.due_at is None:
                        place.due_at = time.monotonic() + _START_SECONDS
                    self._keep_running(slot.node, place)
                else:
                    place.due_at = None
                    place.drop_keeper()
        for slot in self._slots:
            if any(place.is_expected() for place in slot.places):
                slot.drop_spare()
            else:
                self._find_stand_in(slot, machines)
            self._retire_stand_ins(slot)

    def _new_keeper(self, node: Node, **placement: Any) -> Any:
        room = {"num_cpus": node.cpus, "memory": node.process.memory_bytes}
        keeper: Any = ray.remote(Keeper).options(**placement | room)
        return keeper.remote(*self._keeper_arguments)

    def _keep_running(self, node: Node, place: _Place) -> None:
        if place.keeper is None:
            placement = pinned_to(place.address)
            if place.address == node.address:
                # Several raylets may share an address.
                near = NodeAffinitySchedulingStrategy(node.machine_id, soft=True)
                placement["scheduling_strategy"] = near
            _start(node, place, self._new_keeper(node, **placement))
        elif _is_ready(place.reply):
            try:
                self._failure = ray.get(place.reply) or self._failure
            except ray.exceptions.RayError as error:
                if isinstance(error, ray.exceptions.RayTaskError):
                    self._failure = f"{place.address}: {error.cause}"
                place.drop_keeper()
            else:
                place.is_running, place.reply = True, place.keeper.failure.remote()

    def _find_stand_in(self, slot: _Slot, machines: dict[str, str]) -> None:
        others = ({it.address for it in other.places} for other in self._slots if other is not slot)
        crowded = set.intersection(*others)
        avoided = {machine for machine, address in machines.items() if address in crowded}
        if avoided != slot.spare_avoids:
            slot.drop_spare()
        if slot.spare is None:
            selector = {"ray.io/node-id": f"!in({','.join(avoided)})"} if avoided else {}
            slot.spare = self._new_keeper(slot.node, label_selector=selector)
            taken = [*self._member_ports, *(place.port for place in self._places())]
            slot.spare_place, slot.spare_avoids = slot.spare.free_place.remote(taken), avoided
        if not _is_ready(slot.spare_place):
            return
        try:
            place = _Place(*ray.get(slot.spare_place))
            neighbours = [it for it in self._places() if it.address == place.address]
            # On a machine that has just returned, the room is for the nodes with folders there.
            is_in_the_way = any(not it.is_running or it.port == place.port for it in neighbours)
            if place.address not in crowded and not is_in_the_way:
                self._set_places(slot, [*slot.places, place])
                _start(slot.node, place, slot.spare)
                slot.spare = None
        finally:
            slot.drop_spare()

    def _set_places(self, slot: _Slot, places: list[_Place]) -> None:
        """Saves the change first, so that no node has a folder that a restart would overlook."""
        every = (places if other is slot else other.places for other in self._slots)
        draft = self._saved.with_suffix(".new")
        draft.write_text(json.dumps([[(it.address, it.port) for it in own] for own in every]))
        draft.replace(self._saved)
        slot.places = places

    def _retire_stand_ins(self, slot: _Slot) -> None:
        now = time.monotonic()
        for place in slot.places:
            if place.retirement and place.retirement.done():
                outcome, place.retirement = place.retirement, None
                place.drain_at = now + place.drain_pause
                place.drain_pause = min(2 * place.drain_pause, _DRAIN_PAUSE_SECONDS[1])
                if outcome.exception():
                    # The node may be drained or ended. A restart puts it back to work.
                    place.drop_keeper()
                elif outcome.result():
                    place.drop_keeper()
                    self._set_places(slot, [it for it in slot.places if it is not place])
        for place in slot.running()[1:]:
            if not place.retirement and now >= place.drain_at and not self.unplaced():
                staying = {it.node.process.name_at(it.running()[0].address) for it in self._slots}
                name = slot.node.process.name_at(place.address)
                place.retirement = self._drains.submit(self._retire, name, place.keeper, staying)

    def _retire(self, name: str, keeper: Any, staying: set[str]) -> bool:
        """Drains a node and deletes its folder. Returns false if the cluster cannot spare it."""
        try:
            up = {node["name"] for node in Client(self._connection).nodes() if node["up"]}
        except errors.RotamaxError:
            return False
        if not up >= {name, *staying}:
            return False
        drain = self._command("drain", name)
        if drain.returncode == _NO_CAPACITY_STATUS:
            return False
        drain.check_returncode()
        ray.get(keeper.halt.remote())
        # `forget` refuses a node that still seems to be up, or that may have a last copy.
        deadline = time.monotonic() + _FORGET_SECONDS
        while (forget := self._command("forget", name)).returncode and time.monotonic() < deadline:
            time.sleep(_STEP_SECONDS)
        forget.check_returncode()
        ray.get(keeper.stop.remote())
        return True

    def _command(self, *words: str) -> subprocess.CompletedProcess[bytes]:
        command = tethered(["cluster", *words, "--cluster", str(self._connection)])
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True)


def _start(node: Node, place: _Place, keeper: Any) -> None:
    place.reply = keeper.start.remote(replace(node.process, port=place.port))
    place.keeper = keeper


def _is_ready(reply: Any) -> bool:
    return bool(ray.wait([reply], timeout=0)[0])
