"""Records every transaction that etcd applies, as each of its members shows it."""

import itertools
import json
import os
import threading
import time
from collections import defaultdict
from pathlib import Path

from .record import LEADER, STATE, Recorder, spawn

# We fork all the time, and only to exec. gRPC reads these when it is imported.
os.environ.update(GRPC_ENABLE_FORK_SUPPORT="0", GRPC_VERBOSITY="NONE")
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
    """A revision and [key, value], where a deletion has no value."""
    fields = _fields(event)
    pair = _fields(fields[2][0])
    revision, key = pair[3][0], pair[1][0].decode()
    if fields[1] == [1]:
        return revision, [key, None]
    text = b"".join(pair[5]).decode(errors="replace")
    return revision, [key, json.loads(text) if key.startswith(STATE) else text]


class History:
    """Also keeps the newest state, and calls `listeners` on each change, for aiming faults."""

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
        for member in members:
            spawn(self._follow, member)
        spawn(self._tick, members)

    def state(self) -> dict:
        return self._state.copy()

    def leader(self) -> str | None:
        return json.loads(self._state.get(LEADER, "{}")).get("name")

    def _connect(self, member: str) -> grpc.Channel:
        return grpc.secure_channel(member, self._tls, list(_OPTIONS.items()))

    def _follow(self, member: str):
        while True:
            keys = _field(1, b"\0") + _field(2, b"\0")  # Every key.
            request = _field(1, keys + _field(3, self.seen[member] + 1))
            try:
                with self._connect(member) as channel:
                    # The time-out is how we leave a connection whose other end lost power.
                    watch = channel.stream_stream("/etcdserverpb.Watch/Watch")
                    for response in watch(iter([request]), timeout=10):
                        changes = map(_change, _fields(response)[11])
                        for revision, group in itertools.groupby(changes, lambda each: each[0]):
                            self._apply(member, revision, [change for _, change in group])
            except grpc.RpcError:
                time.sleep(0.1)

    def _apply(self, member: str, revision: int, changes: list):
        self._recorder.add("revision", member=member, revision=revision, changes=changes)
        self.seen[member] = revision
        with self._lock:
            if revision <= self.revision:
                return
            self.revision = revision
            for key, value in changes:
                if value is None:
                    self._state.pop(key, None)
                else:
                    self._state[key] = value
            for listener, change in itertools.product(list(self.listeners), changes):
                listener(*change)

    def _tick(self, members: list[str]):
        """A watch says only that a commit came before now. A write also says what came after."""
        for member in itertools.cycle(members):
            try:
                with self._connect(member) as channel:
                    put = channel.unary_unary("/etcdserverpb.KV/Put")
                    while True:
                        start = time.time()
                        header = _fields(put(_field(1, _TICK), timeout=1))[1][0]
                        revision = _fields(header)[3][0]
                        self._recorder.add("tick", t=start, end=time.time(), revision=revision)
                        self.last_tick = start, revision
                        time.sleep(0.1)
            except grpc.RpcError:
                time.sleep(0.1)
