"""Says where each epoch's time went, from the logs of nodes that had ROTAMAX_LOG=info,stages=debug.

The logs must be those of one job, and the machines' clocks must agree.
"""

import argparse
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

LINE = re.compile(r"(\S+)Z +DEBUG (opened epoch|read|ran|handed on|saved|combined|merged) (.*)")
FIELD = re.compile(r"(\w+)=([\d.e-]+)(ns|µs|ms|s)?(?= |$)")
UNITS = {"ns": 1e-9, "µs": 1e-6, "ms": 1e-3, "s": 1, "": 1}
# The times that make up a lap, each as a kind of line and one of its fields.
PARTS_OF_A_LAP = [
    ("read", "took"),
    ("ran", "queued"),
    ("ran", "ran_for"),
    ("handed on", "queued"),
    ("handed on", "offered"),
    ("handed on", "sent"),
    ("saved", "took"),
]


@dataclass
class Event:
    """One line of a node's log. Its time is that of its end, and all times are in seconds."""

    time: float
    node: str
    kind: str
    fields: dict[str, float]


def read_events(node: str, log: str) -> Iterator[Event]:
    for time, kind, rest in LINE.findall(log):
        fields = {name: float(it) * UNITS[unit] for name, it, unit in FIELD.findall(rest)}
        if kind == "opened epoch":
            fields["epoch"] = int(rest.split()[0])
        yield Event(datetime.fromisoformat(f"{time}+00:00").timestamp(), node, kind, fields)


def read_epochs(logs: list[Path]) -> dict[int, list[Event]]:
    """Each epoch's events in order. An epoch begins when the first node begins to open it."""
    events = [event for log in logs for event in read_events(log.stem, log.read_text())]
    starts, epochs = {}, defaultdict(list)
    for event in events:
        if event.kind == "opened epoch":
            epoch, began = event.fields["epoch"], event.time - event.fields["took"]
            starts[epoch] = min(began, starts.get(epoch, began))
    for event in sorted(events, key=lambda it: it.time):
        begun = (epoch for epoch, start in starts.items() if start <= event.time)
        epochs[max(begun, default=min(starts))].append(event)
    return epochs


def spread(values: Iterable[float]) -> str:
    """The least, the median, the ninth decile and the most."""
    values = sorted(values) or [0]
    return " ".join(f"{values[int(it * (len(values) - 1))]:8.3f}" for it in (0, 0.5, 0.9, 1))


def show_last_laps(events: list[Event], began: float) -> None:
    laps = defaultdict(list)
    for event in events:
        if "part" in event.fields:
            laps[int(event.fields["block"]), int(event.fields["part"])].append(event)
    print("  the last batches: block, part, legs, stages, MB, start, end, and then")
    print("   ", ", ".join(" ".join(part) for part in PARTS_OF_A_LAP))
    for (block, part), lap in sorted(laps.items(), key=lambda it: it[1][-1].time)[-6:]:
        stages = sum(it.kind == "ran" for it in lap)
        megabytes = max(it.fields["bytes"] for it in lap) / 1e6
        times = [lap[0].time - began, lap[-1].time - began]
        times += [sum(it.fields[f] for it in lap if it.kind == kind) for kind, f in PARTS_OF_A_LAP]
        counts = f"{block:9} {part:2} {lap[0].fields['legs']:3.0f} {stages:3} {megabytes:5.1f}"
        print(counts, *(f"{it:6.2f}" for it in times))


def show_epoch(events: list[Event]) -> None:
    began = min(it.time - it.fields["took"] for it in events if it.kind == "opened epoch")
    print(f"{events[-1].time - began:.2f} s{'least':>29}   median      90%     most")
    for kind in ("opened epoch", "read", "saved", "combined", "merged"):
        ends = (it.time - began for it in events if it.kind == kind)
        print(f"  {kind + ' at':32}", spread(ends))
    for kind, field in [*PARTS_OF_A_LAP, ("combined", "took")]:
        times = (it.fields[field] for it in events if it.kind == kind)
        print(f"  {kind + ', ' + field:32}", spread(times))
    for name, kind, field, unit in [
        ("s run", "ran", "ran_for", 1),
        ("MB", "handed on", "bytes", 1e6),
    ]:
        totals = defaultdict(float)
        for event in events:
            totals[event.node] += event.fields[field] / unit if event.kind == kind else 0
        print(f"  {name + ', by node':32}", spread(totals.values()))
    show_last_laps(events, began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path, help="a file for each node")
    for epoch, events in sorted(read_epochs(parser.parse_args().logs).items()):
        print(f"epoch {epoch}: ", end="")
        show_epoch(events)


if __name__ == "__main__":
    main()
