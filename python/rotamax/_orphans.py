"""Finds the files of a run whose program went with its machine, or with Ray's head.

Nobody has said that such an *orphaned* run's models are no longer wanted, so the next `start` takes
its nodes' folders over, as if they were a backup, and recovers a new etcd from them.
"""

import fcntl
import json
import os
import shutil
import socket
import subprocess
import time
import warnings
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import ray

from . import errors
from ._client import Client
from ._keeper import PLACE_FILE, has_keeper, parent_folder, pinned_to, tethered, write_place


@dataclass(frozen=True, order=True)
class NodeFolder:
    """A node's folder, and what its keeper has written there about it."""

    run: str
    node: str
    address: str
    port: int
    nodes: int
    """How many nodes the run was started with."""
    owner: str
    """Ray's id of the machine on which the run's program ran."""
    path: Path


def take_over(
    root: str | None, machines: Mapping[str, str], homes: list[str], owner: str
) -> list[NodeFolder]:
    """Claims an orphaned run that fits on `homes`, and returns its folders, if there is one.

    `machines` has the address of each of Ray's live machines, by its id. `homes` has an address
    for each node that is to be started.
    """
    folders = sorted(it for at in set(machines.values()) for it in _on(at, _idle_folders, root))
    for run in sorted({folder.run for folder in folders}):
        own = [folder for folder in folders if folder.run == run]
        if any(folder.owner in machines for folder in own):
            continue
        addresses = [folder.address for folder in own]
        # Everything is on two machines, so the run can do without one node.
        missing = own[0].nodes - len({folder.node for folder in own})
        if missing > 1 or any(addresses.count(it) > homes.count(it) for it in addresses):
            warnings.warn(
                f"the files of {run}, whose program was lost, stay in {own[0].path.parent} on "
                f"{', '.join(sorted(set(addresses)))}. To get its jobs back, start at least "
                f"{max(own[0].nodes, len(own))} nodes on the machines that it had",
                stacklevel=3,
            )
        elif all(_on(folder.address, _claim, folder, owner) for folder in own):
            for address in set(machines.values()):
                _on(address, _delete_the_rest, root, run)
            return own
    return []


def give_back(
    root: str | None, folders: list[NodeFolder], addresses: set[str], actors: list[Any]
) -> None:
    """Makes a run an orphan again. It ends its actors, and takes them out of the list."""
    while actors:
        ray.kill(actors.pop())
    for address in addresses:
        with suppress(ray.exceptions.RayError):
            _on(address, _release, root, folders)
    named: list[Any] = ray.util.list_named_actors(all_namespaces=True)
    for sweeper in named:
        if sweeper["namespace"] == folders[0].run:
            ray.kill(ray.get_actor(**sweeper))


def _release(root: str | None, folders: list[NodeFolder]) -> None:
    """Gives this machine's folders to the former owner, with any new one, as it may have copies."""
    address, parent, run = ray.util.get_node_ip_address(), parent_folder(root), folders[0].run
    while has_keeper(parent, run):
        time.sleep(0.2)
    for path in parent.glob(f"{run}-*-{address}/{PLACE_FILE}"):
        former = {"owner": folders[0].owner, "nodes": folders[0].nodes}
        write_place(path.parent, json.loads(path.read_text()) | former)


def recover(folders: list[NodeFolder], credentials: Path, timeout_seconds: float) -> None:
    """Waits for the nodes that have these folders, and fills the new etcd from them."""
    deadline = time.monotonic() + timeout_seconds
    while silent := [folder.address for folder in folders if not _is_listening(folder)]:
        if time.monotonic() > deadline:
            raise errors.UnavailableError(f"the node on {silent[0]} has not started")
        time.sleep(0.2)
    # Every disk that is left is there. The option covers the one that may not be, and new nodes.
    places = "--cluster", str(credentials), "--credentials", str(credentials)
    command = tethered(["cluster", "recover", "--force", *places])
    while (done := subprocess.run(command, capture_output=True, text=True)).returncode or (
        # New nodes may have begun a cluster that has yet to meet the old ones.
        not _have_joined(folders, credentials)
    ):
        if time.monotonic() > deadline:
            raise errors.UnavailableError(f"{folders[0].run} cannot be recovered: {done.stderr}")
        time.sleep(0.2)


def _is_listening(folder: NodeFolder) -> bool:
    with suppress(OSError), socket.create_connection((folder.address, folder.port), timeout=5):
        return True
    return False


def _have_joined(folders: list[NodeFolder], credentials: Path) -> bool:
    with suppress(errors.RotamaxError):
        up = {node["name"] for node in Client(credentials).nodes() if node["up"]}
        return all(f"{folder.node}@{folder.address}" in up for folder in folders)
    return False


def _on(address: str, function: Callable[..., Any], *arguments: Any) -> Any:
    task = ray.remote(function).options(**pinned_to(address))
    return ray.get(task.remote(*arguments), timeout=300)


def _idle_folders(root: str | None) -> list[NodeFolder]:
    """Lists this user's folders on this machine, of the runs that have no keeper here."""
    address, parent, found = ray.util.get_node_ip_address(), parent_folder(root), []
    for path in parent.glob(f"rotamax-*-node-*-{address}"):
        with suppress(OSError, ValueError, TypeError):
            folder = NodeFolder(**json.loads((path / PLACE_FILE).read_text()), path=path)
            if path.lstat().st_uid == os.getuid() and not has_keeper(parent, folder.run):
                found.append(folder)
    return found


def _claim(folder: NodeFolder, owner: str) -> bool:
    """Gives a folder a new owner. Returns false if another program has just done so."""
    with (folder.path / "claim.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        place = json.loads((folder.path / PLACE_FILE).read_text())
        if place["owner"] != folder.owner:
            return False
        write_place(folder.path, place | {"owner": owner})
        return True


def _delete_the_rest(root: str | None, run: str) -> None:
    """Deletes the folders of a run's etcd members and its program's keys, which are made anew."""
    for path in parent_folder(root).glob(f"{run}-etcd-*-{ray.util.get_node_ip_address()}"):
        shutil.rmtree(path)
    for path in parent_folder(None).glob(f"{run}-*/connection.toml"):
        shutil.rmtree(path.parent, ignore_errors=True)
