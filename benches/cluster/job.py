"""Times a workload on separate machines or with `rotamax train`, and says where the time went.

Run it on machine 0, which has the test file. Each run is appended to --records. A run fails unless
its fingerprint is that of every earlier run of the same job in that file. See README.md.
"""

import argparse
import shlex
import shutil
import time
from pathlib import Path

import report
import workloads
from program import Rotamax
from timing import time_job


def job_options(args: argparse.Namespace) -> list[str]:
    return shlex.split(args.workload.job_options if args.options is None else args.options)


def weights_bytes(model: Path) -> int:
    return sum(file.stat().st_size for file in (model / "weights").iterdir())


def time_train(args: argparse.Namespace) -> dict:
    """Times the whole `train` command on this machine, which must have all the data."""
    data, model, rotamax = args.workload.folder(args.dir, 1), args.dir / "model", Rotamax()
    began = time.monotonic()
    job = rotamax.call("train", data / "train", "--out", model, *job_options(args))
    record = {"machines": 1, "seconds": time.monotonic() - began, "job": job}
    record["weights_bytes"] = weights_bytes(model)
    if args.evaluate:
        record["evaluation"] = rotamax.ask("evaluate", model, next(data.glob("test.*")))
    shutil.rmtree(model)
    return record


def time_cluster(args: argparse.Namespace) -> dict:
    """Times the whole `submit --wait` command, and prints the job's progress meanwhile."""
    cluster, deadline = Rotamax(args.cluster), time.monotonic() + args.timeout
    cluster.wait_for_nodes(args.nodes or args.machines, deadline)
    options = [*job_options(args), *shlex.split(args.submit)]
    if "--shared" in options:
        data = args.workload.folder(args.dir, 1)
    else:
        data = args.workload.folder(args.dir, args.machines)
        options += ["--local-parts", args.workload.parts(args.machines)]
    submit = [data / "train", *options]
    print(f"submitted at {time.time():.0f}", flush=True)
    record = time_job(cluster, submit, timeout=deadline - time.monotonic(), prints_progress=True)
    job, model = record["job"]["job"], args.dir / "model"
    print(f"job {job} took {record['seconds']:.1f} s", flush=True)
    if args.evaluate:
        record["evaluation"] = cluster.ask("evaluate", job, next(data.glob("test.*")))
    if args.weigh and cluster.ask("export", job, "--out", model, "--no-normalizers"):
        record["weights_bytes"] = weights_bytes(model)
        shutil.rmtree(model)
    return record | {"machines": args.machines}


def run_once(args: argparse.Namespace, where: str) -> None:
    """Times one run, records it, and exits if its fingerprint is wrong."""
    record = time_train(args) if where == "train" else time_cluster(args)
    label = "train" if where == "train" else args.label
    record |= {"label": label, "data": args.workload.label, "options": job_options(args)}
    report.add(record, args.records, args.expect)
    if where == "cluster" and not args.keep:
        Rotamax(args.cluster).ask("delete", record["job"]["job"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("runs", nargs="+", choices=["train", "cluster"], help="what to time, in this order")
    add("--dir", type=Path, required=True, help="as given to machine.py")
    add("--workload", type=workloads.parse, required=True, metavar="NAME[:ROWS]")
    add("--records", type=Path, required=True, help="a file with a line of JSON for each run")
    add("--cluster", type=Path, help="the connection file")
    add("--machines", type=int, help="how many made parts")
    add("--nodes", type=int, help="how many must have joined first [default: --machines]")
    add("--turns", type=int, default=1, help="how many times to repeat the runs")
    add("--label", default="calm", help="names the cluster's runs in the report")
    add("--options", help="job options for both commands, in place of the workload's")
    add("--submit", default="", help="further options for `rotamax submit`")
    add("--expect", action="append", default=[], help="a fingerprint that was found elsewhere")
    # These three are off because a timing needs none of them. --evaluate and --weigh add the
    # model's accuracy and size, and take time: turn them on when the learner has changed. --keep
    # leaves the job to be examined, and takes disk: turn it on if a result is odd. Their gains were
    # not measured, and no journal entry covers them.
    add("--evaluate", action="store_true", help="then score the test file")
    add("--weigh", action="store_true", help="then export the model, to measure its weights")
    add("--keep", action="store_true", help="do not delete the job at the end")
    add("--timeout", type=float, default=3600, help="for each run on the cluster, in seconds")
    args = parser.parse_args()
    if "cluster" in args.runs and not (args.cluster and args.machines):
        parser.error("a run on the cluster needs --cluster and --machines")
    for where in args.runs * args.turns:
        run_once(args, where)
    print(report.table(report.read(args.records)))


if __name__ == "__main__":
    main()
