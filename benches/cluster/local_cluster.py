"""A cluster of processes on this machine, and the job that is timed on it."""

import shutil
import subprocess
from pathlib import Path

import timing
from program import Rotamax, nodes_up


class LocalCluster:
    """It is started afresh for each run, so that no run finds its data already loaded."""

    def __init__(
        self,
        binary: Path,
        folder: Path,
        nodes: int,
        up_options: list[str],
        data: Path,
        submit_options: list[str],
    ):
        """`data` holds `train/` and the test file."""
        self.program, self.folder, self.data = Rotamax(folder, binary), folder, data
        self._nodes, self._up_options, self._submit_options = nodes, up_options, submit_options

    def __enter__(self) -> "LocalCluster":
        shutil.rmtree(self.folder, ignore_errors=True)
        return self

    def __exit__(self, failure: type | None, *_: object) -> None:
        if self.folder.exists():
            self.program.call("cluster", "down")
        if failure is None:
            shutil.rmtree(self.folder / "nodes")

    def up(self, *options: str, but_for: int = 0, group: int | None = None) -> None:
        """Starts whatever is down, `but_for` the last so many nodes, in this `group` of users."""
        options = ["--nodes", self._nodes - but_for, *self._up_options, *options]
        program = Rotamax(binary=self.program.binary)
        command = program.command("cluster", "up", "--dir", self.folder, *options)
        done = subprocess.run(command, group=group, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr

    def time_job(self, trouble: timing.Trouble = lambda _: None, copies: int = 1) -> dict:
        """See `timing.time_job`."""
        arguments = [self.data / "train", *self._submit_options]
        return timing.time_job(self.program, arguments, trouble, copies)

    def status(self) -> dict:
        return self.program.call("cluster", "status")

    def pid(self, name: str) -> int:
        return next(node["pid"] for node in self.status()["nodes"] if node["name"] == name)

    def workers(self) -> list[str]:
        """The nodes that are up and do not lead."""
        status = self.status()
        return [node["name"] for node in nodes_up(status) if node["name"] != status["leader"]]
