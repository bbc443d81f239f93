"""Runs scenarios side by side, each in namespaces of its own, and checks their records."""

import json
import os
import shutil
import subprocess
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from . import checks, record
from .cluster import Cluster
from .failpoints import FAILPOINTS, is_caught
from .hosts import HEAD_START
from .mutations import uncaught_mutations
from .scenarios import LONG_SCENARIOS, SCENARIOS
from .scenarios.soak import Soak

# When a scenario's process ends, however it does, the kernel ends its nodes and takes away its
# mounts, loop devices and links. So runs can overlap, and there is nothing to clean up.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]


def describe(totals: Counter) -> str:
    return ", ".join(f"{count} {what}" for what, count in totals.items())


def listing(violations: dict[str, list[str]]) -> list[str]:
    return [
        line
        for check, found in violations.items()
        for line in (f"{check}: {len(found)}", *(f"    {each}" for each in found[:4]))
    ]


def coverage_table(coverages: list[Counter]) -> str:
    """Shows how many jobs of each kind finished, and in how many of these runs."""
    lines = [f"{'runs':>6} {'jobs':>6}  that finished with"]
    for kind, jobs in sorted(sum(coverages, Counter()).items()):
        lines.append(f"{sum(kind in each for each in coverages):6} {jobs:6}  {kind}")
    return "\n".join(lines)


def play(name: str, binary: Path, folder: Path, seed: int, soak: Soak | None):
    """Runs one scenario or soak. This process is already inside its namespaces."""
    if name in FAILPOINTS:
        os.environ["ROTAMAX_FAILPOINT"] = name
    # The recorders must be prompt even on a busy machine, or faults would miss their triggers.
    os.nice(-HEAD_START)
    sys.setswitchinterval(0.001)
    cluster = Cluster(binary, folder, seed)
    try:
        if name in FAILPOINTS:
            FAILPOINTS[name][0](cluster)
        else:
            (soak or (SCENARIOS | LONG_SCENARIOS)[name])(cluster)
            cluster.finish()
    except Exception:
        cluster.expect(f"the scenario runs to its end\n{traceback.format_exc(-3)}", False)
    cluster.record_references()
    os._exit(0)


def _failures(name: str, folder: Path, violations: dict) -> list[str]:
    if name in FAILPOINTS:
        caught = is_caught(name, violations)
        return [] if caught else ["the failpoint was not caught", *listing(violations)]
    return listing(violations) or uncaught_mutations(name, folder)


def _run_one(name: str, seed: int, binary: Path, out: Path, soak: Soak | None):
    """Returns whether the run passed, its totals and its coverage."""
    folder = out / f"{name}-seed-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    start = time.monotonic()
    command = [sys.executable, "-m", "faults", "--binary", binary, "play", name, folder, str(seed)]
    command += ["--soak", json.dumps(asdict(soak))] if soak else []
    done = subprocess.run(
        UNSHARE + command, cwd=Path(__file__).parents[1], capture_output=True, text=True
    )
    run = checks.Run(record.load(folder))
    failures = _failures(name, folder, checks.violations(run))
    if done.returncode or done.stderr:
        # A recorder's thread that died has left a hole in the record.
        failures.append(f"the harness failed: {done.stderr[-3000:]}")
    verdict = "FAILED" if failures else "caught" if name in FAILPOINTS else "ok    "
    seconds, totals = time.monotonic() - start, checks.totals(run)
    lines = [f"{verdict} {folder.name}: {seconds:.0f} s, {describe(totals)}", *failures]
    print("\n    ".join(lines + [f"record and logs: {folder}"] * bool(failures)), flush=True)
    return not failures, totals, checks.coverage(run)


def run_all(runs: list[tuple[str, int, Path]], out: Path, at_once: int, soak: Soak | None) -> bool:
    """Runs each (name, seed, binary), prints the verdicts, and returns whether all passed."""
    if os.geteuid() != 0:
        sys.exit("The fault tests make namespaces and mount disks, so they need root.")
    # The programs are copied, so that a build meanwhile cannot change one between a node's
    # restarts.
    out.mkdir(parents=True, exist_ok=True)
    binaries = {binary for _, _, binary in runs}
    copies = {b: shutil.copy(b, out / f"rotamax-{os.getpid()}-{n}") for n, b in enumerate(binaries)}
    try:
        with ThreadPoolExecutor(at_once) as pool:
            results = list(
                pool.map(lambda run: _run_one(*run[:2], copies[run[2]], out, soak), runs)
            )
    finally:
        for path in copies.values():
            os.unlink(path)
    verdicts, totals, coverages = zip(*results, strict=True)
    passed = sum(verdicts)
    print(coverage_table(coverages))
    print(f"in all: {describe(sum(totals, Counter()))}")
    print(f"faults: {passed} passed, {len(results) - passed} failed")
    return passed == len(results)
