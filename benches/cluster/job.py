"""Times a workload on the cluster or with `rotamax train`, and says where the time went.

Run it on machine 0, which has the test file. Each run is appended to --records. A run fails unless
its fingerprint is that of every earlier run of the same job in that file. See README.md.
"""

import argparse
import json
import shlex
import shutil
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

import report
import workloads

POLL_SECONDS = 2
SHAPE_KEYS = ("rows", "nonzeros", "features", "classes")


class Rotamax:
    """Runs the program's commands, for one cluster or for none."""

    def __init__(self, connection_file: Path | None = None):
        self.options = ["--json", *(["--cluster", connection_file] if connection_file else [])]

    def command(self, *arguments: object) -> list[str]:
        return ["rotamax", *map(str, [*arguments, *self.options])]

    def ask(self, *arguments: object) -> dict:
        """The command's result. It is empty if there is none, as during an election."""
        done = subprocess.run(self.command(*arguments), capture_output=True, text=True)
        if not done.stdout:
            print(done.stderr.strip()[-1000:], flush=True)
        return json.loads(done.stdout or "{}")

    def wait_for_nodes(self, count: int, deadline: float) -> dict:
        """Returns the cluster's status once so many nodes are up."""
        while time.monotonic() < deadline:
            status = self.ask("cluster", "status")
            if len(nodes_up(status)) >= count:
                return status
            time.sleep(1)
        sys.exit(f"{count} nodes did not come up in time")


def nodes_up(status: dict) -> list[dict]:
    return [node for node in status.get("nodes", []) if node["state"] == "up"]


def job_options(args: argparse.Namespace) -> list[str]:
    return shlex.split(args.workload.job_options if args.options is None else args.options)


def weights_bytes(model: Path) -> int:
    return sum(file.stat().st_size for file in (model / "weights").iterdir())


def time_train(args: argparse.Namespace) -> dict:
    """Times the whole `train` command on this machine, which must have all the data."""
    data, model, rotamax = args.workload.folder(args.dir, 1), args.dir / "model", Rotamax()
    began = time.monotonic()
    job = rotamax.ask("train", data / "train", "--out", model, *job_options(args))
    record = {"machines": 1, "seconds": time.monotonic() - began, "job": job}
    if not job:
        sys.exit("train failed")
    record["weights_bytes"] = weights_bytes(model)
    if args.evaluate:
        record["evaluation"] = rotamax.ask("evaluate", model, next(data.glob("test.*")))
    shutil.rmtree(model)
    return record


def time_cluster(args: argparse.Namespace) -> dict:
    """Times the whole `submit --wait` command, and prints the job's progress meanwhile."""
    cluster, deadline = Rotamax(args.cluster), time.monotonic() + args.timeout
    before = cluster.wait_for_nodes(args.nodes or args.machines, deadline)
    data, name = args.workload.folder(args.dir, args.machines), f"bench-{time.time():.0f}"
    submit = ["submit", data / "train", "--local-parts", args.workload.parts(args.machines)]
    submit += ["--wait", "--name", name, *job_options(args), *shlex.split(args.submit)]
    print(f"submitted at {time.time():.0f}", flush=True)
    progress = Progress(cluster, name)
    began = time.monotonic()
    progress.start()
    try:
        command, timeout = cluster.command(*submit), deadline - began
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        sys.exit(f"the job {name} has not ended after {args.timeout:.0f} s, and is left running")
    record = {"machines": args.machines, "seconds": time.monotonic() - began}
    record |= progress.stop()
    job = json.loads(done.stdout or "{}")
    if job.get("state") != "done":
        sys.exit(f"the job did not finish: {done.stderr[-2000:]}")
    record |= {"job": job, "cluster": summarise(before, cluster.ask("cluster", "status"))}
    if args.evaluate:
        record["evaluation"] = cluster.ask("evaluate", job["job"], next(data.glob("test.*")))
    if args.weigh and cluster.ask("export", job["job"], "--out", args.dir / "model"):
        record["weights_bytes"] = weights_bytes(args.dir / "model")
        shutil.rmtree(args.dir / "model")
    return record


