"""Records when each copy comes and goes on one node's disk. The format is in docs/records.md."""

import ctypes
import os
import select
import struct
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from .record import Recorder, spawn

_AT_FDCWD = -100
_libc = ctypes.CDLL(None, use_errno=True)
_CLOSE_WRITE, _MOVED_FROM, _MOVED_TO, _CREATE, _DELETE = 0x8, 0x40, 0x80, 0x100, 0x200
_OVERFLOW = 0x4000
_PAGE_BYTES, _CRC_BYTES = 4096, 4


def digest_of(name: str) -> str:
    return name.split(".")[0]


def is_durable(name: str) -> bool:
    """Returns whether the name is that of a copy that claims to have been fsynced."""
    parts = name.split(".", 2)
    return len(parts) == 3 and (parts[2] == "saved" or parts[2].startswith("upload-"))


def digest_in(content: bytes) -> str:
    """Returns the hash of the object in a copy's file, which ends with a checksum for each page."""
    pages = -(-len(content) // (_PAGE_BYTES + _CRC_BYTES))
    return blake3(content[: len(content) - pages * _CRC_BYTES]).hexdigest()


def pack_of(name: str) -> str | None:
    """Returns the number of the pack that a copy shares with others, if it is in one."""
    numbers = name.split(".")[1].split("-") if "." in name else []
    return numbers[1] if len(numbers) == 4 else None


def range_of(name: str, file_bytes: int) -> range:
    """Returns the part of a file of this size that holds the named copy, with its checksums."""
    if pack_of(name) is None:
        return range(file_bytes)
    offset, size = (int(number, 16) for number in name.split(".")[1].split("-")[2:])
    return range(offset, offset + size + -(-size // _PAGE_BYTES) * _CRC_BYTES)


def stored_bytes(objects: Path) -> int:
    """Returns the bytes that a node stores.

    A pack counts for the size of its copies, and for every other page of it that is not a hole.
    """
    sizes, packs = {}, {}  # By inode, because a pack keeps its temporary name while it gets others.
    for name in os.listdir(objects):
        if pack := pack_of(name):
            packs.setdefault(pack, []).append(name)
        else:
            with suppress(FileNotFoundError):
                status = (objects / name).stat()
                sizes[status.st_ino] = status.st_size
    for names in packs.values():
        for name in names:
            with suppress(FileNotFoundError), open(objects / name, "rb", buffering=0) as file:
                copies = [range_of(each, 0) for each in names]
                sizes[os.fstat(file.fileno()).st_ino] = _bytes_in_pack(file.fileno(), copies)
                break
    return sum(sizes.values())


def _bytes_in_pack(pack: int, copies: list[range]) -> int:
    size, total, end = os.fstat(pack).st_size, 0, 0
    # OSError says that there is no more data.
    with suppress(OSError):
        while True:
            start = os.lseek(pack, end, os.SEEK_DATA)
            end = os.lseek(pack, start, os.SEEK_HOLE)
            for page in range(start, end, _PAGE_BYTES):
                stop = min(page + _PAGE_BYTES, size)
                named = sum(max(0, min(stop, c.stop) - max(page, c.start)) for c in copies)
                total += named or stop - page
    return total


def _read_intact(path: Path) -> os.stat_result | None:
    """Returns the file's status, or None if the copy's bytes do not have the hash in its name."""
    with open(path, "rb") as file:
        own = range_of(path.name, os.fstat(file.fileno()).st_size)
        content = os.pread(file.fileno(), len(own), own.start)
        status = os.fstat(file.fileno())
    if len(content) == len(own) and digest_in(content) == digest_of(path.name):
        return status
    if pack_of(path.name):
        path.stat()  # It is not damaged if it was removed, and its pack trimmed, while we read it.
    return None


def _last_change(status: os.stat_result) -> float:
    """Returns when the file got its last name. That is its ctime, unless it has been removed."""
    return status.st_ctime if status.st_nlink else status.st_mtime


def _created_at(path: Path) -> float:
    """Returns when the file was created, or 0 if that is not known. Only `statx` reports it."""
    status, birth_time, birth_offset = ctypes.create_string_buffer(256), 0x800, 80
    _libc.statx(_AT_FDCWD, bytes(path), 0, birth_time, status)
    seconds, nanoseconds = struct.unpack_from("qI", status, birth_offset)
    return seconds + nanoseconds / 1e9


class DiskWatcher:
    """Follows one node's disk with inotify, because polling would miss a short epoch's copies."""

    def __init__(self, recorder: Recorder, node: str, objects: Path):
        self._recorder, self._node, self._objects = recorder, node, objects
        self._inotify = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        self._drained_at = time.time()
        self._copies = set()
        self._removed = set()  # The names that have gone, and have not been made again.
        self._links = Counter()  # How many names each pack has been seen to get.
        self.listeners = []
        self.lock = threading.RLock()  # Hold it to change the disk under the watcher.
        self.scan()
        spawn(self._follow)

    def copies(self) -> set[str]:
        self.drain()
        return self._copies.copy()

    def scan(self):
        """Reads the whole disk again. That is needed after a fault, and at the end of a run."""
        with self.lock:
            self.drain()
            self._objects.mkdir(parents=True, exist_ok=True)
            mask = _CLOSE_WRITE | _MOVED_FROM | _MOVED_TO | _CREATE | _DELETE
            self._watch = _libc.inotify_add_watch(self._inotify, bytes(self._objects), mask)
            if self._watch < 0:
                raise OSError(ctypes.get_errno(), f"cannot watch {self._objects}")
            copies, damaged = self.read()
            self._copies = set(copies)
            self._recorder.add("scan", node=self._node, copies=copies, damaged=damaged)

    def look_away(self):
        """Records nothing more until the next `scan`."""
        with self.lock:
            _libc.inotify_rm_watch(self._inotify, self._watch)

    def read(self) -> tuple[dict[str, float], list[str]]:
        """Returns the intact copies with the time at which each was made, and the damaged ones."""
        copies, damaged = {}, []
        for name in filter(is_durable, os.listdir(self._objects)):
            try:
                if status := _read_intact(self._objects / name):
                    copies[name] = _last_change(status)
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
        """Records every change that inotify has queued."""
        with self.lock:
            while True:
                now = time.time()
                try:
                    buffer = os.read(self._inotify, 1 << 20)
                except BlockingIOError:
                    self._drained_at = now
                    return
                events = [(mask, name) for mask, name in _events(buffer) if is_durable(name)]
                self._links.update(pack_of(n) for mask, n in events if mask & (_CREATE | _MOVED_TO))
                for mask, name in events:
                    self._handle(mask, name)

    def _handle(self, mask: int, name: str):
        if mask & _CLOSE_WRITE and name in self._removed:
            # The file was removed while it was open, as a pack can be while it is trimmed.
            return
        self._removed.discard(name)
        if mask & (_DELETE | _MOVED_FROM):
            self._copies.discard(name)
            self._removed.add(name)
            self._recorder.add("gone", node=self._node, name=name)
        elif name not in self._copies:
            if since := self._arrival(mask, name):
                self._copies.add(name)
                self._recorder.add("copy", node=self._node, name=name, since=since)
                for listener in list(self.listeners):
                    listener(self._node, name)

    def _arrival(self, mask: int, name: str) -> float | None:
        """Returns when a new copy got its name, or None if it is not intact."""
        pack = pack_of(name)
        try:
            status = _read_intact(self._objects / name)
        except FileNotFoundError:
            # It was written and removed since we last looked. A new link is complete at once, but a
            # file that was created under its name may never have been.
            return None if mask & _CREATE and not pack else self._drained_at
        if status and pack and status.st_nlink < self._links[pack]:
            # Another copy in its pack has been removed, and that has changed the pack's times.
            return max(self._drained_at, _created_at(self._objects / name))
        return status and _last_change(status)


def _events(buffer: bytes):
    at = 0
    while at < len(buffer):
        _, mask, _, length = struct.unpack_from("iIII", buffer, at)
        assert not mask & _OVERFLOW, "inotify dropped events, so the record has a hole"
        yield mask, buffer[at + 16 : at + 16 + length].rstrip(b"\0").decode()
        at += 16 + length
