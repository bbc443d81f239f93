"""A cluster of processes on this machine, and the job that is timed on it."""

import resource
import shutil
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

import timing
from program import Rotamax, nodes_up


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return "{}:{}".format(*listener.getsockname())


class LocalCluster:
    """It is started afresh for each run, so that no run finds its data already loaded."""

    def __init__(
        self,
        binary: Path,
        folder: Path,
        nodes: int,
        up_options: list[str],
        data: Path | None = None,
        submit_options: Sequence[str] = (),
    ):
        """`data` holds `train/` and the test file, for `time_job`."""
        self.program, self.folder, self.data = Rotamax(folder, binary), folder, data
        self.nodes, self._up_options, self._submit_options = nodes, up_options, submit_options
        self._replacements: list[subprocess.Popen] = []

    def __enter__(self) -> "LocalCluster":
        shutil.rmtree(self.folder, ignore_errors=True)
        return self

    def __exit__(self, failure: type | None, *_: object) -> None:
        for process in self._replacements:
            process.kill()
            process.wait()
        if self.folder.exists():
            self.program.call("cluster", "down")
        if failure is None:
            shutil.rmtree(self.folder / "nodes")

    def up(self, *options: str, but_for: int = 0, group: int | None = None) -> None:
        """Starts whatever is down, `but_for` the last so many nodes, in this `group` of users."""
        options = ["--nodes", self.nodes - but_for, *self._up_options, *options]
        program = Rotamax(binary=self.program.binary)
        command = program.command("cluster", "up", "--dir", self.folder, *options)
        done = subprocess.run(command, group=group, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr

    def add_user(self, name: str) -> Rotamax:
        """Returns the program, with the certificate of a new user."""
        connection = self.folder / f"{name}.toml"
        self.program.call("user", "add", name, "--credentials", self.folder, "--out", connection)
        return Rotamax(connection, self.program.binary)

    def add_node_like(self, pid: int) -> None:
        """Starts an empty node with that one's options, but a new name, host and address.

        `cluster up` cannot stand in for this, because it also restarts the nodes that are down.
        """
        command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
        name = f"new-{len(self._replacements)}"
        options = {"--dir": self.folder / "nodes" / name, "--name": name, "--host": name}
        for option, value in (options | {"--listen": free_address()}).items():
            command[command.index(option) + 1] = str(value)
        if "--web" in command:
            del command[command.index("--web") : command.index("--web") + 2]
        with (self.folder / f"logs/{name}.log").open("w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        self._replacements.append(process)
        limit = resource.prlimit(pid, resource.RLIMIT_DATA)
        resource.prlimit(process.pid, resource.RLIMIT_DATA, limit)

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
