"""Records what a run's state shows. Its log becomes `revision` events, as etcd's history does."""

import io
import json
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from blake3 import blake3

from ..record import HISTORY, LEADER, STATE, Recorder, spawn
from .places import Place

LOG = "state/records/log"
PINS = ("job.json", "inputs.json", "result.json")
_MARK, _HASH_BYTES = b"rotamax record log 1\n", 32
# So many of the newest entries are never removed, and so never written again.
_KEPT_ENTRIES = 16


@dataclass
class Entry:
    """One transaction of the log. docs/records.md has its form."""

    number: int
    id: int
    parent: int
    repeated: dict[str, bytes]
    changes: list[tuple[str, bytes | None]]

    @staticmethod
    def read(stored: bytes) -> "Entry":
        body = stored[len(_MARK) : -_HASH_BYTES]
        assert stored == _MARK + body + blake3(body).digest(), "an entry of the log is damaged"
        stream = io.BytesIO(body)

        def number() -> int:
            (byte,) = stream.read(1)
            return byte if byte < 128 else byte - 128 + (number() << 7)

        def string() -> bytes:
            return stream.read(number())

        entry = Entry(number(), number(), number(), {}, [])
        for _ in range(number()):
            key, value, _created_at, has_lease = string(), string(), number(), number()
            entry.repeated[key.decode()] = value
            if has_lease:
                number()
        for _ in range(number()):
            entry.changes.append((string().decode(), string() if number() else None))
        assert not stream.read(), "an entry of the log has a new form"
        return entry

    def changes_after(self, before: "Entry") -> list[list[object]]:
        keys = sorted(before.repeated | self.repeated)
        changed = [key for key in keys if before.repeated.get(key) != self.repeated.get(key)]
        # A transaction whose reply was lost is sent again, and then writes the same history.
        if self.changes and self.changes == before.changes and HISTORY not in changed:
            changed.append(HISTORY)
        changes = [(key, self.repeated.get(key)) for key in changed] + self.changes
        return [[key, _value(key, value)] for key, value in changes]


def _value(key: str, value: bytes | None) -> object:
    if value is None:
        return None
    is_json = key.startswith((STATE, HISTORY)) and not key.startswith(f"{STATE}pages/")
    return json.loads(value) if is_json else value.decode(errors="replace")


class StateWatcher:
    """Follows the state. For the faults' timing, it keeps the leader and the counter."""

    def __init__(self, recorder: Recorder, place: Place) -> None:
        self._recorder, self._place, self._lock = recorder, place, threading.Lock()
        self._entries = [Entry(0, 0, 0, {}, [])]
        self._pins: dict[str, bytes | None] = {}
        # When the log was last seen without its next entry, and the state without each pin.
        self._quiet_at, self._missing_at = 0.0, dict.fromkeys(PINS, 0.0)
        self._newest_seen_at = 0.0
        self.commits = 0
        spawn(self._follow, self._read_log, 0.01)
        spawn(self._follow, self._read_pins, 0.05)

    def leader(self) -> str | None:
        return json.loads(self._entries[-1].repeated.get(LEADER, "{}")).get("name")

    def has_result(self) -> bool:
        return bool(self._pins.get("result.json"))

    def read_again(self) -> None:
        """Catches up, and records the newest entries a second time. They must not have changed."""
        with self._lock:
            self._read_log()
            self._read_pins()
            for before in self._entries[-_KEPT_ENTRIES - 1 : -1]:
                self._record(self._entry(before.number + 1), before, "the second reading")

    def _follow(self, read: Callable[[], None], pause_seconds: float) -> None:
        while True:
            with self._lock:
                read()
            time.sleep(pause_seconds)

    def _entry(self, number: int) -> Entry:
        stored = self._place.read(f"{LOG}/{number:020}")
        assert stored, f"entry {number} of the log was missing, so the record has a hole"
        return Entry.read(stored)

    def _read_log(self) -> None:
        began, last = time.time(), self._entries[-1].number
        names = self._place.names(LOG, f"{last:020}")
        newest = max((int(name) for name in names if name.isdigit()), default=last)
        if newest > last > 0:
            self._recorder.add("tick", t=self._quiet_at, end=self._newest_seen_at, revision=last)
        for number in range(last + 1, newest + 1):
            entry = self._entry(number)
            self._record(entry, self._entries[-1], "the first reading")
            self._entries.append(entry)
            self._newest_seen_at = time.time()
            self.commits += any("/epochs/" in key and value for key, value in entry.changes)
        self._quiet_at = began

    def _record(self, entry: Entry, before: Entry, member: str) -> None:
        about = {"revision": entry.number, "id": entry.id, "parent": entry.parent}
        self._recorder.add("revision", member=member, changes=entry.changes_after(before), **about)

    def _read_pins(self) -> None:
        for name in PINS:
            began, contents = time.time(), self._place.read(f"state/{name}")
            if contents != self._pins.get(name):
                value = contents and json.loads(contents)
                self._recorder.add("pin", name=name, value=value, after=self._missing_at[name])
                self._pins[name] = contents
            if contents is None:
                self._missing_at[name] = began
