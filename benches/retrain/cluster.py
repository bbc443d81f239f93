"""A workload and a local cluster, driven through the command line alone."""

import hashlib
import json
import os
import shutil
import subprocess
from dataclasses import asdict, astuple, dataclass
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Size:
    """What `rotamax synth` is asked for."""

    rows: int
    features: int
    classes: int
    nnz: int = 40
    seed: int = 0


@dataclass
class Workload:
    """One job on one data set, run by one build of rotamax."""

    binary: Path
    scratch: Path
    size: Size
    job_options: list[str]
    data: Path | None = None

    @property
    def folder(self) -> Path:
        """Holds `train/` and `test.svm`."""
        return self.data or self.scratch / "x".join(map(str, astuple(self.size)))

    def output(self, *arguments: object) -> str:
        done = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"rotamax {arguments[0]} exited with {done.returncode}: {done.stderr[-2000:]}")
        return done.stdout

    def call(self, *arguments: object) -> dict:
        return json.loads(self.output(*arguments, "--json"))

    def make_exact(self) -> None:
        """Builds from before screening have no `--exact`, because they always score every class."""
        if "--exact" in self.output("train", "--help"):
            self.job_options = [*self.job_options, "--exact"]

    def trained(self, threads: int) -> dict:
        """What `train` reports on one machine. It is remembered for each build, data set and job."""
        if not (self.folder / "test.svm").exists():
            options = [word for name, value in asdict(self.size).items() for word in (f"--{name}", value)]
            self.output("synth", *options, "--out", self.folder)
        key = hashlib.sha256(self.binary.read_bytes() + repr([self.folder, self.job_options]).encode())
        memo = self.scratch / f"train-{key.hexdigest()[:16]}.json"
        if not memo.exists():
            threads = min(threads, len(CORES))
            report = self.call("train", self.folder / "train", *self.job_options, "--no-save", "--threads", threads)
            memo.write_text(json.dumps(report))
        return json.loads(memo.read_text())


class Cluster:
    """Started afresh for each run, so that no run finds its data already loaded."""

    def __init__(self, workload: Workload, nodes: int, options: list[str], submit_options: list[str]):
        self.workload = workload
        self.folder = workload.scratch / "cluster"
        self.options = ["--nodes", nodes, *options]
        self.submit_options = submit_options

    def __enter__(self) -> "Cluster":
        shutil.rmtree(self.folder, ignore_errors=True)
        return self

    def __exit__(self, failure: type | None, *_: object) -> None:
        if self.folder.exists():
            self.call("cluster", "down")
        if failure is None:
            shutil.rmtree(self.folder / "nodes")

    def call(self, *arguments: object) -> dict:
        return self.workload.call(*arguments, "--cluster", self.folder)

    def up(self, *options: str) -> None:
        """Starts whatever is down."""
        self.workload.call("cluster", "up", "--dir", self.folder, *self.options, *options)

    def status(self) -> dict:
        return self.call("cluster", "status")

    def submit(self, *options: str) -> int:
        workload = self.workload
        arguments = [workload.folder / "train", *workload.job_options, *self.submit_options, *options]
        return self.call("submit", *arguments)["job"]

    def pid(self, name: str) -> int:
        return next(node["pid"] for node in self.status()["nodes"] if node["name"] == name)

    def workers(self) -> list[str]:
        """The nodes that are up and do not lead."""
        status = self.status()
        return [node["name"] for node in status["nodes"] if node["state"] == "up" and node["name"] != status["leader"]]
