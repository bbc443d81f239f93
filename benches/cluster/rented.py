"""Times `rotamax run` on separate machines, of which some or all may be replaced on the way.

Start `machine` on all of them at once, and give the files that they write to `report`.
"""

import argparse
import json
import re
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

import faults
import usage
import workloads

COMMIT_LINE = re.compile(r"(\S+)Z +INFO job \d+: committed epoch (\d+), (\w+)")
POLL_SECONDS = 0.05
SAMPLE_SECONDS = 0.5


class Machine:
    """The nodes that this machine has started, by name, and the samples of what it has used."""

    def __init__(self, args: argparse.Namespace, cleanup: ExitStack):
        self._args, self._cleanup = args, cleanup
        self.nodes: dict[str, subprocess.Popen] = {}
        self.exits: dict[str, float] = {}
        args.dir.mkdir(parents=True, exist_ok=True)
        self.samples = [usage.sample(args.dir, {})]

    def start_nodes(self) -> list[str]:
        """Starts the command as an empty machine would. Results and logs have the nodes' names."""
        args, first = self._args, len(self.nodes)
        for number in range(first, first + args.nodes):
            name, port = f"m{args.index}-{number}", args.port + number
            command = [args.program, "run", args.data, *shlex.split(args.workload.job_options)]
            command += ["--state", args.state, "--out", args.out, "--json"]
            command += ["--nodes", args.machines * args.nodes, "--name", name, "--host", args.host]
            command += ["--listen", f"0.0.0.0:{port}", "--advertise", f"{args.host}:{port}"]
            command += ["--dir", args.dir / name, *shlex.split(args.node_options)]
            self._cleanup.callback(shutil.rmtree, args.dir / name, ignore_errors=True)
            with (args.logs / f"{name}.out").open("w") as out, self.log(name).open("w") as log:
                process = subprocess.Popen(list(map(str, command)), stdout=out, stderr=log)
            self._cleanup.callback(process.wait)
            self._cleanup.callback(process.kill)
            self.nodes[name] = process
        return list(self.nodes)[first:]

    def log(self, name: str) -> Path:
        return self._args.logs / f"{name}.log"

    def text(self) -> str:
        return "".join(self.log(name).read_text() for name in self.nodes)

    def wait(self, names: list[str], seconds: float, done: Callable[[], object] = bool) -> bool:
        """Samples until the time is up or `done`. False if all those nodes have exited."""
        give_up = time.time() + seconds
        while not self.exits.keys() >= set(names):
            time.sleep(POLL_SECONDS)
            for name in set(names) - self.exits.keys():
                if self.nodes[name].poll() is not None:
                    self.exits[name] = time.time()
            if time.time() >= self.samples[-1]["time"] + SAMPLE_SECONDS:
                self.sample()
                if done():
                    return True
            if time.time() >= give_up:
                return True
        return False

    def sample(self) -> None:
        pids = {name: it.pid for name, it in self.nodes.items() if name not in self.exits}
        self.samples.append(usage.sample(self._args.dir, pids))


def machine(args: argparse.Namespace) -> None:
    """Runs this machine's nodes to their end, and writes its record and its pack into --logs.

    A machine that is lost falls silent and loses its disk, and an empty one starts in its place.
    """
    args.logs.mkdir(parents=True, exist_ok=True)
    time.sleep(max(args.at - time.time(), 0))
    with ExitStack() as cleanup:
        here, record = Machine(args, cleanup), {"began": time.time()}
        names = here.start_nodes()
        if args.lose_one_in:
            if args.in_epoch:
                sign = re.compile(f"opened epoch {args.in_epoch} |ted epoch {args.in_epoch - 1},")
                here.wait(names, args.timeout, lambda: sign.search(here.text()))
            is_running = here.wait(names, args.after_seconds)
            has_led = "leading in term" in here.text()
            if is_running and (has_led or args.index % args.lose_one_in == 0):
                for name in names:
                    here.nodes[name].send_signal(signal.SIGSTOP)
                record |= {"lost": time.time(), "has_led": has_led}
                lost, names = names, here.start_nodes()
                for name in lost:
                    faults.delete_disk(args.dir / name)
        here.wait(names, args.timeout)
        record |= {"ended": time.time(), "statuses": [here.nodes[it].poll() for it in names]}
        here.sample()
    record["commits"] = [
        [datetime.fromisoformat(f"{at}+00:00").timestamp(), int(epoch), fingerprint]
        for at, epoch, fingerprint in COMMIT_LINE.findall(here.text())
    ]
    results = [(args.logs / f"{name}.out").read_text() for name in names]
    record["results"] = [json.loads(it or "{}") for it in results]
    (args.logs / f"m{args.index}.json").write_text(json.dumps(record))
    usage.pack(here.samples, args.logs, args.logs / f"m{args.index}.xz")
    if set(record["statuses"]) != {0}:
        sys.exit(f"FAILED with statuses {record['statuses']}: {here.text()[-1000:]}")


