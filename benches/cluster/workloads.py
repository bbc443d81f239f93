"""The jobs that are timed on a cluster: where their data comes from, and their options."""

import argparse
import shlex
from dataclasses import dataclass, replace
from pathlib import Path

# Made-up data is cut into this many parts for each machine, so that its cores can make them side
# by side. A cluster of more machines than the second number has small ones, which get one part.
PARTS_ON_A_MACHINE = 8
MOST_LARGE_MACHINES = 128
KERNEL_PARTS = 64


@dataclass(frozen=True)
class Workload:
    """`synth` makes `rows` rows with `synth_options`. If there are none, the data is `kernel`."""

    name: str
    rows: int | None
    synth_options: str | None
    job_options: str

    @property
    def label(self) -> str:
        """Tells this data from all other, such as `listings-50000000`."""
        return f"{self.name}-{self.rows}" if self.rows else self.name

    def parts(self, machines: int) -> int:
        """How many files the training rows are in, on all machines together."""
        if not self.synth_options:
            return KERNEL_PARTS
        return machines * (PARTS_ON_A_MACHINE if machines <= MOST_LARGE_MACHINES else 1)

    def synth_arguments(self) -> list[object]:
        """The command that makes the data, but for where it goes and how it is cut."""
        return ["synth", *shlex.split(self.synth_options), "--rows", self.rows]

    def folder(self, root: Path, machines: int) -> Path:
        """Where a machine keeps its share of the data, when that many machines have a share."""
        return root / "data" / f"{self.label}-on-{machines}"


WORKLOADS = {
    workload.name: workload
    for workload in (
        Workload(
            "listings",
            400_000_000,
            "--listings --classes 80000",
            "--label-column category --text-column title --ngrams 2",
        ),
        Workload(
            "whole",
            2_000_000_000,
            "--listings --whole --classes 100000",
            "--label-column category --text-column title --text-column description --ngrams 2 "
            "--category-column brand --number-column price --vector-column embedding",
        ),
        Workload(
            "matching",
            1_000_000_000,
            "--listings --whole --classes 3000000",
            "--label-column category --text-column title --ngrams 2 --vector-column embedding",
        ),
        Workload("kernel", None, None, "--ngrams 2"),
        Workload("full", 400_000_000, "--features 3000000 --classes 80000 --nnz 60", "--epochs 10"),
        Workload("fleet", 20_000_000, "--features 100000 --classes 80000", "--epochs 3"),
        Workload("small", 4_000_000, "--features 50000 --classes 8000", "--epochs 6"),
        Workload("many", 4_000_000, "--features 100000 --classes 80000", "--epochs 10"),
    )
}


def parse(text: str) -> Workload:
    """Reads `NAME` or `NAME:ROWS`, such as `listings:2.5e6`."""
    name, _, rows = text.partition(":")
    if name not in WORKLOADS:
        raise argparse.ArgumentTypeError(f"the workloads are {', '.join(WORKLOADS)}")
    if rows and not WORKLOADS[name].rows:
        raise argparse.ArgumentTypeError(f"{name} has a fixed number of rows")
    return replace(WORKLOADS[name], rows=int(float(rows))) if rows else WORKLOADS[name]
