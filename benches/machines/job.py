"""Submits a workload to a cluster of separate machines, follows it, and says where the time went.

Run it on machine 0, which has the test file. It fails unless the job ends with the fingerprint
that --expect or --same-as gives. See README.md.
"""

import argparse
import json
import shlex
import statistics
import subprocess
import sys
import time
from pathlib import Path

from machine import PARTS_ON_A_MACHINE
from workloads import WORKLOADS

POLL_SECONDS = 0.5
ENDED = {"done", "failed", "cancelled"}


class Cluster:
    def __init__(self, connection_file: Path):
        self.connection_file = connection_file

    def ask(self, *arguments: object) -> dict:
        """Empty if the cluster gave no answer, as during an election."""
        command = ["rotamax", *map(str, arguments), "--json", "--cluster", self.connection_file]
        done = subprocess.run(command, capture_output=True, text=True)
        if not done.stdout:
            print(done.stderr.strip()[-1000:], flush=True)
        return json.loads(done.stdout or "{}")

    def wait_for_nodes(self, count: int, deadline: float) -> dict:
        while time.monotonic() < deadline:
            status = self.ask("cluster", "status")
            if sum(node["state"] == "up" for node in status.get("nodes", [])) >= count:
                return status
            time.sleep(1)
        sys.exit(f"{count} nodes did not come up in time")


def follow(cluster: Cluster, args: argparse.Namespace) -> dict:
    """Runs the job, and returns the record of it."""
    workload, deadline = WORKLOADS[args.workload], time.monotonic() + args.timeout
    before = cluster.wait_for_nodes(args.nodes or args.machines * workload.nodes, deadline)
    source = [args.dir / "data/train", "--local-parts", PARTS_ON_A_MACHINE * args.machines]
    began, began_at = time.monotonic(), time.time()
    print(f"submitted at {began_at:.0f}", flush=True)
    job = cluster.ask("submit", *source, "--epochs", args.epochs or workload.epochs, *shlex.split(args.submit))
    if "job" not in job:
        sys.exit("the job was not taken")
    timeline, slices = [], []
    while True:
        slices = job.get("slices") or slices
        news = [job["state"], job["committed_epoch"], job["waiting_for"]]
        if not timeline or timeline[-1][1:] != news:
            timeline.append([round(time.monotonic() - began, 1), *news])
            print(f"{timeline[-1][0]:7.1f} s: {news[0]}, epoch {news[1]} {news[2] or ''}", flush=True)
        if job["state"] in ENDED or time.monotonic() > deadline:
            break
        time.sleep(POLL_SECONDS)
        job = cluster.ask("status", job["job"]) or job
    seconds, after = time.monotonic() - began, cluster.ask("cluster", "status")
    return dict(began_at=began_at, seconds=seconds, job=job, slices=slices, timeline=timeline, before=before, after=after)


def describe(record: dict) -> str:
    job, before, after, slices = (record[key] for key in ("job", "before", "after", "slices"))
    steps = ", ".join(f"{step} {seconds:.1f}" for step, seconds in job["ingest_steps"])
    lines = [
        f"{job['state']} after {record['seconds']:.1f} s; fingerprint {job['fingerprint']}; error {job['error']}",
        f"ingest's steps ended at: {steps}; first tile at {job['loading_seconds'] or 0:.1f} s",
        f"{len(slices)} slices on {sum(len(each['holders']) for each in slices)} nodes; {job['class_blocks']} class blocks",
    ]
    for epoch in job["epochs"]:
        times = epoch["time"]
        split = " + ".join(f"{value:.1f} {key.removesuffix('_seconds')}" for key, value in times.items() if key.endswith("_seconds"))
        lines.append(f"epoch {epoch['epoch']}: {epoch['seconds']:.1f} s = {split}; {times['bytes_per_link'] / 1e6:.0f} MB on the busiest link")
    if nodes := [node for node in after.get("nodes", []) if node["state"] == "up"]:
        for what, key in [("peak memory", "peak_memory_bytes"), ("stored at the end", "stored_bytes"), ("sent in all", "sent_bytes")]:
            sizes = [node[key] / 1e9 for node in nodes]
            lines.append(f"{what}: median {statistics.median(sizes):.2f} GB, most {max(sizes):.2f} GB, over {len(nodes)} nodes")
        if after["term"] == before["term"]:
            load = ", ".join(f"{after[key] - before[key]} {key}" for key in ("transactions", "reports"))
            lines.append(f"one leader, {after['leader']}: {load}")
        else:
            lines.append(f"the leader changed, from {before['leader']} to {after['leader']}")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--cluster", type=Path, required=True, help="the connection file")
    add("--dir", type=Path, required=True, help="as given to machine.py")
    add("--workload", choices=WORKLOADS, required=True)
    add("--machines", type=int, required=True, help="how many made parts")
    add("--record", type=Path, required=True, help="where to write the run's record, as JSON")
    add("--nodes", type=int, help="how many must be up before the job is submitted [default: all]")
    add("--epochs", type=int, help="in place of the workload's")
    add("--submit", default="", help="further options for `rotamax submit`")
    add("--expect", help="the fingerprint that `rotamax train` gives")
    add("--same-as", type=Path, help="the record of a calm run, to compare the fingerprint and the time with")
    add("--evaluate", action="store_true", help="then score the test file")
    add("--keep", action="store_true", help="do not delete the job at the end")
    add("--timeout", type=float, default=3600, help="in seconds; the record so far is still written")
    args = parser.parse_args()

    cluster = Cluster(args.cluster)
    record = follow(cluster, args)
    job, expected = record["job"], [args.expect] if args.expect else []
    args.record.write_text(json.dumps(record))
    print(describe(record), flush=True)
    if args.same_as:
        calm = json.loads(args.same_as.read_text())
        expected.append(calm["job"]["fingerprint"])
    if args.same_as and job["state"] == "done":
        print(f"{record['seconds'] / calm['seconds']:.2f} times the calm run's {calm['seconds']:.1f} s")
    is_right = job["state"] == "done" and all(job["fingerprint"] == each for each in expected)
    print("FAILED" if not is_right else "the fingerprint is right" if expected else "no fingerprint was given to check", flush=True)
    if args.evaluate and job["committed_epoch"]:
        began = time.monotonic()
        record["evaluation"] = scores = cluster.ask("evaluate", job["job"], args.dir / "data/test.svm")
        shown = {key: scores.get(key) for key in ("rows", "top1", "top5", "log_loss")}
        print(f"on the test file, in {time.monotonic() - began:.0f} s: {shown}")
        args.record.write_text(json.dumps(record))
    if is_right and not args.keep:
        cluster.ask("delete", job["job"])
    sys.exit(not is_right)


if __name__ == "__main__":
    main()
