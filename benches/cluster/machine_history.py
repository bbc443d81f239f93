"""Joins a machine's counters with the logs, to say what it worked on and what it used, and when."""

import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise, starmap
from pathlib import Path

import stages
import usage

TASK_LINE = re.compile(r"(\S+)Z +DEBUG (\d+\.\d+) (?:starts on (\S+): (\w+)|has ended)")
# The kind of the span in which a batch of class blocks waits for a thread, and is then trained.
STAGE = "stage"
# The kind of the span in which it is offered to the next node, and sent.
HAND_OFF = "hand-off"
FIELDS_OF_SPANS = {"ran": (STAGE, "queued", "ran_for"), "handed on": (HAND_OFF, "offered", "sent")}
# A link's speed is the most that it sent or received in so many seconds.
LINK_BURST_SECONDS = 3
READERS = 8


@dataclass
class Span:
    """A task, a stage or a hand-off, in seconds from the job's submission."""

    kind: str
    start: float
    end: float


class MachineHistory:
    """What one machine did during one job. Times are seconds from the job's submission."""

    def __init__(self, name: str, samples: list[dict], spans: list[Span], zero: float):
        self.name, self.cores, self.spans = name, samples[0]["cores"], spans
        self._times = [each["time"] - zero for each in samples]
        link, working = busiest_link(samples), working_times(spans)
        self._used = []
        for (before, after), times in zip(pairwise(samples), pairwise(self._times), strict=True):
            used = used_between(before, after, link)
            first = bisect_right(working, times[0], key=lambda it: it[1])
            nearby = working[first : bisect_left(working, times[1], key=lambda it: it[0])]
            share = sum(overlap(times, it) for it in nearby) / (times[1] - times[0])
            idle = used.pop("idle")
            used |= {"idle_with_work": idle * share, "idle_without_work": idle * (1 - share)}
            self._used.append(used)
        bursts = pairwise(range(0, int(self._times[-1]), LINK_BURST_SECONDS))
        most = max(max(it["sent"], it["received"]) for it in starmap(self.used, bursts))
        self.link_bytes_a_second = most / LINK_BURST_SECONDS

    def used(self, start: float, end: float) -> Counter:
        """What the counters gained between two times, if each grew evenly between two samples."""
        first = max(bisect_right(self._times, start) - 1, 0)
        total = Counter()
        for at in range(first, min(bisect_left(self._times, end), len(self._used))):
            times = self._times[at], self._times[at + 1]
            share = overlap(times, (start, end)) / (times[1] - times[0])
            total.update({key: share * it for key, it in self._used[at].items()})
        return total


def overlap(a: tuple[float, float], b: tuple[float, float]) -> float:
    return max(min(a[1], b[1]) - max(a[0], b[0]), 0)


def busiest_link(samples: list[dict]) -> str:
    first, last = samples[0]["links"], samples[-1]["links"]
    return max(sorted(first.keys() - {"lo"}) or ["lo"], key=lambda it: last[it][1] - first[it][1])


def working_times(spans: list[Span]) -> list[tuple[float, float]]:
    """The times at which any of the spans was open."""
    times = []
    for span in sorted(spans, key=lambda it: it.start):
        if times and span.start <= times[-1][1]:
            times[-1] = times[-1][0], max(times[-1][1], span.end)
        else:
            times.append((span.start, span.end))
    return times


def used_between(before: dict, after: dict, link: str) -> dict[str, float]:
    def gain(key: str) -> float:
        return after[key] - before[key]

    def of_nodes(field: int) -> float:
        nodes = before["processes"].keys() & after["processes"].keys() - {"etcd"}
        # A process that was started again counts from zero.
        gains = (after["processes"][it][field] - before["processes"][it][field] for it in nodes)
        return sum(max(it, 0) for it in gains)

    return {
        "computing": of_nodes(0),
        "kernel": of_nodes(1),
        "network": gain("user_seconds") + gain("kernel_seconds") - of_nodes(0) - of_nodes(1),
        **{key: gain(f"{key}_seconds") for key in ("iowait", "stolen", "idle", "disk_busy")},
        "received": after["links"][link][0] - before["links"][link][0],
        "sent": after["links"][link][1] - before["links"][link][1],
        "resent_packets": gain("resent_packets"),
        "probe_microseconds": after["probe_microseconds"],
        "samples": 1,
    }


def logged_spans(node: str, log: str) -> Iterator[tuple[str, Span]]:
    """The node's stages, and every node's tasks if it led, in Unix time."""
    started = {}
    for time, token, runner, kind in TASK_LINE.findall(log):
        at = datetime.fromisoformat(f"{time}+00:00").timestamp()
        if runner:
            started[token] = runner, kind, at
        elif token in started:
            runner, kind, start = started.pop(token)
            yield runner, Span(kind, start, at)
    for event in stages.read_events(node, log):
        if event.kind in FIELDS_OF_SPANS:
            kind, *fields = FIELDS_OF_SPANS[event.kind]
            yield node, Span(kind, event.time - sum(event.fields[it] for it in fields), event.time)


def read_pack(path: Path) -> tuple[list[str], list[dict], list[tuple[str, Span]]]:
    """A machine's nodes, its samples, and the spans in its logs."""
    samples, logs = usage.unpack(path)
    nodes = sorted(logs.keys() - {"etcd"})
    return nodes, samples, [it for node in nodes for it in logged_spans(node, logs[node])]


def read_histories(packs: list[Path], record: dict) -> list[MachineHistory]:
    """Each machine's part in the run of this record. A machine is called as its first node is."""
    zero, seconds = record["submitted_at"], record["seconds"]
    machines, spans = [], defaultdict(list)
    with ProcessPoolExecutor(READERS) as pool:
        for nodes, samples, logged in pool.map(read_pack, packs):
            machines.append((nodes, [it for it in samples if -5 < it["time"] - zero < seconds + 5]))
            for node, span in logged:
                if span.start >= zero and span.end <= zero + seconds:
                    spans[node].append(Span(span.kind, span.start - zero, span.end - zero))
    return [
        MachineHistory(nodes[0], samples, [it for node in nodes for it in spans[node]], zero)
        for nodes, samples in machines
    ]
