"""A `rotamax run` starts from a model of four million words, on machines with the --memory that
admission asks for.

Right: every machine stays within its --memory, as the nodes of a standing cluster do for the
same job."""

import random
import re
from contextlib import suppress
from pathlib import Path

from bed import Cluster, ask, bug, isolate, no_case, right, run, until
from run_bed import start

isolate()


MEMORY_MIB = 184
chance = random.Random(1)
for name, rows, words in [("large.csv", 100_000, 40), ("small.csv", 3000, 3)]:
    with open(name, "w") as file:
        file.write("label,text\n")
        for row in range(rows):
            file.write(
                f"c{row % 20},k{row % 20} "
                + " ".join(f"{chance.getrandbits(64):016x}" for _ in range(words))
                + "\n"
            )
run(
    "train",
    "large.csv",
    "--min-count",
    1,
    "--ngrams",
    1,
    "--terms",
    "plain",
    "--epochs",
    1,
    "--out",
    "parent",
    "--threads",
    3,
)
JOB = ["small.csv", "--epochs", 2, "--warm-start", "parent", "--new-rows", "replace"]


def peak_mib(pid):
    with suppress(OSError, TypeError):
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
    return 0


cluster = Cluster(3, memory=f"{MEMORY_MIB}MiB")
expected = ask("submit", *JOB, "--wait")["fingerprint"]
standing = max(peak_mib(cluster.pid(name)) for name in cluster.nodes)
cluster.down()
if standing > MEMORY_MIB:
    no_case(f"a node of the standing cluster took {standing} MiB too")

machines, peaks = (
    start(3, [*JOB, "--nodes", 3, "--state", "state", "--out", "model"], memory=f"{MEMORY_MIB}MiB"),
    [0] * 3,
)


def has_ended():
    peaks[:] = [
        max(peak, peak_mib(it.process.pid)) for peak, it in zip(peaks, machines, strict=False)
    ]
    return all(it.status is not None for it in machines)


until(has_ended, 120, every=0.02)
if max(peaks) > MEMORY_MIB:
    bug(
        f"with --memory {MEMORY_MIB}MiB the machines take {peaks} MiB, where a standing "
        f"cluster's nodes take at most {standing}. "
        f"The statuses are {[it.status for it in machines]}"
    )
if not all(it.status == 3 or (it.status, it.fingerprint) == (0, expected) for it in machines):
    no_case(f"the run failed: {machines[0].said}")
right(f"the machines take {peaks} MiB")
