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
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path

import faults
import workloads

COMMIT_LINE = re.compile(r"(\S+)Z +INFO job \d+: committed epoch (\d+), (\w+)")


def start(args: argparse.Namespace, name: str, port: int, cleanup: ExitStack) -> subprocess.Popen:
    """Starts the command as an empty machine would. Its result and its log are named after it."""
    command = ["rotamax", "run", args.data, *shlex.split(args.workload.job_options), "--json"]
    command += ["--state", args.state, "--out", args.out, "--nodes", args.machines]
    command += ["--name", name, "--dir", args.dir / name, *shlex.split(args.node_options)]
    command += ["--listen", f"0.0.0.0:{port}", "--advertise", f"{args.host}:{port}"]
    (args.dir / name).mkdir(parents=True)
    cleanup.callback(shutil.rmtree, args.dir / name, ignore_errors=True)
    files = [cleanup.enter_context((args.logs / f"{name}.{it}").open("w")) for it in ("out", "log")]
    process = subprocess.Popen(list(map(str, command)), stdout=files[0], stderr=files[1])
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def machine(args: argparse.Namespace) -> None:
    """Runs this machine's command to its end, and writes a record of it into --logs.

    A machine that is lost falls silent and loses its disk, and an empty one starts in its place.
    """
    args.logs.mkdir(parents=True, exist_ok=True)
    names, record = [f"machine-{args.index}"], {"began": time.time()}
    with ExitStack() as cleanup:
        process = start(args, names[0], args.port, cleanup)
        if args.lose_one_in:
            with suppress(subprocess.TimeoutExpired):
                process.wait(args.after_seconds)
            has_led = "leading in term" in (args.logs / f"{names[0]}.log").read_text()
            if process.poll() is None and (has_led or args.index % args.lose_one_in == 0):
                process.send_signal(signal.SIGSTOP)
                record |= {"lost": time.time(), "has_led": has_led}
                names.append(f"{names[0]}-new")
                process = start(args, names[1], args.port + 1, cleanup)
                faults.delete_disk(args.dir / names[0])
        with suppress(subprocess.TimeoutExpired):
            process.wait(args.timeout)
        record |= {"ended": time.time(), "status": process.poll()}
    logs = "".join((args.logs / f"{name}.log").read_text() for name in names)
    record["commits"] = [
        [datetime.fromisoformat(f"{at}+00:00").timestamp(), int(epoch), fingerprint]
        for at, epoch, fingerprint in COMMIT_LINE.findall(logs)
    ]
    record["result"] = json.loads((args.logs / f"{names[-1]}.out").read_text() or "{}")
    (args.logs / f"{names[0]}.json").write_text(json.dumps(record))
    if record["status"] != 0:
        sys.exit(f"FAILED with status {record['status']}: {logs[-1000:]}")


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

    if failures := sum(each["status"] != 0 for each in records):
        sys.exit(f"FAILED: {failures} machines did not exit with status 0")
    epochs = [epoch for _, epoch, _ in commits]
    if epochs != sorted(set(epochs)):
        sys.exit("FAILED: the counter of epochs went back")
    fingerprints = {each["result"]["fingerprint"] for each in records} | set(args.expect)
    if len(fingerprints) > 1:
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
    add("--port", type=int, default=7470, help="a replacement takes the next")
    add("--dir", type=Path, required=True, help="a folder on this machine's disk")
    add("--logs", type=Path, required=True, help="a folder for the logs and the record")
    add("--node-options", default="", help="further options for `rotamax run`")
    add("--lose-one-in", type=int, metavar="N", help="replace every Nth machine, and the leader")
    add("--after-seconds", type=float, default=30, help="when they are lost")
    add("--timeout", type=float, default=3600, help="in seconds")
    add = command(report).add_argument
    add("records", nargs="+", type=Path, help="each machine's file machine-I.json")
    add("--expect", action="append", default=[], help="a fingerprint that was found elsewhere")
    args = parser.parse_args()
    # Unwind, so that no node is left running or frozen.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    args.function(args)


if __name__ == "__main__":
    main()
