"""Injects faults into real processes, and checks the record of the run. Run it from tests/."""

import argparse
import json
import os
import sys
from pathlib import Path

from . import checks, machines, promises, record, runner
from .failpoints import FAILPOINTS
from .scenarios import SCENARIOS
from .scenarios.soak import Soak

ROOT = Path(__file__).resolve().parents[2]


def path(text: str) -> Path:
    return Path(text).resolve()


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python -m faults", description=__doc__)
    top.add_argument("--binary", type=path, default=ROOT / "target/release/rotamax")
    commands = top.add_subparsers(dest="command", required=True)

    aimed = commands.add_parser("aimed", help="run the scenarios and the failpoints")
    aimed.add_argument("names", nargs="*", help=f"default: {', '.join([*SCENARIOS, *FAILPOINTS])}")
    aimed.add_argument("--debug-binary", type=path, default=ROOT / "target/debug/rotamax")
    soak = commands.add_parser("soak", help="inject faults at random")
    soak.add_argument("--faults", type=int, default=200, help="how many for each cluster")
    soak.add_argument("--clusters", type=int, default=1, help="each has the next seed")
    kind = soak.add_mutually_exclusive_group()
    # Each of these two puts the faults where a mix of jobs seldom has them. They are off because
    # each tries only one kind of job. Turn them on before a release, as `make soak` does. Their
    # gains were not measured; journal/fault-checks.md records their runs.
    kind.add_argument(
        "--replicated", action="store_true", help="run one job at a time, on replicated slices"
    )
    kind.add_argument(
        "--text", action="store_true", help="aim the faults at each step of jobs on raw text"
    )
    Soak.add_arguments(soak)
    for each in (aimed, soak):
        each.add_argument("--seed", type=int, default=1, help="decides the data and the choices")
        each.add_argument("--out", type=path, default=ROOT / "target/faults", help="for records")
        at_once = max(2, min(8, os.cpu_count() // 2))
        each.add_argument("--at-once", type=int, default=at_once, help="how many run side by side")

    check = commands.add_parser("check", help="check a record")
    check.add_argument("folder", type=path)
    check.add_argument("--slack", type=float, default=0.0, help="seconds between the clocks")

    # The runner calls this one, inside a scenario's namespaces.
    play = commands.add_parser("play")
    play.add_argument("name")
    play.add_argument("folder", type=path)
    play.add_argument("seed", type=int)
    play.add_argument("--soak", type=lambda text: Soak(**json.loads(text)))

    promises.add_commands(commands, path)
    machines.add_commands(commands, path)
    return top


def main() -> bool:
    args, soak = parser().parse_args(), None
    match args.command:
        case "aimed":
            if b"ROTAMAX_FAILPOINT" in args.binary.read_bytes():
                sys.exit(f"{args.binary} has failpoints, which a release build must not have")
            runs = [
                (name, args.seed, args.debug_binary if name in FAILPOINTS else args.binary)
                for name in args.names or [*SCENARIOS, *FAILPOINTS]
            ]
        case "soak":
            soak = Soak.from_arguments(args)
            runs = [(soak.name, args.seed + n, args.binary) for n in range(args.clusters)]
        case "check":
            run = checks.Run(record.load(args.folder), args.slack)
            found = runner.listing(checks.violations(run))
            print(runner.coverage_table([checks.coverage(run)]))
            print(runner.describe(checks.totals(run)), *found or ["no violation"], sep="\n")
            return not found
        case "play":
            return runner.play(args.name, args.binary, args.folder, args.seed, args.soak)
        case _:
            args.run(args)
            return True
    return runner.run_all(runs, args.out, args.at_once, soak)


sys.exit(0 if main() else 1)
