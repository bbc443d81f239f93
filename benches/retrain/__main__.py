"""The main benchmark: a whole retrain on a local cluster, from submitting text files to the last commit.

    cargo build --release
    python3 benches/retrain                           `small` on 24 nodes, undisturbed
    python3 benches/retrain calm slow-cpu kill-leader --repeats 3
    python3 benches/retrain all
    python3 benches/retrain --workload many --against OLD/target/release/rotamax --repeats 3
    python3 benches/retrain --exact --against OLD/target/release/rotamax

Every run's fingerprint is checked against that of `rotamax train`, whose epochs are also the
yardstick for the cluster's. It needs only Python's standard library.
"""

import argparse
import itertools
import json
import shlex
import signal
import statistics
import sys
from dataclasses import fields, replace
from pathlib import Path

from bad_day import bad_day, enter_private_network
from cluster import Cluster, Size, Workload
from scenarios import SCENARIOS, Run

ROOT = Path(__file__).resolve().parents[2]
WORKLOADS = {
    "small": (Size(rows=4_000_000, features=50_000, classes=8_000), "--epochs 6"),
    "many": (Size(rows=4_000_000, features=100_000, classes=80_000), "--epochs 10"),
}


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("scenarios", nargs="*", default=["calm"], help=f"any of {', '.join(SCENARIOS)}, bad-day (see bad_day.py), or all of the others")
    add("--repeats", type=int, default=1)
    add("--workload", choices=WORKLOADS, default="small")
    add("--exact", action="store_true", help="score every class")
    for field in fields(Size):
        name = "data-seed" if field.name == "seed" else field.name
        add(f"--{name}", dest=field.name, type=int, help="in place of the workload's")
    add("--data", type=Path, help="a folder where `synth` has made the workload's data already")
    add("--job", help="options for both `train` and `submit`, in place of the workload's")
    add("--submit", default="--shared", help="options for `submit` alone")
    add("--nodes", type=int, default=24)
    add("--cluster", default="--memory 256MiB --link-rate 625Mbit --disk 8GiB", help="options for `cluster up`")
    add("--binary", type=Path, default=ROOT / "target/release/rotamax")
    add("--against", type=Path, help="another build, which takes turns with --binary")
    add("--scratch", type=Path, default=ROOT / ".scratch/retrain", help="data is kept here between runs")
    add("--prepare", action="store_true", help="only make the data and run `train`")
    add("--json", type=Path, help="append each run's full record to this file")
    return parser.parse_args()


def describe(name: str, run: Run, calm_seconds: float | None) -> str:
    job = run.jobs[0]
    epochs = job["epochs"]
    mean = {key: statistics.mean(epoch["time"][key] for epoch in epochs) for key in epochs[0]["time"]}
    parts = " ".join(f"{key[:-8]} {value:.2f}" for key, value in mean.items() if key.endswith("_seconds"))
    steps = ", ".join(f"{step} {seconds:.2f}" for step, seconds in job.get("ingest_steps", []))
    steps = steps and f" (after {steps})"
    against = f" ({run.seconds / calm_seconds:.2f}x calm)" if calm_seconds and name != "calm" else ""
    return (
        f"{name}: {run.seconds:.1f} s{against}; first tile {job['loading_seconds'] or 0:.2f}{steps}; "
        f"epochs {' '.join(format(epoch['seconds'], '.1f') for epoch in epochs)} ({parts}); "
        f"{mean['bytes_per_link'] / 1e6:.0f} MB a link; peak {run.peak_bytes / 2**20:.0f} MiB{run.remark}"
    )


def workloads(args: argparse.Namespace) -> dict[str, Workload]:
    """The same job for each build, by a prefix for its lines of output."""
    size, job = WORKLOADS[args.workload]
    given = {field.name: getattr(args, field.name) for field in fields(Size)}
    size = replace(size, **{name: value for name, value in given.items() if value is not None})
    binaries = {"[other] ": args.against, "[this] ": args.binary} if args.against else {"": args.binary}
    scratch, data = args.scratch.resolve(), args.data and args.data.resolve()
    scratch.mkdir(parents=True, exist_ok=True)
    made = {build: Workload(binary, scratch, size, shlex.split(args.job or job), data) for build, binary in binaries.items()}
    for workload in made.values() if args.exact else []:
        workload.make_exact()
    return made


def main() -> None:
    args = options()
    # Unwind, so that the cluster and any busy loops are ended too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    enter_private_network()
    builds = workloads(args)
    yardsticks = {build: workload.trained(threads=args.nodes) for build, workload in builds.items()}
    for build, yardstick in yardsticks.items():
        print(f"{build}train: epochs {' '.join(format(epoch['seconds'], '.1f') for epoch in yardstick['epochs'])}", flush=True)
    if args.prepare:
        return
    names = list(SCENARIOS) if args.scenarios == ["all"] else args.scenarios
    calm: dict[str, list[float]] = {}
    for name, (build, workload) in itertools.product(names * args.repeats, builds.items()):
        with Cluster(workload, args.nodes, shlex.split(args.cluster), shlex.split(args.submit)) as cluster:
            run = (SCENARIOS | {"bad-day": bad_day})[name](cluster)
        if any(job["fingerprint"] != yardsticks[build]["fingerprint"] for job in run.jobs):
            sys.exit(f"{build}{name}: the fingerprint is not that of `train`")
        if name == "calm":
            calm.setdefault(build, []).append(run.seconds)
        print(build + describe(name, run, statistics.median(calm[build]) if build in calm else None), flush=True)
        if args.json:
            with args.json.open("a") as out:
                print(json.dumps({"scenario": name, "binary": str(workload.binary), **vars(run)}), file=out)
    medians = {build: statistics.median(seconds) for build, seconds in calm.items()}
    for build, seconds in medians.items():
        print(f"{build}submission to last commit: {seconds:.2f} s")
    if len(medians) == 2:
        print(f"this build is {medians['[other] '] / medians['[this] ']:.2f} times as fast as the other")


main()