def report(args: argparse.Namespace) -> None:
    """Prints one run's times. It fails unless all ended alike, and each epoch had one commit."""
    records = [json.loads(path.read_text()) for path in args.records]
    began = min(each["began"] for each in records)

    def span(key: str) -> str:
        times = [each[key] - began for each in records if key in each]
        return f"{len(times)} {key} from {min(times):.1f} to {max(times):.1f} s"

    print(span("began"))
    if any("lost" in each for each in records):
        leaders = sum(each.get("has_led", False) for each in records)
        print(f"{span('lost')}, of which {leaders} had led")
    commits = sorted(commit for each in records for commit in each["commits"])
    for at, epoch, fingerprint in commits:
        print(f"epoch {epoch} committed at {at - began:.1f} s, {fingerprint}")
    print(span("ended"))

    if failures := sum(set(each["statuses"]) != {0} for each in records):
        sys.exit(f"FAILED: {failures} machines did not exit with status 0")
    epochs = [epoch for _, epoch, _ in commits]
    if epochs != sorted(set(epochs)):
        sys.exit("FAILED: the counter of epochs went back")
    fingerprints = {it["fingerprint"] for each in records for it in each["results"]}
    if len(fingerprints := fingerprints | set(args.expect)) > 1:
        sys.exit(f"FAILED: the fingerprints differ: {', '.join(fingerprints)}")
    print(f"fingerprint {fingerprints.pop()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(function) -> argparse.ArgumentParser:
        text = function.__doc__
        subparser = commands.add_parser(
            function.__name__, help=text.split("\n")[0], description=text
        )
        subparser.set_defaults(function=function)
        return subparser

    add = command(machine).add_argument
    add("--workload", type=workloads.parse, required=True, help="gives the job's options")
    add("--data", required=True, help="the training rows, in a bucket")
    add("--state", required=True, help="a new prefix for each run")
    add("--out", required=True, help="where the model goes")
    add("--machines", type=int, required=True)
    add("--index", type=int, required=True, help="this machine's number, from 0")
    add("--host", required=True, help="the name by which the others reach this machine")
    add("--nodes", type=int, default=1, help="how many to start on each machine")
    add("--program", default="rotamax", help="the build to time")
    add("--at", type=float, default=0, help="the Unix time at which to start")
    add("--port", type=int, default=7470, help="further nodes take the next")
    add("--dir", type=Path, required=True, help="a folder on this machine's disk")
    add("--logs", type=Path, required=True, help="a folder for the logs and the record")
    add("--node-options", default="", help="further options for `rotamax run`")
    add("--lose-one-in", type=int, metavar="N", help="replace every Nth machine, and the leader")
    add("--after-seconds", type=float, default=30, help="when they are lost")
    add("--in-epoch", type=int, help="count them from this epoch's start; needs stages=debug")
    add("--timeout", type=float, default=3600, help="in seconds")
    add = command(report).add_argument
    add("records", nargs="+", type=Path, help="each machine's file mI.json")
    add("--expect", action="append", default=[], help="a fingerprint that was found elsewhere")
    args = parser.parse_args()
    # Unwind, so that no node is left running or frozen.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    args.function(args)


if __name__ == "__main__":
    main()
