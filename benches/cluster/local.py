"""Times a whole retrain on a cluster of processes on this machine, calm or with faults.

    cargo build --release
    python3 benches/cluster/local.py                  `small` on 24 nodes, undisturbed
    python3 benches/cluster/local.py calm slow-cpu kill-leader --turns 3
    python3 benches/cluster/local.py --workload many --against OLD/target/release/rotamax --turns 3
    unshare --net python3 benches/cluster/local.py calm bad-day --options "--epochs 40"

Every run must have the fingerprint of `rotamax train`. README.md lists the scenarios.
"""

import argparse
import hashlib
import itertools
import shlex
import signal
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import report
import workloads
from local_cluster import LocalCluster
from program import Rotamax
from scenarios import CORES, SCENARIOS, is_in_private_network

ROOT = Path(__file__).resolve().parents[2]


def parse_arguments() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add, names = parser.add_argument, ", ".join(SCENARIOS)
    add("scenarios", nargs="*", default=["calm"], help=f"any of {names}. `all` is all but the last")
    add("--turns", type=int, default=1, help="how many times to repeat the runs")
    add("--workload", type=workloads.parse, default="small", metavar="NAME[:ROWS]")
    add("--synth", help="options for `synth`, in place of the workload's")
    add("--data", type=Path, help="a folder that has the workload's data already")
    add("--options", help="job options for `train` and `submit`, in place of the workload's")
    add("--submit", default="--shared", help="options for `submit` alone")
    add("--nodes", type=int, default=24)
    add("--up", default="--memory 256MiB --link-rate 625Mbit --disk 8GiB", help="for `cluster up`")
    add("--binary", type=Path, default=ROOT / "target/release/rotamax")
    add("--against", type=Path, help="another build, which takes turns with --binary")
    add("--scratch", type=Path, default=ROOT / ".scratch/cluster", help="keeps data and records")
    # It gets the slow set-up done ahead. It is off because it times no cluster. Turn it on before a
    # series of runs. Its gain was not measured, and no journal entry covers it.
    add("--prepare", action="store_true", help="only make the data and run `train`")
    args = parser.parse_args()
    if args.scenarios == ["all"]:
        args.scenarios = [name for name in SCENARIOS if name != "bad-day"]
    if unknown := set(args.scenarios) - set(SCENARIOS):
        parser.error(f"there is no scenario {unknown.pop()}; they are {names}")
    if "bad-day" in args.scenarios and not is_in_private_network():
        parser.error("bad-day changes the firewall, so run this as root under `unshare --net`")
    if not (args.data or args.workload.synth_options):
        parser.error(f"{args.workload.name} needs --data")
    return args


def make_data(args: argparse.Namespace) -> Path:
    """The folder with the workload's data, which is made unless it is there."""
    if args.data:
        return args.data.resolve()
    workload, name = args.workload, args.workload.label
    if args.synth:
        workload = replace(workload, synth_options=args.synth)
        name += f"-{short_hash(args.synth.encode())}"
    folder = args.scratch.resolve() / name
    if not any(folder.glob("test.*")):
        Rotamax(binary=args.binary).call(*workload.synth_arguments(), "--out", folder)
    return folder


def short_hash(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:8]


def train(binary: Path, data: Path, job: dict, threads: int, records: Path) -> dict:
    """The record of `rotamax train` for this job. It is run only if `records` lacks it."""
    for record in report.read(records):
        if record["label"] == "train" and report.same_job(record, job):
            return record
    arguments = [data / "train", *job["options"], "--no-save", "--threads", threads]
    began, trained = time.monotonic(), Rotamax(binary=binary).call("train", *arguments)
    record = job | {"label": "train", "machines": 1, "job": trained}
    record["seconds"] = time.monotonic() - began
    report.add(record, records)
    return record


def main() -> None:
    args = parse_arguments()
    # Unwind, so that the cluster and any busy loops are ended too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    if is_in_private_network():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    args.scratch.mkdir(parents=True, exist_ok=True)
    data, records, runs, builds = make_data(args), args.scratch / "runs.jsonl", [], []
    options = shlex.split(args.workload.job_options if args.options is None else args.options)
    for name, binary in [("other", args.against), ("this", args.binary)]:
        if binary:
            build = f"{name} {short_hash(binary.read_bytes())}"
            job = {"data": data.name, "options": options, "build": build}
            builds.append((binary.resolve(), job))
            runs.append(train(binary, data, job, min(args.nodes, len(CORES)), records))
    if args.prepare:
        return
    folder, submit = args.scratch.resolve() / "cluster", options + shlex.split(args.submit)
    for name, (binary, job) in itertools.product(args.scenarios * args.turns, builds):
        with LocalCluster(
            binary, folder, args.nodes, shlex.split(args.up), data, submit
        ) as cluster:
            runs.append(SCENARIOS[name](cluster) | job | {"label": name, "machines": args.nodes})
        report.add(runs[-1], records)
    print(report.table(runs))


if __name__ == "__main__":
    main()
