"""Runs scenarios side by side, each in namespaces of its own, and checks their records."""

import os
import shutil
import subprocess
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import checks, record

# When a scenario's process ends, however it does, the kernel ends its nodes and takes away its
# mounts, loop devices and links. So runs can overlap, and there is nothing to clean up.
_UNSHARE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]


def verdict(folder: Path, slack: float = 0.0) -> tuple[bool, Counter, str]:
    run = checks.Run(record.load(folder), slack)
    lines = []
    for check, found in checks.violations(run).items():
        lines += [f"    {check}: {len(found)}", *(f"        {each}" for each in found[:4])]
    return not lines, checks.extent(run), "\n".join(lines)


def describe(extent: Counter) -> str:
    return ", ".join(f"{count} {what}" for what, count in extent.items())


def play(name: str, binary: Path, folder: Path, seed: int):
    """The scenario itself, inside its namespaces."""
    from .bed import Bed
    from .scenarios import SCENARIOS
    from .soak import soak

    bed = Bed(binary, folder, seed)
    try:
        if name.startswith("soak-"):
            soak(bed, faults=int(name.split("-")[1]))
        else:
            SCENARIOS[name](bed)
        bed.finish()
    except Exception:
        bed.expect(f"the scenario runs to its end\n{traceback.format_exc(-3)}", False)
        bed.record_references()
    os._exit(0)


def _run_one(name: str, seed: int, binary: Path, out: Path) -> tuple[bool, Counter]:
    folder = out / f"{name}-seed-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    start = time.monotonic()
    command = [sys.executable, "-m", "faults", "--binary", binary, "play", name, folder, str(seed)]
    done = subprocess.run(
        _UNSHARE + command, cwd=Path(__file__).parents[1], capture_output=True, text=True
    )
    ok, extent, found = verdict(folder)
    # A recorder's thread that died has left a hole in the record.
    ok = ok and done.returncode == 0 and not done.stderr
    seconds = time.monotonic() - start
    line = f"{'ok    ' if ok else 'FAILED'} {folder.name}: {seconds:.0f} s, {describe(extent)}"
    details = [] if ok else [found, done.stderr[-3000:], f"    record and logs: {folder}"]
    print("\n".join(filter(None, [line, *details])), flush=True)
    return ok, extent


def run_all(runs: list[tuple[str, int]], binary: Path, out: Path, at_once: int) -> bool:
    if os.geteuid() != 0:
        sys.exit("The fault tests make namespaces and mount disks, so they need root.")
    # A copy, so that a build meanwhile cannot change the program between a node's restarts.
    out.mkdir(parents=True, exist_ok=True)
    binary = Path(shutil.copy(binary, out / f"rotamax-{os.getpid()}"))
    try:
        with ThreadPoolExecutor(at_once) as pool:
            results = list(pool.map(lambda run: _run_one(*run, binary, out), runs))
    finally:
        binary.unlink()
    passed = sum(ok for ok, _ in results)
    print(f"in all: {describe(sum((extent for _, extent in results), Counter()))}")
    print(f"faults: {passed} passed, {len(results) - passed} failed")
    return passed == len(results)
