"""Up to 1,000 real node processes on this machine, on a reduced job: what does a node, the leader and etcd cost?

    cargo build --release
    python3 benches/fleet/crowd.py                    100, 300 and 1,000 nodes
    python3 benches/fleet/crowd.py 1000 --json crowd.jsonl

The job is the same at every size, and its fingerprint is checked against `train --reference`. The nodes
share this machine's cores, so the counts and the CPU seconds mean something and the wall times do not.
"""

import argparse
import json
import os
import re
import shlex
import shutil
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path

from measure import Rotamax, await_nodes, measure

ROOT = Path(__file__).resolve().parents[2]


@dataclass
class Process:
    """What the kernel says of one process, since this was made."""

    pid: int
    most_descriptors: int = 0

    def __post_init__(self) -> None:
        self.cpu_before, self.io_before = self._cpu_seconds(), self._io_bytes()

    def _read(self, name: str) -> str:
        return Path(f"/proc/{self.pid}/{name}").read_text()

    def _cpu_seconds(self) -> float:
        return sum(map(int, self._read("stat").rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def _io_bytes(self) -> int:
        """Sockets and files together. It misses a node's sockets, which use `recv`, but not etcd's."""
        return sum(map(int, re.findall(r"[rw]char: (\d+)", self._read("io"))))

    def count_descriptors(self) -> None:
        """All but a dozen are sockets."""
        self.most_descriptors = max(self.most_descriptors, len(os.listdir(f"/proc/{self.pid}/fd")))

    def usage(self) -> dict[str, float]:
        return {
            "descriptors": self.most_descriptors,
            "peak MiB": int(re.findall(r"VmHWM:\s+(\d+)", self._read("status"))[0]) / 1024,
            "CPU s": self._cpu_seconds() - self.cpu_before,
            "I/O MB": (self._io_bytes() - self.io_before) / 1e6,
        }


def run(rotamax: Rotamax, nodes: int, submit: list[str]) -> dict:
    status = await_nodes(rotamax, nodes, deadline=float("inf"))
    workers = {node["name"]: Process(node["pid"]) for node in status["nodes"]}
    members = [Process(member["pid"]) for member in status["etcd"]]

    def sample() -> None:
        for process in [*workers.values(), *members]:
            process.count_descriptors()

    record = measure(rotamax, nodes, submit, 900, sample)
    leader = workers.pop(record["after"]["leader"])
    usage = {"leader": [leader], "node": workers.values(), "etcd": members}
    return record | {"usage": {role: [process.usage() for process in group] for role, group in usage.items()}}


def describe(record: dict) -> str:
    before, after, job = record["before"], record["after"], record["job"]
    lines = [
        f"{record['nodes']} nodes, {len(record['slices'])} slices: {record['seconds']:.0f} s, "
        f"epochs {' '.join(format(epoch['seconds'], '.1f') for epoch in job['epochs'])}; "
        f"{after['transactions'] - before['transactions']} transactions, "
        f"{after['reports'] - before['reports']} reports; {'one leader' if after['term'] == before['term'] else 'THE LEADER CHANGED'}"
    ]
    for role, group in record["usage"].items():
        columns = {key: [usage[key] for usage in group] for key in group[0]}
        figures = (f"{key} {statistics.median(values):.1f} ({max(values):.1f})" for key, values in columns.items())
        lines.append(f"  {role:7} median (most): {', '.join(figures)}")
    return "\n".join(lines)


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("sizes", type=int, nargs="*", default=[100, 300, 1000])
    add("--synth", default="--rows 200000 --features 2000 --classes 8000 --nnz 20", help="options for `synth`")
    add("--job", default="--epochs 3 --block-width 8", help="options for both `train` and `submit`")
    add("--ring-length", type=int, default=10, help="as in `fleet`, where memory forces it")
    add("--cluster", default="--memory 64MiB --disk 1GiB --set silence=15s --set lease=15s", help="options for `cluster up`")
    add("--binary", type=Path, default=ROOT / "target/release/rotamax")
    add("--scratch", type=Path, default=ROOT / ".scratch/crowd")
    add("--json", type=Path, help="append each run's full record to this file")
    return parser.parse_args()


def main() -> None:
    args = options()
    data, folder, job = args.scratch / "data", args.scratch / "cluster", shlex.split(args.job)
    shutil.rmtree(data, ignore_errors=True)
    local, rotamax = Rotamax(args.binary), Rotamax(args.binary, "--cluster", folder)
    local("synth", *shlex.split(args.synth), "--out", data)
    reference = local("train", data / "train", *job, "--reference", "--no-save") or sys.exit("the reference failed")
    for nodes in args.sizes:
        try:
            rotamax("cluster", "up", "--nodes", nodes, *shlex.split(args.cluster)) or sys.exit("the cluster did not start")
            record = run(rotamax, nodes, [data / "train", "--shared", *job, "--rings", max(1, (nodes - 1) // args.ring_length)])
        finally:
            rotamax("cluster", "down")
        if record["job"]["fingerprint"] != reference["fingerprint"]:
            sys.exit(f"{nodes} nodes: the job is {record['job']['state']} without the reference's fingerprint; see {folder}/logs")
        shutil.rmtree(folder)
        print(describe(record), flush=True)
        if args.json:
            with args.json.open("a") as out:
                print(json.dumps(record), file=out)
    print(f"every fingerprint is the reference's: {reference['fingerprint']}")


main()
