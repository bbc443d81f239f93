"""Says where a run's time went, from each machine's pack of `machine.py` or `rented.py`.

The nodes must have had ROTAMAX_LOG=info,tasks=debug,stages=debug, and the clocks must agree.
README.md explains the tables.
"""

import argparse
import gc
import json
import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median

import report
from machine_history import (
    COMMITTED,
    FOLLOWING,
    HAND_OFF,
    STAGE,
    STORED,
    SUBMITTED,
    MachineHistory,
    Span,
    overlap,
    read_histories,
)

# For each phase of ingest: its name, what the job's status calls its end, and its steps.
INGEST_PHASES = [
    ("Parse", "parse", {"Parse"}),
    ("Count", "count", {"CountTerms"}),
    ("Number", "catalogue", {"NumberFeatures"}),
    ("Scatter", "scatter", {"Scatter"}),
    ("Assemble", "assemble", {"Assemble"}),
]
SHARES = {
    "computing": "Computing",
    "kernel": "In Linux",
    "network": "Network",
    "iowait": "Disk",
    "stolen": "Stolen",
    "idle_with_work": "Idle, with work",
    "idle_without_work": "Idle, with none",
}
LAST_MACHINES = 3
# The name, start and end of each large part of a run.
Parts = list[tuple[str, float, float]]


@dataclass
class Phase:
    """Its times are seconds from the start. `spans` has the work of each machine."""

    name: str
    start: float
    end: float
    spans: dict[MachineHistory, list[Span]]

    def finishes(self) -> dict[MachineHistory, float]:
        return {machine: max(it.end for it in spans) for machine, spans in self.spans.items()}

    def finished(self, share: float) -> float:
        """When that share of the machines with any work had finished theirs."""
        return quantile(self.finishes().values(), share)


def quantile(values: Iterable[float], share: float) -> float:
    values = sorted(values)
    return values[round(share * (len(values) - 1))]


def spans_of(
    machines: list[MachineHistory], kinds: set[str], since: float, until: float
) -> dict[MachineHistory, list[Span]]:
    """The spans of these kinds that ended between two times, for each machine that has any."""
    spans = {
        machine: [it for it in machine.spans if it.kind in kinds and since < it.end <= until]
        for machine in machines
    }
    return {machine: its for machine, its in spans.items() if its}


def marks(machines: list[MachineHistory], kind: str) -> list[float]:
    return sorted(it.end for machine in machines for it in machine.spans if it.kind == kind)


def phases_of_run(machines: list[MachineHistory]) -> Iterator[Phase]:
    """`run` keeps no record of its steps, so each kind of task in the leaders' logs is a phase."""
    submitted, stored = marks(machines, SUBMITTED)[0], marks(machines, STORED)[0]
    commits = marks(machines, COMMITTED)
    yield Phase("Meet", 0, submitted, spans_of(machines, {FOLLOWING}, 0, submitted))
    tasks = [it for machine in machines for it in machine.spans if it.kind[0].isupper()]
    tasks = sorted((it for it in tasks if submitted < it.end <= stored), key=lambda it: it.start)
    for kind in dict.fromkeys(it.kind for it in tasks):
        its = [it for it in tasks if it.kind == kind]
        end = max(it.end for it in its)
        yield Phase(kind, its[0].start, end, spans_of(machines, {kind}, submitted, end))
    load = Phase("Load", stored, commits[0], spans_of(machines, {"Hold"}, stored, commits[0]))
    load.end = load.finished(1)
    yield load
    for epoch, (start, end) in enumerate(pairwise([stored, *commits]), 1):
        yield Phase(f"Epoch {epoch}", start, end, spans_of(machines, {STAGE}, start, end))
    exits = {it: [Span("exit", commits[-1], it.last_sample)] for it in machines}
    yield Phase("Write and exit", commits[-1], max(it.last_sample for it in machines), exits)


def phases_of_job(job: dict, machines: list[MachineHistory]) -> Iterator[Phase]:
    def phase(name: str, start: float, end: float, kinds: set[str], since: float = 0) -> Phase:
        return Phase(name, start, end, spans_of(machines, kinds, since, end))

    # The leader notes a phase's end a little after its last report, by a clock that starts later.
    slack, ends, start = 0.5, dict(job["ingest_steps"]), 0
    for name, key, kinds in INGEST_PHASES:
        found = phase(name, start, ends[key] + slack, kinds)
        found.end = start = max(ends[key], start)
        yield found
    # The first epoch begins as soon as one slice is in memory, so the two overlap.
    first_epoch_end = job["loading_seconds"] + job["epochs"][0]["seconds"]
    load = phase("Load", start, first_epoch_end, {"Hold"})
    load.spans = {machine: spans[:1] for machine, spans in load.spans.items()}
    load.end, start = load.finished(1), job["loading_seconds"]
    yield load
    for epoch in job["epochs"]:
        end = start + epoch["seconds"]
        yield phase(f"Epoch {epoch['epoch']}", start, end, {STAGE}, since=start)
        start = end


