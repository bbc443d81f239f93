"""The command `promises`, which runs profiles and names the promises that they break."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .. import fleets, record, runner
from ..checks import Run, totals
from ..cluster import Cluster
from ..failpoints import is_caught
from ..hosts import HEAD_START
from . import checks
from .mutations import uncaught_mutations
from .profiles import FAILPOINT_PROFILES, PROFILES, finish

ROOT = Path(__file__).resolve().parents[3]
_NAMES = [*PROFILES, *fleets.PROFILES, *FAILPOINT_PROFILES]


def add_commands(commands, path):
    promises = commands.add_parser("promises", help="check PROMISES.md under mixed load")
    promises.add_argument("names", nargs="*", help=f"default: {', '.join(_NAMES)}")
    promises.add_argument("--seed", type=int, default=1, help="decides the data and the choices")
    promises.add_argument("--passes", type=int, default=1, help="how often each fault is injected")
    promises.add_argument("--debug-binary", type=path, default=ROOT / "target/debug/rotamax")
    promises.add_argument("--out", type=path, default=ROOT / "target/faults", help="for records")
    at_once = max(1, min(4, os.cpu_count() // 4))
    promises.add_argument("--at-once", type=int, default=at_once, help="how many run side by side")
    # It saves running the clusters again. It is off because it tries nothing new. Turn it on after
    # a change to a check. Its gain was not measured. journal/fault-checks.md describes the checks.
    promises.add_argument("--again", action="store_true", help="only check the saved records")
    promises.set_defaults(run=lambda args: sys.exit(0 if _run_all(args) else 1))

    # `promises` calls this one, inside a run's namespaces.
    play = commands.add_parser("play-profile")
    play.add_argument("name")
    play.add_argument("folder", type=path)
    play.add_argument("seed", type=int)
    play.add_argument("passes", type=int)
    play.set_defaults(run=_play)


def _play(args: argparse.Namespace):
    if args.name in FAILPOINT_PROFILES:
        os.environ["ROTAMAX_FAILPOINT"] = args.name
    os.nice(-HEAD_START)
    sys.setswitchinterval(0.001)
    if args.name in fleets.PROFILES:
        fleets.play(args.name, args.binary, args.folder, args.seed, args.passes)
        os._exit(0)
    cluster = Cluster(args.binary, args.folder, args.seed)
    try:
        (PROFILES | FAILPOINT_PROFILES)[args.name].play(cluster, args.seed, args.passes)
        if args.name in PROFILES:
            finish(cluster)
    except Exception:
        cluster.expect(f"the profile runs to its end\n{traceback.format_exc(-3)}", False)
    cluster.traffic.abandon()
    cluster.record_references()
    os._exit(0)


def _promises_that_rest_on(check: str) -> list[str]:
    """Returns the ids of the rows of PROMISES.md that name this check."""
    page = (ROOT / "tests/faults/PROMISES.md").read_text()
    return re.findall(rf"^\| ([A-Z]{{2}}\d+) \|.*`{check}`", page, re.MULTILINE)


def _listing(found: dict[str, list[str]]) -> list[str]:
    return runner.listing(
        {f"{check} ({', '.join(_promises_that_rest_on(check))})": found[check] for check in found}
    )


def _failures(name: str, folder: Path) -> tuple[list[str], Run]:
    if name in fleets.PROFILES:
        run = Run(events := fleets.prepare(record.load(folder)))
        return _listing(fleets.violations(run)) or fleets.uncaught_mutations(events), run
    events = checks.prepare(record.load(folder))
    profile = (PROFILES | FAILPOINT_PROFILES)[name]
    found = checks.violations(run := Run(events), profile.checks)
    lines = _listing(found)
    if name in FAILPOINT_PROFILES:
        return [] if is_caught(name, found) else ["the failpoint was not caught", *lines], run
    falsified = checks.CHECKS if name == "short" else profile.checks
    return lines or (uncaught_mutations(events, falsified) if falsified else []), run


def _record(name: str, folder: Path, args: argparse.Namespace) -> list[str]:
    """Runs a profile in namespaces of its own. Returns what went wrong with the harness itself."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    # The program is copied, so that a build meanwhile cannot change it between a node's restarts.
    binary = args.debug_binary if name in FAILPOINT_PROFILES else args.binary
    binary = shutil.copy(binary, folder / "rotamax")
    command = [sys.executable, "-m", "faults", "--binary", binary, "play-profile", name, folder]
    command += [str(args.seed), str(args.passes)]
    done = subprocess.run(
        runner.UNSHARE + command, cwd=ROOT / "tests", capture_output=True, text=True
    )
    os.unlink(binary)
    return [f"the harness failed: {done.stderr[-3000:]}"] * bool(done.returncode or done.stderr)


def _run_one(name: str, args: argparse.Namespace) -> bool:
    folder, start = args.out / f"promises-{name}-seed-{args.seed}", time.monotonic()
    mistakes = [] if args.again else _record(name, folder, args)
    failures, run = _failures(name, folder)
    failures += mistakes
    verdict = "FAILED" if failures else "caught" if name in FAILPOINT_PROFILES else "ok    "
    counts = totals(run)
    counts.update(probes=len(run.of("probe")), commands=len(run.of("command")))
    lines = [
        f"{verdict} {folder.name}: {time.monotonic() - start:.0f} s, {runner.describe(+counts)}"
    ]
    lines += failures + [f"record and logs: {folder}"] * bool(failures)
    print("\n    ".join(lines), flush=True)
    return not failures


def _run_all(args: argparse.Namespace) -> bool:
    if unknown := [name for name in args.names if name not in _NAMES]:
        sys.exit(f"There is no profile or failpoint {unknown[0]}. Choose from {', '.join(_NAMES)}.")
    if os.geteuid() != 0 and not args.again:
        sys.exit("The fault tests make namespaces and mount disks, so they need root.")
    with ThreadPoolExecutor(args.at_once) as pool:
        verdicts = list(pool.map(lambda name: _run_one(name, args), args.names or _NAMES))
    print(f"promises: {sum(verdicts)} passed, {verdicts.count(False)} failed")
    return all(verdicts)
