"""A workload and a local cluster, driven through the command line alone."""

import json
import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))


@dataclass
class Workload:
    binary: Path
    scratch: Path
    rows: int
    features: int
    classes: int
    nnz: int
    seed: int
    job_options: list[str]

    @property
    def folder(self) -> Path:
        return self.scratch / f"{self.rows}x{self.features}x{self.classes}x{self.nnz}-{self.seed}"

    def output(self, *arguments: object) -> str:
        done = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"rotamax {arguments[0]} exited with {done.returncode}: {done.stderr[-2000:]}")
        return done.stdout

    def call(self, *arguments: object) -> dict:
        return json.loads(self.output(*arguments, "--json"))

    def trained(self, threads: int) -> dict:
        """What `train` reports on one machine. It is remembered until the binary changes."""
        if not (self.folder / "test.svm").exists():
            shape = ["--rows", self.rows, "--features", self.features, "--classes", self.classes, "--nnz", self.nnz]
            self.output("synth", *shape, "--seed", self.seed, "--out", self.folder)
        memo = self.folder / f"train{''.join(self.job_options)}.json"
        if not memo.exists() or memo.stat().st_mtime < self.binary.stat().st_mtime:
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

    def __exit__(self, *_: object) -> None:
        self.call("cluster", "down")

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