def table(header: list[str], rows: Iterable[list[object]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join(f"| {' | '.join(map(str, cells))} |" for cells in lines) + "\n"


def total(machines: list[MachineHistory], start: float, end: float) -> Counter:
    return sum((machine.used(start, end) for machine in machines), Counter())


def limit_row(name: str, start: float, end: float, machines: list[MachineHistory]) -> list[object]:
    """How long the same work would take if it were spread evenly and nothing waited."""
    used, cores = total(machines, start, end), sum(it.cores for it in machines)
    links = sum(it.link_bytes_a_second for it in machines) or math.inf
    processors = (used["computing"] + used["kernel"] + used["network"]) / cores
    times = [end - start, used["computing"] / cores, processors, used["sent"] / links]
    return [name, *(f"{it:.1f}" for it in times), f"{used['sent'] / len(machines) / 1e9:.2f}"]


def phase_row(phase: Phase, machines: list[MachineHistory]) -> list[object]:
    half, most, last = (phase.finished(it) for it in (0.5, 0.9, 1))
    seconds = [span.end - span.start for spans in phase.spans.values() for span in spans]
    row = [phase.name, len(phase.spans)]
    row += [f"{it:.1f}" for it in (phase.start, half, most, last, phase.end, last - most)]
    row += [f"{quantile(seconds, 0.5):.2f}, {quantile(seconds, 0.99):.2f}"]
    if most <= phase.start:
        return row + [""] * (len(SHARES) + 2)
    used, machine_seconds = total(machines, phase.start, most), (most - phase.start) * len(machines)
    row += [f"{100 * used[key] / sum(used[it] for it in SHARES):.0f}" for key in SHARES]
    row += [f"{used['sent'] / machine_seconds / 1e6:.0f}"]
    return row + [f"{100 * used['disk_busy'] / machine_seconds:.0f}"]


def last_rows(phase: Phase) -> Iterator[list[object]]:
    """The median machine, and the last ones. In an epoch, those that were slowest to hand on."""
    finishes, seconds = phase.finishes(), phase.end - phase.start

    def figures(machine: MachineHistory) -> list[float]:
        used, spans = machine.used(phase.start, phase.end), phase.spans[machine]
        hand_offs = [it for it in machine.spans if it.kind == HAND_OFF]
        return [
            finishes[machine],
            sum(overlap((it.start, it.end), (phase.start, phase.end)) for it in hand_offs),
            len(spans),
            sum(it.end - it.start for it in spans) / len(spans) * 1000,
            used["computing"],
            used["kernel"] + used["network"],
            used["stolen"],
            used["probe_microseconds"] / used["samples"],
            used["sent"] / 1e6,
            used["received"] / 1e6,
            used["resent_packets"],
            100 * used["disk_busy"] / seconds,
        ]

    if len(phase.spans) <= LAST_MACHINES or seconds <= 0:
        return
    rows = {machine: figures(machine) for machine in phase.spans}
    column = 1 if phase.name.startswith("Epoch") else 0
    yield [phase.name, "Median", *(f"{median(it):.0f}" for it in zip(*rows.values(), strict=True))]
    for machine in sorted(rows, key=lambda it: -rows[it][column])[:LAST_MACHINES]:
        yield ["", machine.name, *(f"{it:.0f}" for it in rows[machine])]


def read_job(args: argparse.Namespace) -> tuple[str, list[MachineHistory], list[Phase], Parts]:
    record = report.read(args.records)[args.run]
    job, machines = (
        record["job"],
        read_histories(args.packs, record["submitted_at"], record["seconds"]),
    )
    phases = [phase for phase in phases_of_job(job, machines) if phase.spans]
    ingest, end = job["loading_seconds"], phases[-1].end
    parts = [("Ingest", 0, ingest), ("Epochs", ingest, end), ("Whole job", 0, end)]
    return job["fingerprint"], machines, phases, parts


def read_run(args: argparse.Namespace) -> tuple[str, list[MachineHistory], list[Phase], Parts]:
    records = [json.loads(pack.with_suffix(".json").read_text()) for pack in args.packs]
    began, ended = min(it["began"] for it in records), max(it["ended"] for it in records)
    machines = read_histories(args.packs, began, ended - began)
    phases = [phase for phase in phases_of_run(machines) if phase.spans]
    ends = [marks(machines, SUBMITTED)[0], marks(machines, STORED)[0], phases[-1].start]
    times = pairwise([0, *ends, phases[-1].end])
    parts = [(it, *next(times)) for it in ("Meeting", "Ingest", "Epochs", "Writing")]
    fingerprint = records[0]["results"][0].get("fingerprint", "none")
    return fingerprint, machines, phases, [*parts, ("Whole run", 0, phases[-1].end)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("packs", nargs="+", type=Path, help="a file for each machine")
    parser.add_argument("--records", type=Path, help="as given to job.py; leave it out for `run`")
    parser.add_argument("--run", type=int, default=-1, help="its line in the records, from 0")
    args = parser.parse_args()
    # Collecting garbage among millions of spans would find none.
    gc.disable()
    fingerprint, machines, phases, parts = read_job(args) if args.records else read_run(args)

    print(f"{len(machines)} machines, fingerprint {fingerprint[:12]}\n")
    header = ["", "Seconds", "Computing", "All processor time", "Links", "GB sent by a machine"]
    print(table(header, (limit_row(*part, machines) for part in parts)))

    header = ["Phase", "Machines", "Began", "50%", "90%", "Last", "Ended", "Tail"]
    header += ["A step: 50%, 99%", *SHARES.values(), "Link, MB/s", "Disk busy, %"]
    print(table(header, (phase_row(phase, machines) for phase in phases)))

    header = ["Phase", "Machine", "Finished", "Hand-offs, s", "Steps", "Mean step, ms"]
    header += ["Computing, core-s", "Linux and network", "Stolen", "Probe, µs"]
    header += ["MB sent", "MB received", "Resent packets", "Disk busy, %"]
    print(table(header, (row for phase in phases for row in last_rows(phase))))


if __name__ == "__main__":
    main()
