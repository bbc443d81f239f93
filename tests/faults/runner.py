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
from .bed import Bed
from .controls import DOCTORED_SCENARIO, FAILPOINTS, is_caught, uncaught_doctorings
from .hosts import HEAD_START
from .raw_text import soak_raw_text
from .scenarios import LONG_SCENARIOS, SCENARIOS
from .soak import soak

# When a scenario's process ends, however it does, the kernel ends its nodes and takes away its
# mounts, loop devices and links. So runs can overlap, and there is nothing to clean up.
_UNSHARE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]


def describe(extent: Counter) -> str:
    return ", ".join(f"{count} {what}" for what, count in extent.items())


def listing(violations: dict[str, list[str]]) -> list[str]:
    return [
        line
        for check, found in violations.items()
        for line in (f"{check}: {len(found)}", *(f"    {each}" for each in found[:4]))
    ]


def play(name: str, binary: Path, folder: Path, seed: int):
    """The scenario itself, inside its namespaces."""
    if name in FAILPOINTS:
        os.environ["ROTAMAX_FAILPOINT"] = name
    # On a busy machine the recorders must still be prompt, or faults miss their moments.
    os.nice(-HEAD_START)
    sys.setswitchinterval(0.001)
    bed = Bed(binary, folder, seed)
    try:
        if name in FAILPOINTS:
            FAILPOINTS[name][0](bed)
        elif name.startswith("soak-") and name.endswith("-text"):
            soak_raw_text(bed, faults=int(name.split("-")[1]))
        elif name.startswith("soak-"):
            soak(bed, faults=int(name.split("-")[1]), replicated=name.endswith("-replicated"))
        else:
            (SCENARIOS | LONG_SCENARIOS)[name](bed)
        if name not in FAILPOINTS:
            bed.finish()
    except Exception:
        bed.expect(f"the scenario runs to its end\n{traceback.format_exc(-3)}", False)
    bed.record_references()
    os._exit(0)


def _complaints(name: str, folder: Path, violations: dict) -> list[str]:
    if name in FAILPOINTS:
        caught = is_caught(name, violations)
        return [] if caught else ["the failpoint was not caught", *listing(violations)]
    if name == DOCTORED_SCENARIO and not violations:
        return uncaught_doctorings(folder)
    return listing(violations)


def _run_one(name: str, seed: int, binary: Path, out: Path) -> tuple[bool, Counter]:
    folder = out / f"{name}-seed-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    start = time.monotonic()
    command = [sys.executable, "-m", "faults", "--binary", binary, "play", name, folder, str(seed)]
    done = subprocess.run(
        _UNSHARE + command, cwd=Path(__file__).parents[1], capture_output=True, text=True
    )
    run = checks.Run(record.load(folder))
    complaints = _complaints(name, folder, checks.violations(run))
    if done.returncode or done.stderr:
        # A recorder's thread that died has left a hole in the record.
        complaints.append(f"the harness failed: {done.stderr[-3000:]}")
    verdict = "FAILED" if complaints else "caught" if name in FAILPOINTS else "ok    "
    seconds, extent = time.monotonic() - start, checks.extent(run)
    lines = [f"{verdict} {folder.name}: {seconds:.0f} s, {describe(extent)}", *complaints]
    print("\n    ".join(lines + [f"record and logs: {folder}"] * bool(complaints)), flush=True)
    return not complaints, extent


def run_all(runs: list[tuple[str, int, Path]], out: Path, at_once: int) -> bool:
    """Each run is a name, a seed and a binary."""
    if os.geteuid() != 0:
        sys.exit("The fault tests make namespaces and mount disks, so they need root.")
    # Copies, so that a build meanwhile cannot change the program between a node's restarts.
    out.mkdir(parents=True, exist_ok=True)
    binaries = {binary for _, _, binary in runs}
    copies = {b: shutil.copy(b, out / f"rotamax-{os.getpid()}-{n}") for n, b in enumerate(binaries)}
    try:
        with ThreadPoolExecutor(at_once) as pool:
            results = list(pool.map(lambda run: _run_one(*run[:2], copies[run[2]], out), runs))
    finally:
        for path in copies.values():
            os.unlink(path)
    passed = sum(ok for ok, _ in results)
    print(f"in all: {describe(sum((extent for _, extent in results), Counter()))}")
    print(f"faults: {passed} passed, {len(results) - passed} failed")
    return passed == len(results)
