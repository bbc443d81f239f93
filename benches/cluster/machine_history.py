"""Joins a machine's counters with the logs, to say what it worked on and what it used, and when."""

import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from itertools import pairwise, repeat, starmap
from pathlib import Path
from typing import NamedTuple

import stages
import usage

TASK_LINE = re.compile(r"(\S+)Z +DEBUG (\d+\.\d+) (?:starts on (\S+): (\w+)|has ended)")
# Lines that mark a moment. Each gives a span of no length, whose kind is the line's words.
FOLLOWING, SUBMITTED, STORED, COMMITTED = (
    "following",
    "submit job",
    "stored data",
    "committed epoch",
)
MARK_LINE = re.compile(rf"(\S+)Z +INFO .*?({FOLLOWING}|{SUBMITTED}|{STORED}|{COMMITTED}) ")
# The kind of the span in which a batch of class blocks waits for a thread, and is then trained.
STAGE = "stage"
# The kind of the span in which it is offered to the next node, and sent.
HAND_OFF = "hand-off"
FIELDS_OF_SPANS = {"ran": (STAGE, "queued", "ran_for"), "handed on": (HAND_OFF, "offered", "sent")}
# A link's speed is the most that it sent or received in so many seconds.
LINK_BURST_SECONDS = 3
READERS = 8


class Span(NamedTuple):
    """A task, a stage or a hand-off, in seconds from the start."""

    kind: str
    start: float
    end: float


class MachineHistory:
    """What one machine did during one job. Times are seconds from the start."""

    def __init__(self, name: str, samples: list[dict], spans: list[Span], zero: float):
        self.name, self.cores, self.spans = name, samples[0]["cores"], spans
        self._times = [each["time"] - zero for each in samples]
        self.last_sample = self._times[-1]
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
    """The interface that carried most in its quieter direction. A tunnel's may have only one."""
    first, last = samples[0]["links"], samples[-1]["links"]
    names = sorted(first.keys() - {"lo"}) or ["lo"]
    return max(names, key=lambda it: min(b - a for a, b in zip(first[it], last[it], strict=True)))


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
    for time, kind in MARK_LINE.findall(log):
        at = datetime.fromisoformat(f"{time}+00:00").timestamp()
        yield node, Span(kind, at, at)
    for event in stages.read_events(node, log):
        if event.kind in FIELDS_OF_SPANS:
            kind, *fields = FIELDS_OF_SPANS[event.kind]
            yield node, Span(kind, event.time - sum(event.fields[it] for it in fields), event.time)


def read_pack(path: Path, zero: float, seconds: float) -> tuple[list[str], list[dict], dict]:
    """A machine's nodes, and its samples and each node's spans in the `seconds` after `zero`."""
    samples, logs = usage.unpack(path)
    nodes, spans = sorted(logs.keys() - {"etcd"}), defaultdict(list)
    for node in nodes:
        log = usage.lines_between(logs[node], zero, zero + seconds)
        for runner, span in logged_spans(node, log):
            spans[runner].append(Span(span.kind, span.start - zero, span.end - zero))
    return nodes, [it for it in samples if -5 < it["time"] - zero < seconds + 5], spans


def read_histories(packs: list[Path], zero: float, seconds: float) -> list[MachineHistory]:
    """Each machine's part in the `seconds` after `zero`. It is called as its first node is."""
    machines, spans = [], defaultdict(list)
    with ProcessPoolExecutor(READERS) as pool:
        for nodes, samples, logged in pool.map(read_pack, packs, repeat(zero), repeat(seconds)):
            machines.append((nodes, samples))
            for node, its in logged.items():
                spans[node] += its
    return [
        MachineHistory(nodes[0], samples, [it for node in nodes for it in spans[node]], zero)
        for nodes, samples in machines
    ]
