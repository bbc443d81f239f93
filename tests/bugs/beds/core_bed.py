"""A local cluster in which each node sees a folder of its own at one path, as nodes on separate
machines do."""

import os
import subprocess
from pathlib import Path

from bed import ROTAMAX, SCRATCH, Cluster, ask, isolate, no_case, sh, until

isolate()
DATA = SCRATCH / "data"


class Machines(Cluster):
    """`DATA` is every node's data root. What a node finds there is in `own(node)`, unless a volume
    is mounted over it."""

    def __init__(self, nodes=4, *options, volume=None, **named):
        DATA.mkdir()
        super().__init__(nodes, "--data-root", DATA, *options, **named)
        self.commands = {
            name: Path(f"/proc/{self.pid(name)}/cmdline").read_text().split("\0")[1:-1]
            for name in self.nodes
        }
        self.kill(*self.nodes)
        for name in self.nodes:
            self.start(name, volume)
        self.wait_for(*self.nodes)

    def own(self, name):
        folder = SCRATCH / "machines" / name
        folder.mkdir(parents=True, exist_ok=True)
        return folder

    def start(self, name, volume=None):
        script = [
            "sh",
            "-c",
            'mount --bind "$1" "$2" && shift 2 && exec "$@"',
            "sh",
            volume or self.own(name),
            DATA,
        ]
        with open(self.folder / "logs" / f"{name}.log", "a") as log:
            child = subprocess.Popen(
                ["unshare", "--mount", *script, ROTAMAX, *self.commands[name]],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.folder / "pids" / f"{name}.pid").write_text(f"{child.pid}\n")
        until(lambda: os.path.realpath(f"/proc/{child.pid}/exe") == ROTAMAX, 20, every=0.01)

    def mount(self, name, volume):
        """Mounts a volume at `DATA` on the machine of a running node."""
        sh("nsenter", "--mount", "--target", self.pid(name), "mount", "--bind", volume, DATA)

    def wait_for(self, *names):
        def are_up():
            return set(names) <= {
                node["name"] for node in self.status().get("nodes", []) if node["state"] == "up"
            }

        until(are_up, 90) or no_case(f"{names} did not join")

    def leader(self):
        return until(lambda: self.status().get("leader"), 60) or no_case(
            "the cluster has no leader"
        )

    def followers(self):
        leader = self.leader()
        return [name for name in self.nodes if name != leader]

    def ended(self, job, seconds=100):
        """The job's status once it has ended, or after `seconds`."""
        until(lambda: self.job(job).get("state") in ("done", "failed"), seconds, every=0.5)
        return self.job(job)


def fingerprint(*words):
    """That of the model which one machine trains."""
    return ask("train", *words, "--no-save", "--threads", 2)["fingerprint"]
