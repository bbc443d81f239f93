"""One run, in a process of its own: trial.py LEARNER OPTIONS DATA SCRATCH LAUNCHED

LAUNCHED is what `time.monotonic()` was when the process was started.
Leaves SCRATCH/trained.json as soon as there is a model, and SCRATCH/scored.json at the end.
"""

import hashlib
import json
import os
import re
import resource
import sys
import time
from pathlib import Path

import numpy as np
from datasets import Dataset
from learners import LEARNERS

# Several learners round small probabilities to zero, and one such row would make the loss infinite.
SMALLEST_PROBABILITY = 1e-6


def peak_memory_mib() -> int:
    """Of this process and those it still runs (Spark's JVM), or of one that ended (rotamax)."""
    import psutil  # only now, so that no learner's time includes it

    this = psutil.Process()
    statuses = [Path(f"/proc/{p.pid}/status").read_text() for p in [this, *this.children(True)]]
    running_kib = sum(map(int, re.findall(r"VmHWM:\s*(\d+)", "".join(statuses))))
    return max(running_kib, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss) // 1024


def cpu_seconds() -> float:
    """Of this process and its children that have ended, so Spark's JVM is left out."""
    return round(sum(os.times()[:4]), 2)


def log_loss(scores: np.ndarray, labels: list[int]) -> float:
    true = scores[np.arange(len(labels)), labels] / scores.sum(axis=1, dtype=np.float64)
    return float(-np.log(np.fmax(true, SMALLEST_PROBABILITY)).mean())


def size_mib(model: Path) -> float | None:
    files = [path for path in [model, *model.rglob("*")] if path.is_file()]
    return round(sum(path.stat().st_size for path in files) / 2**20, 1) if files else None


def timed(function):
    start = time.perf_counter()
    result = function()
    return result, round(time.perf_counter() - start, 3)


def main(name: str, options: str, data: Dataset, scratch: Path, launched: float) -> None:
    learner = LEARNERS[name][0](data, options, scratch / "model")
    # rotamax is a command of its own, so `train` includes its start and needs no Python.
    startup = 0 if name.startswith("rotamax") else round(time.monotonic() - launched, 3)
    (scratch / "started").touch()
    _, seconds = timed(learner.train)
    trained = {
        "seconds": round(startup + seconds, 3),
        "startup_seconds": startup,
        "cpu_seconds": cpu_seconds(),
        "peak_mib": peak_memory_mib(),
    }
    (scratch / "trained.json").write_text(json.dumps(trained))

    predicted, predict_seconds = timed(learner.predict)
    scores, are_probabilities = learner.scores()
    scored = {
        "top1": round(float(np.mean(predicted == data.labels("test"))), 5),
        "log_loss": round(log_loss(scores, data.labels("loss")), 3) if are_probabilities else None,
        "predict_seconds": predict_seconds,
        "model_mib": size_mib(learner.model),
        "answers": hashlib.sha256(predicted.tobytes() + scores.tobytes()).hexdigest()[:6],
    }
    (scratch / "scored.json").write_text(json.dumps(scored))


if __name__ == "__main__":
    name, options, data, scratch, launched = sys.argv[1:]
    main(name, options, Dataset.open(Path(data)), Path(scratch), float(launched))