class Progress(threading.Thread):
    """Polls a job's status, and keeps what the status of a finished job no longer shows."""

    def __init__(self, cluster: Rotamax, name: str):
        super().__init__(daemon=True)
        self._cluster, self._job_name, self._ended = cluster, name, threading.Event()
        self._timeline, self._slices = [], []

    def run(self) -> None:
        began = time.monotonic()
        while not self._ended.wait(POLL_SECONDS):
            if not (job := self._cluster.ask("status", self._job_name)):
                continue
            self._slices = job["slices"] or self._slices
            news = [job["state"], job["committed_epoch"], job["waiting_for"] or ""]
            if not self._timeline or self._timeline[-1][1:] != news:
                self._timeline.append([round(time.monotonic() - began, 1), *news])
                print("{:7.1f} s: {}, epoch {} {}".format(*self._timeline[-1]), flush=True)

    def stop(self) -> dict:
        """Ends the polling, and returns this part of the run's record."""
        self._ended.set()
        self.join()
        replicas = sum(len(each["holders"]) for each in self._slices)
        return {"timeline": self._timeline, "slices": len(self._slices), "nodes_used": replicas}


def summarise(before: dict, after: dict) -> dict:
    """What the nodes and the leader did between two answers of `cluster status`."""
    if not (nodes := nodes_up(after)):
        return {}
    summary = {"nodes_up": len(nodes), "leader": after["leader"]}
    for key in ("memory_budget_bytes", "peak_memory_bytes", "stored_bytes", "sent_bytes"):
        sizes = [node[key] for node in nodes]
        summary[key] = {"median": statistics.median(sizes), "most": max(sizes)}
    if after["term"] == before["term"]:
        return summary | {key: after[key] - before[key] for key in ("transactions", "reports")}
    return summary | {"earlier_leader": before["leader"]}


def describe(record: dict) -> str:
    job = record["job"]
    shape = job.get("shape", job)
    lines = [
        f"{record['data']} on {record['machines']}, {record['label']}: {record['seconds']:.1f} s; "
        f"fingerprint {job['fingerprint']}",
        ", ".join(f"{shape[key]:,} {key}" for key in shape if key in SHAPE_KEYS),
        *job["warnings"],
    ]
    if "ingest_steps" in job:
        steps = ", ".join(f"{step} {seconds:.1f}" for step, seconds in job["ingest_steps"])
        lines.append(
            f"ingest's steps ended at: {steps}; first tile at {job['loading_seconds']:.1f}"
        )
        lines.append(f"{record['slices']} slices on {record['nodes_used']} nodes, when last seen")
    else:
        lines.append(f"ingest took {job['ingest_seconds']:.1f} s")
    for number, epoch in enumerate(job["epochs"], 1):
        times = epoch.get("time", {}).items()
        parts = [f"{value:.1f} {key[:-8]}" for key, value in times if key.endswith("_seconds")]
        lines.append(f"epoch {number}: {epoch['seconds']:.1f} s  {' + '.join(parts)}")
    for key, value in record.get("cluster", {}).items():
        if key.endswith("_bytes"):
            value = f"median {value['median'] / 2**20:,.0f} MiB, most {value['most'] / 2**20:,.0f}"
        lines.append(f"{key.removesuffix('_bytes').replace('_', ' ')}: {value}")
    if "weights_bytes" in record:
        lines.append(f"the weights, as stored: {record['weights_bytes'] / 2**20:,.0f} MiB")
    if scores := record.get("evaluation"):
        lines.append(f"test rows: top-1 {scores['top1']:.2%}, log-loss {scores['log_loss']:.3f}")
    return "\n".join(lines)


def run_once(args: argparse.Namespace, where: str) -> None:
    """Times one run, records it, and exits if its fingerprint is wrong."""
    record = time_train(args) if where == "train" else time_cluster(args)
    label = "train" if where == "train" else args.label
    record |= {"label": label, "data": args.workload.label, "options": job_options(args)}
    earlier = [each for each in report.read(args.records) if report.same_job(each, record)]
    expected = {each["job"]["fingerprint"] for each in earlier} | set(args.expect)
    with args.records.open("a") as records:
        print(json.dumps(record), file=records)
    print(describe(record))
    if others := expected - {record["job"]["fingerprint"]}:
        sys.exit(f"FAILED: the fingerprint should be {' or '.join(others)}")
    print(
        "the fingerprint is right\n" if expected else "no fingerprint to compare with\n", flush=True
    )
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
    add("--nodes", type=int, help="how many must be up before the job starts [default: --machines]")
    add("--turns", type=int, default=1, help="how many times to repeat the runs")
    add("--label", default="calm", help="names the cluster's runs in the report")
    add("--options", help="job options for both commands, in place of the workload's")
    add("--submit", default="", help="further options for `rotamax submit`")
    add("--expect", action="append", default=[], help="a fingerprint that was found elsewhere")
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
