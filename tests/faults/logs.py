"""Reads a leader's decisions within an epoch from its log. docs/records.md lists the lines."""

import re
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

# What a node's ROTAMAX_LOG must be, for it to write these lines.
LOG_FILTER = "warn,rotamax=info,decisions=debug"

_PIECE = r"class block (?P<block>\d+)(?: part (?P<part>\d+))?"
_IN_EPOCH = r"epoch (?P<epoch>\d+): "
_STEPS = {
    "ingest": r"starting step (?P<name>\w+) on (?P<worker>\S+)",
    "adopt": r"adopting the ingest of an earlier leader, with (?P<receipts>\d+) steps done",
    "hold": r"(?P<replica>\S+) holds slice \d+ .* under token (?P<hold>\S+)",
    "fence": r"fenced (?P<replica>\S+), the replica of slice \d+ under token (?P<hold>\S+): .*",
    "start": _IN_EPOCH + r"starting (?P<blocks>\d+) class blocks on (?P<slices>\d+) slices",
    "accept": _IN_EPOCH
    + rf"accepted {_PIECE} as (?P<digest>\S+) from writer (?P<writer>\S+) of replica (?P<hold>\S+)",
    "drop": _IN_EPOCH + f"dropped {_PIECE}",
    "merge": _IN_EPOCH + r"merging slice (?P<slice>\d+)",
}
_NUMBERS = ("epoch", "blocks", "slices", "block", "part", "slice")
_LINE = re.compile(r"(\d{4}-\S+Z) +[A-Z]+ job (\d+): (.*)\n")
_POLL_SECONDS = 0.002


def parse(node: str, line: str) -> dict | None:
    """Returns the event for one line of a node's log, or None if the line is not a decision."""
    if not (outer := _LINE.fullmatch(line)):
        return None
    when, job, text = outer.groups()
    for step, pattern in _STEPS.items():
        if match := re.fullmatch(pattern, text):
            fields = match.groupdict()
            fields |= {key: int(fields[key]) for key in _NUMBERS if fields.get(key)}
            at = datetime.fromisoformat(when).timestamp()
            return {"kind": "step", "t": at, "node": node, "step": step, "job": int(job), **fields}
    return None


def load(path: Path) -> list[dict]:
    """Returns the events of a whole log, whose file is named after its node."""
    with open(path, errors="replace") as lines:
        steps = [step for line in lines if (step := parse(path.stem, line))]
    return [{"kind": "log", "t": path.stat().st_mtime, "node": path.stem}, *steps]


@dataclass
class Epoch:
    """How far a job's present epoch has come."""

    blocks: int
    slices: int
    accepted: set[int] = field(default_factory=set)
    merging: set[int] = field(default_factory=set)


class LogWatcher:
    """Follows the nodes' logs, and calls `listeners` with each step and its job's `Epoch`."""

    def __init__(self, paths: list[Path]):
        self.listeners = []
        self.replicas: dict[str, str] = {}  # The node that each fencing token made a slice replica.
        # For each leader and job, the latest node on which each step of ingest was started.
        self.workers: dict[tuple[str, int], dict[str, str]] = defaultdict(dict)
        self._epochs: dict[tuple[str, int], Epoch] = {}
        for path in paths:
            path.touch()
        threading.Thread(target=self._follow, args=[paths], daemon=True).start()

    def _follow(self, paths: list[Path]):
        files = {path.stem: open(path, "rb", buffering=0) for path in paths}
        unfinished = dict.fromkeys(files, b"")
        while True:
            time.sleep(_POLL_SECONDS if self.listeners else 10 * _POLL_SECONDS)
            for node, file in files.items():
                *lines, unfinished[node] = (unfinished[node] + file.read()).split(b"\n")
                for line in lines:
                    if step := parse(node, line.decode(errors="replace") + "\n"):
                        self._take(step)

    def _take(self, step: dict):
        key = step["node"], step["job"]
        match step["step"]:
            case "ingest":
                self.workers[key][step["name"]] = step["worker"]
            case "hold":
                self.replicas[step["hold"]] = step["replica"]
            case "start":
                self._epochs[key] = Epoch(step["blocks"], step["slices"])
            case "accept" if step["part"] is None:
                self._epochs[key].accepted.add(step["block"])
            case "merge":
                self._epochs[key].merging.add(step["slice"])
        for listener in list(self.listeners):
            listener(step, self._epochs.get(key))
