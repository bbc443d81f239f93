"""Turns the records of `measure.py` into a table, and into a plot if matplotlib is installed.

    python3 benches/fleet/report.py RECORDS.jsonl... [--plot scaling.png]

The yardstick is the first record. Work per node-second is its node-seconds over each other run's.
"""

import argparse
import json
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path

PARTS = {"arithmetic": "#2a6f97", "waiting": "#e9b44c", "tail": "#e07a3f", "commit": "#9b2915"}


@dataclass
class Run:
    label: str
    nodes: int
    job: dict

    @property
    def epochs(self) -> list[float]:
        return [epoch["seconds"] for epoch in self.job["epochs"]]

    @property
    def training_seconds(self) -> float:
        return sum(self.epochs)

    @property
    def job_seconds(self) -> float:
        return (self.job["loading_seconds"] or 0) + self.training_seconds

    def mean(self, part: str) -> float:
        return statistics.mean(epoch["time"][f"{part}_seconds"] for epoch in self.job["epochs"])


def table(runs: list[Run]) -> str:
    first = runs[0]
    lines = [
        f"| Run | Nodes | First tile, s | Epochs, s | {' + '.join(PARTS)} | Work per node-second: epochs | whole job |",
        "|---" * 7 + "|",
    ]
    for run in runs:
        share = first.nodes / run.nodes
        cells = [
            run.label,
            run.nodes,
            f"{run.job['loading_seconds'] or 0:.1f}",
            ", ".join(f"{seconds:.1f}" for seconds in run.epochs),
            " + ".join(f"{run.mean(part):.1f}" for part in PARTS),
            f"{share * first.training_seconds / run.training_seconds:.0%}",
            f"{share * first.job_seconds / run.job_seconds:.0%}",
        ]
        lines.append(f"| {' | '.join(map(str, cells))} |")
    return "\n".join(lines)


def plot(runs: list[Run], path: Path) -> None:
    from matplotlib import pyplot

    figure, (times, shares) = pyplot.subplots(1, 2, figsize=(11, 4.2), layout="constrained")
    first, sizes = runs[0], sorted({run.nodes for run in runs})
    perfect = [statistics.mean(first.epochs) * first.nodes / nodes for nodes in sizes]
    times.loglog(sizes, perfect, "--", color="gray", label="perfect scaling")
    for label in dict.fromkeys(run.label for run in runs):
        points = [(run.nodes, statistics.mean(run.epochs)) for run in runs if run.label == label]
        times.plot(*zip(*points), "o", label=label, alpha=0.85)
    times.set(xlabel="one-core machines", ylabel="seconds", title="An epoch of `fleet`, commit included")
    marks = [mark for mark in (10, 20, 50, 100, 200, 500, 1000) if 0.9 * sizes[0] < mark < 1.1 * sizes[-1]]
    times.set_xticks(marks, map(str, marks))
    ticks = [tick for tick in (2, 5, 10, 20, 40, 60, 100, 150) if 0.7 * perfect[-1] < tick < 1.5 * perfect[0]]
    times.set_yticks(ticks, map(str, ticks))
    times.minorticks_off()
    times.legend(frameon=False)

    names, left = [f"{run.nodes}: {run.label}" for run in runs], [0.0] * len(runs)
    for part, colour in PARTS.items():
        widths = [run.mean(part) * run.nodes for run in runs]
        shares.barh(range(len(runs)), widths, left=left, color=colour, label=part)
        left = [a + b for a, b in zip(left, widths)]
    shares.set_yticks(range(len(runs)), names)
    shares.invert_yaxis()
    shares.set(xlabel="node-seconds an epoch (equal bars are perfect scaling)", title="Where the time goes")
    shares.legend(frameon=False, ncols=4, loc="upper center", bbox_to_anchor=(0.5, -0.15))
    for axes in (times, shares):
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("records", type=Path, nargs="+")
    parser.add_argument("--plot", type=Path)
    args = parser.parse_args()
    records = [json.loads(line) for path in args.records for line in path.read_text().splitlines()]
    runs = [Run(record["label"], record["nodes"], record["job"]) for record in records]
    print(table(runs))
    fingerprints = {run.job["fingerprint"] for run in runs}
    if len(fingerprints) > 1:
        sys.exit(f"the fingerprints differ: {fingerprints}")
    print(f"\nOne fingerprint: {fingerprints.pop()}")
    if args.plot:
        plot(runs, args.plot)


main()
