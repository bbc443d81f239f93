"""Records every transaction that etcd applies, as each of its members shows it."""

import itertools
import json
import os
import threading
import time
from collections import defaultdict, deque
from pathlib import Path

from .record import HISTORY, LEADER, REVISIONS_PER_RECOVERY, STATE, Recorder, spawn

# gRPC reads these when it is imported. We fork all the time, but only to run other programs. Its
# own resolver waits for a name server even for a name in /etc/hosts, so it must use the system's.
os.environ.update(GRPC_ENABLE_FORK_SUPPORT="0", GRPC_DNS_RESOLVER="native", GRPC_VERBOSITY="NONE")
import grpc  # noqa: E402

_TICK = b"rotamax/tick-of-the-fault-harness"
_OPTIONS = {
    "grpc.enable_http_proxy": 0,
    "grpc.max_receive_message_length": -1,
    "grpc.initial_reconnect_backoff_ms": 200,
    "grpc.max_reconnect_backoff_ms": 200,
    "grpc.use_local_subchannel_pool": 1,
}


# We need two calls of etcd's API, which is too little to be worth generating code for.
# Field numbers are those of its rpc.proto and kv.proto.
def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def _field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return _varint(number << 3) + _varint(value)
    return _varint(number << 3 | 2) + _varint(len(value)) + value


def _fields(message: bytes) -> dict[int, list]:
    fields, at = defaultdict(list), 0

    def varint() -> int:
        nonlocal at
        number = 0
        for shift in itertools.count(0, 7):
            number |= (message[at] & 127) << shift
            at += 1
            if message[at - 1] < 128:
                return number

    while at < len(message):
        tag, value = varint(), varint()
        if tag & 7 == 2:
            value, at = message[at : at + value], at + value
        fields[tag >> 3].append(value)
    return fields


def _change(event: bytes) -> tuple[int, list]:
    """Decodes an event of a watch into its revision and [key, value]. A deletion has no value."""
    fields = _fields(event)
    pair = _fields(fields[2][0])
    revision, key = pair[3][0], pair[1][0].decode()
    if fields[1] == [1]:
        return revision, [key, None]
    text = b"".join(pair[5]).decode(errors="replace")
    is_json = key.startswith((STATE, HISTORY)) and not key.startswith(f"{STATE}pages/")
    return revision, [key, json.loads(text) if is_json else text]


def _update(state: dict, changes: list):
    for key, value in changes:
        if value is None:
            state.pop(key, None)
        else:
            state[key] = value


def _records(state: dict) -> dict:
    return {key: value for key, value in state.items() if key.startswith(STATE)}


def _as_recovered(records: dict) -> dict:
    """A recovery changes nothing but this mark, which gives every job its whole time again."""
    key, unset = f"{STATE}policy", {"default_quota_bytes": None, "expire_after_seconds": None}
    return records | {key: records.get(key, unset) | {"expiry_start": "undated_recovery"}}


class History:
    """Records etcd's history. For triggers, it keeps the latest state and calls `listeners`."""

    def __init__(self, recorder: Recorder, members: list[str], credentials: Path):
        self._recorder = recorder
        files = ("ca.pem", "node.key", "node.pem")
        self._tls = grpc.ssl_channel_credentials(*((credentials / f).read_bytes() for f in files))
        self._lock = threading.Lock()
        self._state = {}
        self.revision = 1
        self.seen = dict.fromkeys(members, 1)
        self.last_tick = (0.0, 1)  # When it was sent, and its revision.
        self.listeners = []
        self._losses = 0  # How often every member has lost its data.
        self._unrecovered = {}  # What each member has shown since, until the recovery.
        self._recent = deque(maxlen=100)  # The latest states as if recovered, with their revisions.
        for member in members:
            spawn(self._follow, member)
        spawn(self._tick, members)

    def state(self) -> dict:
        return self._state.copy()

    def leader(self) -> str | None:
        return json.loads(self._state.get(LEADER, "{}")).get("name")

    def start_again(self):
        """Prepares for a recovery. Call it while every member is down, after losing their data.

        The new revisions are recorded as empty until the recovery, which must bring back exactly a
        recent state. So the other checks see one history, less the changes after that state.
        """
        with self._lock:
            self._losses += 1
            self._unrecovered = {member: {} for member in self.seen}
            self.seen = dict.fromkeys(self.seen, self._losses * REVISIONS_PER_RECOVERY + 1)

    def _during_recovery(self, member: str, revision: int, changes: list) -> list:
        """Returns the changes to record."""
        _update(state := self._unrecovered[member], changes)
        position = state.get(HISTORY, {}).get("position", {})
        if position.get("recoveries") != self._losses:
            return []
        del self._unrecovered[member]
        if revision > self.revision:
            matches = [
                at for at, old in self._recent if old == (position["changes"], _records(state))
            ]
            self._recorder.add("expect", that="a recent state is recovered", ok=bool(matches))
            self._recorder.add("recovery", revision=max(matches, default=self.revision))
            self._state = state
            self._recent.clear()
        return [[LEADER, None]]

    def _connect(self, member: str) -> grpc.Channel:
        return grpc.secure_channel(member, self._tls, list(_OPTIONS.items()))

    def _follow(self, member: str):
        while True:
            keys = _field(1, b"\0") + _field(2, b"\0")  # Every key.
            losses, start = divmod(self.seen[member] + 1, REVISIONS_PER_RECOVERY)
            request = _field(1, keys + _field(3, start))
            try:
                with self._connect(member) as channel:
                    # Without the timeout we would never leave a connection whose other end lost
                    # power.
                    watch = channel.stream_stream("/etcdserverpb.Watch/Watch")
                    for response in watch(iter([request]), timeout=10):
                        changes = map(_change, _fields(response)[11])
                        for revision, group in itertools.groupby(changes, lambda each: each[0]):
                            self._apply(member, losses, revision, [change for _, change in group])
            except grpc.RpcError:
                time.sleep(0.1)

    def _apply(self, member: str, losses: int, revision: int, changes: list):
        revision += losses * REVISIONS_PER_RECOVERY
        with self._lock:
            if losses != self._losses:
                raise grpc.RpcError("this watch began before etcd was replaced")
            if member in self._unrecovered:
                changes = self._during_recovery(member, revision, changes)
            self._recorder.add("revision", member=member, revision=revision, changes=changes)
            self.seen[member] = revision
            if revision <= self.revision:
                return
            self.revision = revision
            _update(self._state, changes)
            if history := dict(changes).get(HISTORY):
                state = history["position"]["changes"], _as_recovered(_records(self._state))
                self._recent.append((revision, state))
            for listener, change in itertools.product(list(self.listeners), changes):
                listener(*change)

    def _tick(self, members: list[str]):
        """Writes a key of our own ten times a second, so that every revision can be dated.

        A watch shows only that a revision came before some time. Our write also shows which
        revisions came after it was sent.
        """
        for member in itertools.cycle(members):
            try:
                with self._connect(member) as channel:
                    put = channel.unary_unary("/etcdserverpb.KV/Put")
                    while True:
                        start, losses = time.time(), self._losses
                        header = _fields(put(_field(1, _TICK), timeout=1))[1][0]
                        if losses != self._losses:
                            break
                        revision = losses * REVISIONS_PER_RECOVERY + _fields(header)[3][0]
                        self._recorder.add("tick", t=start, end=time.time(), revision=revision)
                        self.last_tick = start, revision
                        time.sleep(0.1)
            except grpc.RpcError:
                time.sleep(0.1)
