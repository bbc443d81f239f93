"""The record of a run: files of JSON lines, each with a `kind` and a wall-clock time `t`.

| kind        | written by | what                                                              |
|-------------|------------|-------------------------------------------------------------------|
| `call`      | clients    | One command, from `t` to `end`, with its exit status and answer   |
| `answers`   | clients    | What a scoring job left in its folder, besides the parts          |
| `archived`  | clients    | What was found at a job's address in the archive                  |
| `revision`  | history    | One etcd transaction, as one `member` showed it                   |
| `tick`      | history    | A write of our own, which places a revision between `t` and `end` |
| `recovery`  | history    | The `revision` that etcd's records were recovered to              |
| `machine`   | disks      | A node's host and budgets                                         |
| `scan`      | disks      | Every intact copy on a disk                                       |
| `copy`      | disks      | A copy appeared, and was read and hashed                          |
| `gone`      | disks      | A copy went                                                       |
| `fault`     | faults     | What was done to whom                                             |
| `destroyed` | faults     | Copies that we destroyed: the only ones that may be missing       |
| `expect`    | faults     | Something that a scenario demands, and whether it was so          |
| `exit`      | hosts      | A process ended, with its peak memory                             |
| `settled`   | clients    | Everything was healed and has had time to finish                  |
| `reference` | reference  | What `train --reference` gives                                    |

The nodes' logs are part of the record too. Each `NAME.log` gives one `log` event, and a `step` for
each decision that the node made as the leader (see logs.py).
"""

import json
import threading
import time
from pathlib import Path

from . import logs

LEADER = "rotamax/leader"
STATE = "rotamax/state/"
HISTORY = "rotamax/history"
# etcd's revisions start again when it is replaced. Ours go on, from the next multiple of this.
REVISIONS_PER_RECOVERY = 1 << 40


class Recorder:
    """Appends events to one file of the record. Any thread may use it."""

    def __init__(self, folder: Path, name: str):
        folder.mkdir(parents=True, exist_ok=True)
        self._file = open(folder / f"{name}.jsonl", "a", buffering=1)
        self._lock = threading.Lock()

    def add(self, kind: str, **fields) -> dict:
        event = {"kind": kind, "t": time.time(), **fields}
        line = json.dumps(event) + "\n"
        with self._lock:
            if not self._file.closed:
                self._file.write(line)
        return event

    def close(self):
        """Ends the record, even if clients are still at work."""
        with self._lock:
            self._file.close()


def load(folder: Path) -> list[dict]:
    """Returns every event in or below the folder, in the order of their times."""
    events = []
    for path in sorted(folder.rglob("*.jsonl")):
        with open(path) as lines:
            # A recorder that is still running may be half way through its last line.
            events += [json.loads(line) for line in lines if line.endswith("\n")]
    for path in sorted(folder.rglob("*.log")):
        events += logs.load(path)
    return sorted(events, key=lambda event: event["t"])


def spawn(target, *args) -> threading.Thread:
    thread = threading.Thread(target=target, args=args, daemon=True)
    thread.start()
    return thread


def wait_for(condition, seconds: float, every: float = 0.05):
    """Returns the condition's first true value, or None once the time is up."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(every)
    return value
