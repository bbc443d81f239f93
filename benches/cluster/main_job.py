"""Times one build's `train` and its `submit` to a local cluster, and prints a line for each job.

    python3 benches/cluster/main_job.py target/release/rotamax DIR small listings:10e6

It uses only what every version has, so that any two can take turns on the same DIR. The first to
run makes the data there. A line has the seconds and processor seconds of `train`, the seconds on
the cluster, top-1, log-loss and the fingerprint, which must be the same on the cluster.
"""

import argparse
import resource
import shlex
import sys
import tempfile
import time
from pathlib import Path

import workloads
from local_cluster import LocalCluster
from program import Rotamax


def processor_seconds() -> float:
    """The user and system time of all the commands that have ended."""
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def measure(args: argparse.Namespace, workload: workloads.Workload, scratch: Path) -> str:
    program, data = Rotamax(binary=args.binary), args.dir.resolve() / workload.label
    if not any(data.glob("test.*")):
        program.call(*workload.synth_arguments(), "--out", data)
    job, model = [data / "train", *shlex.split(workload.job_options)], scratch / "model"

    began, used = time.monotonic(), processor_seconds()
    fingerprint = program.call("train", *job, "--out", model)["fingerprint"]
    seconds, used = time.monotonic() - began, processor_seconds() - used
    scores = program.call("evaluate", model, next(data.glob("test.*")))

    up = shlex.split(args.up)
    with LocalCluster(args.binary, scratch / "cluster", args.nodes, up) as cluster:
        cluster.up()
        began = time.monotonic()
        submitted = cluster.program.call("submit", *job, "--shared", "--wait")
        on_cluster = time.monotonic() - began
    if submitted["fingerprint"] != fingerprint:
        sys.exit(f"FAILED: the cluster's fingerprint of {workload.label} is not that of `train`")
    return (
        f"{workload.label} train {seconds:.1f}/{used:.0f} cluster {on_cluster:.1f} "
        f"{100 * scores['top1']:.2f} {scores['log_loss']:.3f} {fingerprint[:12]}"
    )


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("binary", type=Path)
    add("dir", type=Path, help="keeps the data")
    add("workloads", nargs="+", type=workloads.parse, metavar="NAME[:ROWS]")
    add("--nodes", type=int, default=24)
    add("--up", default="--memory 256MiB --link-rate 625Mbit", help="options for `cluster up`")
    args = parser.parse_args()
    for workload in args.workloads:
        with tempfile.TemporaryDirectory() as scratch:
            print(measure(args, workload, Path(scratch)), flush=True)


if __name__ == "__main__":
    main()
