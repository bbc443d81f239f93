"""Times small jobs on a local cluster that they share with other jobs.

    python3 benches/cluster/sharing.py bursts     40 users submit 48 jobs, in four bursts
    python3 benches/cluster/sharing.py behind     small jobs, behind one that needs every node

No two jobs on a cluster have the same data, and each must have the fingerprint of `rotamax train`.
"""

import argparse
import itertools
import math
import random
import shutil
import signal
import subprocess
import sys
import time
from bisect import bisect_left
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from local_cluster import LocalCluster
from program import Rotamax, Watch

ROOT = Path(__file__).resolve().parents[2]
USERS, JOBS, BURSTS = 40, 48, 4
# A burst's jobs arrive within the first time, and the bursts begin the second time apart.
BURST_SECONDS, GAP_SECONDS = 1, 10
# A job is small if it has at most this share of the largest one's rows.
SMALL_SHARE = 0.1
# In `behind`, a small job has this share of the large one's rows.
BEHIND_SHARE = 0.01
# The first of them arrives during the large job's ingest, and the others at these shares of its
# epochs.
INGEST_SECONDS, EPOCH_SHARES = 1, (0.05, 0.35, 0.65)


@dataclass(frozen=True)
class Size:
    """The size of a made-up data set. Its classes and features grow with its rows."""

    rows: int

    def options(self) -> list[object]:
        classes, features = max(self.rows // 500, 100), max(self.rows // 80, 5000)
        return ["--rows", self.rows, "--classes", classes, "--features", features]


@dataclass(frozen=True)
class Job:
    """A data set, and what `train` made of it."""

    size: Size
    data: Path
    fingerprint: str
    train_seconds: float

    def submit(self, user: Rotamax) -> float:
        """Returns the seconds that `submit --wait` takes, and exits if the model is wrong."""
        began = time.monotonic()
        done = user.call("submit", self.data, "--shared", "--wait")
        if done["fingerprint"] != self.fingerprint:
            sys.exit(f"FAILED: job {done['job']} on {self.data} lacks the fingerprint of `train`")
        return time.monotonic() - began


@dataclass(frozen=True)
class Trial:
    """One run of a benchmark with one build."""

    binary: Path
    folder: Path
    nodes: int
    largest: Size
    draws: random.Random

    def new_job(self, share: float) -> Job:
        """Makes data with this share of the largest job's rows, and times `train` on it."""
        size, seed = Size(int(self.largest.rows * share)), self.draws.getrandbits(48)
        program, folder = Rotamax(binary=self.binary), self.folder / f"data/{seed}"
        program.call("synth", *size.options(), "--seed", seed, "--out", folder)
        began = time.monotonic()
        trained = program.call("train", folder / "train", "--no-save", "--threads", self.nodes)
        return Job(size, folder / "train", trained["fingerprint"], time.monotonic() - began)

    def cluster(self, memory_mib: int) -> LocalCluster:
        options = ["--memory", f"{memory_mib}MiB", "--link-rate", "625Mbit", "--disk", "8GiB"]
        options += ["--data-root", str(self.folder / "data")]
        return LocalCluster(self.binary, self.folder / "cluster", self.nodes, options)

    def least_memory_mib(self, nodes: int) -> int:
        """The least memory with which `plan` lets so many nodes train the largest job."""

        def fits(memory_mib: int) -> bool:
            cluster = ["--nodes", nodes, "--memory", f"{memory_mib}MiB"]
            command = Rotamax(binary=self.binary).command("plan", *self.largest.options(), *cluster)
            return subprocess.run(command, capture_output=True).returncode == 0

        return bisect_left(range(1 << 16), True, key=fits)


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def bursts(trial: Trial) -> str:
    """The job of rank `r` has 1/`r` of the largest one's rows. A few users have several jobs."""
    jobs = [trial.new_job(1 / rank) for rank in range(1, JOBS + 1)]
    weights = [1 / rank for rank in range(1, USERS + 1)]
    owners = [*range(USERS), *trial.draws.choices(range(USERS), weights, k=JOBS - USERS)]
    trial.draws.shuffle(jobs)
    delays = [n % BURSTS * GAP_SECONDS + trial.draws.uniform(0, BURST_SECONDS) for n in range(JOBS)]

    def submit(job: Job, owner: int, delay: float) -> float:
        time.sleep(delay)
        return job.submit(users[owner])

    with trial.cluster(2 * trial.least_memory_mib(trial.nodes)) as cluster:
        cluster.up()
        users = [cluster.add_user(f"user-{number}") for number in range(USERS)]
        with ThreadPoolExecutor(JOBS) as pool:
            seconds = dict(zip(jobs, pool.map(submit, jobs, owners, delays), strict=True))
    small = [job for job in jobs if job.size.rows <= SMALL_SHARE * trial.largest.rows]
    ratios = [seconds[job] / job.train_seconds for job in small]
    largest = max(jobs, key=lambda job: job.size.rows)
    end = max(delay + seconds[job] for job, delay in zip(jobs, delays, strict=True))
    return (
        f"the {len(small)} small jobs against `train`: median {median(ratios):.1f}, "
        f"90th percentile {percentile(ratios, 0.9):.1f}, worst {max(ratios):.1f} "
        f"(medians of {median(seconds[job] for job in small):.2f} s and "
        f"{median(job.train_seconds for job in small):.2f} s); the largest took "
        f"{seconds[largest]:.1f} s against {largest.train_seconds:.1f}; all ended by {end:.1f} s"
    )


def behind(trial: Trial) -> str:
    """The nodes have so little memory that the large job would not fit on one node fewer."""
    large = trial.new_job(1)
    small = [trial.new_job(BEHIND_SHARE) for _ in range(1 + len(EPOCH_SHARES))]
    memory_mib = sum(map(trial.least_memory_mib, (trial.nodes, trial.nodes - 1))) // 2
    with trial.cluster(memory_mib) as cluster:
        cluster.up()
        user = cluster.add_user("small")
        large_alone, idle = large.submit(cluster.program), [job.submit(user) for job in small]

    with trial.cluster(memory_mib) as cluster, ThreadPoolExecutor(1 + len(small)) as pool:
        cluster.up()
        user, watch = cluster.add_user("small"), Watch(cluster.program)
        running = pool.submit(large.submit, cluster.program)
        while not (watch.status() or running.done()):
            time.sleep(0.05)
        time.sleep(INGEST_SECONDS)
        waits = [pool.submit(small[0].submit, user)]
        for job, share in zip(small[1:], EPOCH_SHARES, strict=True):
            assert watch.until_share(share), "the large job ended before the small ones began"
            waits.append(pool.submit(job.submit, user))
        large_shared, shared = running.result(), [wait.result() for wait in waits]
    ratios = [busy / alone for busy, alone in zip(shared, idle, strict=True)]
    return (
        f"the small jobs against the idle cluster: {', '.join(f'{r:.1f}' for r in ratios)}, "
        f"worst {max(ratios):.1f} (idle {median(idle):.2f} s); the large one took "
        f"{large_shared:.1f} s against {large_alone:.1f}, {large_shared / large_alone - 1:+.1%}; "
        f"nodes of {memory_mib} MiB"
    )


BENCHMARKS: dict[str, Callable[[Trial], str]] = {"bursts": bursts, "behind": behind}


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("benchmarks", nargs="+", choices=BENCHMARKS)
    add("--turns", type=int, default=1, help="how many times to repeat the runs, on new data")
    add("--seed", type=int, default=random.getrandbits(24), help="of the first turn [default: new]")
    add("--rows", type=float, default=4e6, help="of the largest job")
    add("--nodes", type=int, default=12)
    add("--binary", type=Path, default=ROOT / "target/release/rotamax")
    add("--against", type=Path, help="another build, which takes turns with --binary")
    add("--scratch", type=Path, default=ROOT / ".scratch/cluster", help="holds data and disks")
    args = parser.parse_args()
    # Unwind, so that the cluster is ended too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    builds = [each for each in [("other", args.against), ("this", args.binary)] if each[1]]
    seeds, folder = range(args.seed, args.seed + args.turns), args.scratch.resolve() / "sharing"
    largest = Size(int(args.rows))
    for seed, name, (build, binary) in itertools.product(seeds, args.benchmarks, builds):
        trial = Trial(binary.resolve(), folder, args.nodes, largest, random.Random(seed))
        print(f"{name} ({build}, seed {seed}): {BENCHMARKS[name](trial)}", flush=True)
        shutil.rmtree(folder / "data")


if __name__ == "__main__":
    main()
