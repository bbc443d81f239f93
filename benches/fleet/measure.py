"""Waits for a cluster's nodes, submits one job, and prints a record of it as one line of JSON.

    ROTAMAX_CLUSTER=connection.toml python3 measure.py --nodes 200 --label calm -- DIR/data --local-parts 200 --epochs 3

What follows `--` goes to `rotamax submit`. It needs only Python's standard library.
"""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Callable

ENDED = {"done", "failed", "cancelled"}


class Rotamax:
    def __init__(self, *command: object):
        self.command = list(map(str, command))

    def __call__(self, *arguments: object) -> dict | None:
        """None if the cluster gave no answer, as during an election."""
        command = [*self.command, *map(str, arguments), "--json"]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.stdout:
            return json.loads(done.stdout)
        print(done.stderr.strip(), file=sys.stderr)
        return None


def await_nodes(rotamax: Rotamax, nodes: int, deadline: float) -> dict:
    while time.monotonic() < deadline:
        status = rotamax("cluster", "status")
        if status and sum(node["state"] == "up" for node in status["nodes"]) >= nodes:
            return status
        time.sleep(1)
    sys.exit(f"{nodes} nodes did not come up in time")


def progress(job: dict) -> dict:
    keys = ["state", "admitted", "committed_epoch", "laps_done", "waiting_for"]
    return {key: job.get(key) for key in keys} | {"holders": sum(len(it["holders"]) for it in job["slices"])}


def paces(earlier: dict, later: dict) -> dict[str, float]:
    """The rows scored in a second by each node that worked between two answers of `cluster status`."""
    was = {node["name"]: node for node in earlier["nodes"]}
    return {
        node["name"]: (node["rows_scored"] - was[node["name"]]["rows_scored"]) / seconds
        for node in later["nodes"]
        if node["name"] in was and (seconds := node["arithmetic_seconds"] - was[node["name"]]["arithmetic_seconds"]) > 0
    }


def measure(
    rotamax: Rotamax, nodes: int, submit: list[str], seconds: float, each_second: Callable[[], None] = lambda: None
) -> dict:
    deadline = time.monotonic() + seconds
    before = await_nodes(rotamax, nodes, deadline)
    began = time.monotonic()
    job = rotamax("submit", *submit)
    if not job or "job" not in job:
        sys.exit(f"the job was not taken: {job}")
    timeline: list[dict] = []
    slices, shown, at_commits = [], None, [before]
    while job["state"] not in ENDED and time.monotonic() < deadline:
        time.sleep(1)
        each_second()
        answer = rotamax("status", job["job"])
        job = answer if answer and "job" in answer else job
        slices = job["slices"] or slices
        if job["committed_epoch"] >= len(at_commits):
            at_commits.append(rotamax("cluster", "status") or at_commits[-1])
        if progress(job) != shown:
            shown = progress(job)
            timeline.append({"seconds": round(time.monotonic() - began, 1), **shown})
            print(*timeline[-1].values(), file=sys.stderr, flush=True)
    seconds = time.monotonic() - began
    after = rotamax("cluster", "status")
    record = dict(nodes=nodes, seconds=seconds, job=job, slices=slices, timeline=timeline, before=before, after=after)
    return record | {"paces": list(map(paces, at_commits, at_commits[1:]))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, required=True, help="how many must be up before the job is submitted")
    parser.add_argument("--label", default="calm")
    parser.add_argument("--timeout", type=float, default=3600, help="in seconds; the record so far is still printed")
    parser.add_argument("submit", nargs="+")
    args = parser.parse_args()
    record = measure(Rotamax("rotamax"), args.nodes, args.submit, args.timeout)
    print(json.dumps({"label": args.label, **record}))
    sys.exit(record["job"]["state"] != "done")


if __name__ == "__main__":
    main()
