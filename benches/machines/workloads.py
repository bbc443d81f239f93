"""The jobs that are run on separate machines, and the nodes that they are run on."""

from dataclasses import dataclass

GIB = 1 << 30


@dataclass(frozen=True)
class Workload:
    """`synth` makes the data. Each machine runs `nodes` processes of this size."""

    rows: int
    features: int
    classes: int
    nnz: int
    epochs: int
    nodes: int
    threads: int
    memory_bytes: int

    def synth_options(self) -> list[object]:
        return ["--rows", self.rows, "--features", self.features, "--classes", self.classes, "--nnz", self.nnz]


# The sizes of the nodes suit machines of 8 cores and 32 GiB, but for `fleet-small-machines`.
WORKLOADS = {
    "full": Workload(400_000_000, 3_000_000, 80_000, 60, epochs=10, nodes=1, threads=8, memory_bytes=27 * GIB),
    "eighth": Workload(50_000_000, 3_000_000, 80_000, 60, epochs=10, nodes=1, threads=8, memory_bytes=27 * GIB),
    "fleet": Workload(20_000_000, 100_000, 80_000, 40, epochs=3, nodes=25, threads=1, memory_bytes=GIB),
    "fleet-small-machines": Workload(20_000_000, 100_000, 80_000, 40, epochs=10, nodes=1, threads=1, memory_bytes=GIB),
}
