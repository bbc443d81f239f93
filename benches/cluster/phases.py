"""Says where a run's time went, from its record and each machine's `machine.py pack`.

The nodes must have had ROTAMAX_LOG=info,tasks=debug,stages=debug, and the clocks must agree.
README.md explains the tables.
"""

import argparse
import gc
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import report
from machine_history import HAND_OFF, STAGE, MachineHistory, Span, overlap, read_histories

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


@dataclass
class Phase:
    """Its times are seconds from the job's submission. `spans` has the work of each machine."""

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


def find_phases(job: dict, machines: list[MachineHistory]) -> Iterator[Phase]:
    def phase(name: str, start: float, end: float, kinds: set[str], since: float = 0) -> Phase:
        spans = {
            machine: [it for it in machine.spans if it.kind in kinds and since < it.end <= end]
            for machine in machines
        }
        return Phase(name, start, end, {machine: its for machine, its in spans.items() if its})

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
    links = sum(it.link_bytes_a_second for it in machines)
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="as given to job.py")
    parser.add_argument("packs", nargs="+", type=Path, help="a file for each machine")
    parser.add_argument("--run", type=int, default=-1, help="its line in the records, from 0")
    args = parser.parse_args()
    # Collecting garbage among millions of spans would find none.
    gc.disable()
    record = report.read(args.records)[args.run]
    job, machines = record["job"], read_histories(args.packs, record)
    phases = [phase for phase in find_phases(job, machines) if phase.spans]

    print(f"{record['data']} on {len(machines)} machines, fingerprint {job['fingerprint'][:12]}\n")
    header = ["", "Seconds", "Computing", "All processor time", "Links", "GB sent by a machine"]
    ingest, end = job["loading_seconds"], phases[-1].end
    parts = [("Ingest", 0, ingest), ("Epochs", ingest, end), ("Whole job", 0, end)]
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
