"""The main benchmark: a whole retrain on a local cluster, from submitting text files to the last commit.

    cargo build --release
    python3 benches/retrain                           `small` on 24 nodes, undisturbed
    python3 benches/retrain calm slow-cpu kill-leader --repeats 3
    python3 benches/retrain all

Every run's fingerprint is checked against that of `rotamax train`, whose epochs are also the
yardstick for the cluster's. It needs only Python's standard library.
"""

import argparse
import json
import shlex
import signal
import statistics
import sys
from pathlib import Path

from cluster import Cluster, Workload
from scenarios import SCENARIOS, Run

ROOT = Path(__file__).resolve().parents[2]


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("scenarios", nargs="*", default=["calm"], help=f"any of {', '.join(SCENARIOS)}, or all")
    add("--repeats", type=int, default=1)
    add("--rows", type=int, default=4_000_000)
    add("--features", type=int, default=50_000)
    add("--classes", type=int, default=8_000)
    add("--nnz", type=int, default=40)
    add("--data-seed", type=int, default=0, help="another seed gives another catalogue")
    add("--job", default="--epochs 6", help="options for both `train` and `submit`")
    add("--submit", default="--shared", help="options for `submit` alone")
    add("--nodes", type=int, default=24)
    add("--cluster", default="--memory 256MiB --link-rate 625Mbit", help="options for `cluster up`")
    add("--binary", type=Path, default=ROOT / "target/release/rotamax")
    add("--scratch", type=Path, default=ROOT / ".scratch/retrain", help="data is kept here between runs")
    add("--prepare", action="store_true", help="only make the data and run `train`")
    add("--json", type=Path, help="append each run's full record to this file")
    return parser.parse_args()


def describe(name: str, run: Run, calm_seconds: float | None) -> str:
    job = run.jobs[0]
    epochs = job["epochs"]
    mean = {key: statistics.mean(epoch["time"][key] for epoch in epochs) for key in epochs[0]["time"]}
    parts = " ".join(f"{key[:-8]} {value:.2f}" for key, value in mean.items() if key.endswith("_seconds"))
    against = f" ({run.seconds / calm_seconds:.2f}x calm)" if calm_seconds and name != "calm" else ""
    return (
        f"{name}: {run.seconds:.1f} s{against}; first tile {job['loading_seconds'] or 0:.1f}; "
        f"epochs {' '.join(format(epoch['seconds'], '.1f') for epoch in epochs)} ({parts}); "
        f"{mean['bytes_per_link'] / 1e6:.0f} MB a link; peak {run.peak_bytes / 2**20:.0f} MiB{run.remark}"
    )


def main() -> None:
    args = options()
    # Unwind, so that the cluster and any busy loops are ended too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    workload = Workload(args.binary, args.scratch, args.rows, args.features, args.classes, args.nnz, args.data_seed, shlex.split(args.job))
    yardstick = workload.trained(threads=args.nodes)
    print(f"train: epochs {' '.join(format(epoch['seconds'], '.1f') for epoch in yardstick['epochs'])}", flush=True)
    if args.prepare:
        return
    names = list(SCENARIOS) if args.scenarios == ["all"] else args.scenarios
    calm: list[float] = []
    for name in names * args.repeats:
        with Cluster(workload, args.nodes, shlex.split(args.cluster), shlex.split(args.submit)) as cluster:
            run = SCENARIOS[name](cluster)
        if any(job["fingerprint"] != yardstick["fingerprint"] for job in run.jobs):
            sys.exit(f"{name}: the fingerprint is not that of `train`")
        if name == "calm":
            calm.append(run.seconds)
        print(describe(name, run, statistics.median(calm) if calm else None), flush=True)
        if args.json:
            with args.json.open("a") as out:
                print(json.dumps({"scenario": name, **vars(run)}), file=out)
    if calm:
        print(f"submission to last commit: {statistics.median(calm):.2f} s")


main()
