"""Runs a trial on its own cores, under the caps, and says what became of it."""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil


@dataclass(frozen=True)
class Caps:
    seconds: float  # for training; scoring then gets as long again
    memory_mib: int


def run(learner: str, options: str, data: Path, cores: list[int], caps: Caps) -> dict:
    with tempfile.TemporaryDirectory(dir=data.parent) as folder:
        scratch = Path(folder)
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        trial = [sys.executable, Path(__file__).with_name("trial.py"), learner, options]
        with open(scratch / "log", "w") as log:
            command = [*pinned, *trial, data, scratch, str(time.monotonic())]
            child = subprocess.Popen(command, stdout=log, stderr=log, process_group=0)
        try:
            result = watch(child, scratch, caps)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        for report in (scratch / "trained.json", scratch / "scored.json"):
            if report.exists() and report.stat().st_size:
                result |= json.loads(report.read_text())
        return result


def watch(child: subprocess.Popen, scratch: Path, caps: Caps) -> dict:
    phase, since, peak_mib, outcome = None, time.monotonic(), 0, None
    while outcome is None:
        time.sleep(0.2)
        reached = [name for name in ("started", "trained.json") if (scratch / name).exists()]
        if reached != phase:
            phase, since = reached, time.monotonic()
        seconds = time.monotonic() - since
        peak_mib = max(peak_mib, resident_mib(child.pid))
        if child.poll() == 0:
            return {"outcome": "done"}
        if child.returncode is not None:
            outcome = f"crashed: {cause(child.returncode, (scratch / 'log').read_text())}"
        elif peak_mib > caps.memory_mib:
            outcome = "out of memory"
        elif seconds > caps.seconds:
            outcome = "timed out"
    where = " (in scoring)" if "trained.json" in phase else ""
    return {"outcome": outcome + where, "seconds": round(seconds, 1), "peak_mib": peak_mib}


def resident_mib(pid: int) -> int:
    try:
        root = psutil.Process(pid)
        return sum(process.memory_info().rss for process in [root, *root.children(True)]) >> 20
    except psutil.Error:  # one of them has just ended
        return 0


def cause(status: int, log: str) -> str:
    if status < 0:
        return signal.Signals(-status).name
    errors = re.findall(r"java\.lang\.OutOfMemoryError.*", log) or log.strip().splitlines()
    return errors[-1][:100] if errors else f"exit status {status}"
