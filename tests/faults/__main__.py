"""Faults on real processes, and the checker of their record. Run it from tests/."""

import argparse
import os
import sys
from pathlib import Path

from . import machines, runner
from .scenarios import SCENARIOS

ROOT = Path(__file__).resolve().parents[2]


def path(text: str) -> Path:
    return Path(text).resolve()


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python -m faults", description=__doc__)
    top.add_argument("--binary", type=path, default=ROOT / "target/release/rotamax")
    commands = top.add_subparsers(dest="command", required=True)

    aimed = commands.add_parser("aimed", help="the aimed faults")
    aimed.add_argument("names", nargs="*", help=f"default: {', '.join(SCENARIOS)}")
    soak = commands.add_parser("soak", help="faults at random")
    soak.add_argument("--faults", type=int, default=200, help="for each cluster")
    soak.add_argument("--clusters", type=int, default=1, help="each with the next seed")
    for each in (aimed, soak):
        each.add_argument("--seed", type=int, default=1)
        each.add_argument("--out", type=path, default=ROOT / "target/faults")
        each.add_argument("--at-once", type=int, default=max(2, min(8, os.cpu_count() // 2)))

    check = commands.add_parser("check", help="check a record")
    check.add_argument("folder", type=path)
    check.add_argument("--slack", type=float, default=0.0, help="seconds between the clocks")

    play = commands.add_parser("play")
    play.add_argument("name")
    play.add_argument("folder", type=path)
    play.add_argument("seed", type=int)

    machines.add_commands(commands, path)
    return top


def main() -> bool:
    args = parser().parse_args()
    match args.command:
        case "aimed":
            runs = [(name, args.seed) for name in args.names or SCENARIOS]
        case "soak":
            runs = [(f"soak-{args.faults}", args.seed + n) for n in range(args.clusters)]
        case "check":
            ok, extent, found = runner.verdict(args.folder, args.slack)
            print(f"{runner.describe(extent)}\n{found or 'no violation'}")
            return ok
        case "play":
            return runner.play(args.name, args.binary, args.folder, args.seed)
        case _:
            args.run(args)
            return True
    return runner.run_all(runs, args.binary, args.out, args.at_once)


sys.exit(0 if main() else 1)
