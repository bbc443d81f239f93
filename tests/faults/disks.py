"""Records when each copy comes and goes on one node's disk. The format is in docs/records.md."""

import ctypes
import os
import select
import struct
import threading
import time
from pathlib import Path

from blake3 import blake3

from .record import Recorder, spawn

_libc = ctypes.CDLL(None, use_errno=True)
_CLOSE_WRITE, _MOVED_FROM, _MOVED_TO, _CREATE, _DELETE = 0x8, 0x40, 0x80, 0x100, 0x200
_OVERFLOW = 0x4000
_PAGE_BYTES, _CRC_BYTES = 4096, 4


def digest_of(name: str) -> str:
    return name.split(".")[0]


def is_durable(name: str) -> bool:
    """Whether the name is that of a copy that claims to have been fsynced."""
    parts = name.split(".", 2)
    return len(parts) == 3 and (parts[2] == "saved" or parts[2].startswith("upload-"))


def digest_in(content: bytes) -> str:
    """The hash of the object in a copy's file."""
    pages = -(-len(content) // (_PAGE_BYTES + _CRC_BYTES))
    return blake3(content[: len(content) - pages * _CRC_BYTES]).hexdigest()


def _intact_since(path: Path) -> float | None:
    """When the file last changed, or None if its bytes are not those that its name promises."""
    with open(path, "rb") as file:
        content = file.read()
        status = os.fstat(file.fileno())
    # The ctime is when it got its name, unless it was removed while we read it.
    changed = status.st_ctime if status.st_nlink else status.st_mtime
    return changed if digest_in(content) == digest_of(path.name) else None


class DiskWatcher:
    """Uses inotify, because polling would miss the copies of a short epoch."""

    def __init__(self, recorder: Recorder, node: str, objects: Path):
        self._recorder, self._node, self._objects = recorder, node, objects
        self._inotify = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        self._drained_at = time.time()
        self._copies = set()
        self.listeners = []
        self.lock = threading.RLock()  # Hold it to change the disk under the watcher.
        self.scan()
        spawn(self._follow)

    def copies(self) -> set[str]:
        self.drain()
        return self._copies.copy()

    def scan(self):
        """Reads the whole disk again: after a fault, and at the end."""
        with self.lock:
            self.drain()
            self._objects.mkdir(parents=True, exist_ok=True)
            mask = _CLOSE_WRITE | _MOVED_FROM | _MOVED_TO | _CREATE | _DELETE
            if _libc.inotify_add_watch(self._inotify, bytes(self._objects), mask) < 0:
                raise OSError(ctypes.get_errno(), f"cannot watch {self._objects}")
            copies, damaged = self.read()
            self._copies = set(copies)
            self._recorder.add("scan", node=self._node, copies=copies, damaged=damaged)

    def read(self) -> tuple[dict[str, float], list[str]]:
        """The intact copies, each with its age, and the damaged ones."""
        copies, damaged = {}, []
        for name in filter(is_durable, os.listdir(self._objects)):
            try:
                if since := _intact_since(self._objects / name):
                    copies[name] = since
                else:
                    damaged.append(name)
            except FileNotFoundError:
                pass
        return copies, damaged

    def _follow(self):
        while True:
            select.select([self._inotify], [], [], 0.05)
            self.drain()

    def drain(self):
        with self.lock:
            while True:
                now = time.time()
                try:
                    buffer = os.read(self._inotify, 1 << 20)
                except BlockingIOError:
                    self._drained_at = now
                    return
                for mask, name in _events(buffer):
                    if is_durable(name):
                        self._handle(mask, name)

    def _handle(self, mask: int, name: str):
        if mask & (_DELETE | _MOVED_FROM):
            self._copies.discard(name)
            self._recorder.add("gone", node=self._node, name=name)
        elif name not in self._copies:
            try:
                since = _intact_since(self._objects / name)
            except FileNotFoundError:
                # Written and removed while we were busy. It came after our last look.
                since = None if mask & _CREATE else self._drained_at
            if since:
                self._copies.add(name)
                self._recorder.add("copy", node=self._node, name=name, since=since)
                for listener in list(self.listeners):
                    listener(self._node, name)


def _events(buffer: bytes):
    at = 0
    while at < len(buffer):
        _, mask, _, length = struct.unpack_from("iIII", buffer, at)
        assert not mask & _OVERFLOW, "inotify dropped events, so the record has a hole"
        yield mask, buffer[at + 16 : at + 16 + length].rstrip(b"\0").decode()
        at += 16 + length
