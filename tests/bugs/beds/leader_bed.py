"""What the reproductions about jobs, records and copies share. It relies only on what
docs/records.md describes."""

import json
import resource
import subprocess
from pathlib import Path

from bed import Cluster, attempt, no_case, sh, until


class Bed(Cluster):
    """A cluster whose records and copies can be inspected, and whose nodes can be started one by
    one."""

    def __init__(self, *options, **named):
        super().__init__(*options, **named)
        self.commands = {
            node: Path(f"/proc/{self.pid(node)}/cmdline").read_text().split("\0")[:-1]
            for node in self.nodes
        }

    def etcdctl(self, *words):
        keys = self.folder / "credentials"
        ports = json.loads((self.folder / "cluster.json").read_text())["etcd_ports"]
        return sh(
            "etcdctl",
            "--endpoints",
            ",".join(f"https://127.0.0.1:{port}" for port in ports),
            "--cacert",
            keys / "ca.pem",
            "--cert",
            keys / "node.pem",
            "--key",
            keys / "node.key",
            "--command-timeout",
            "60s",
            *words,
        )

    def record(self, key):
        """The record `rotamax/state/KEY`, or None."""
        text = self.etcdctl("get", "--print-value-only", f"rotamax/state/{key}")
        return json.loads(text) if text.strip() else None

    def example_blocks(self, job):
        return [it["digest"] for it in self.record(f"jobs/{job}/data")["example_blocks"]]

    def catalogue(self, job):
        return [it["digest"] for it in self.record(f"jobs/{job}/data")["catalogue"]]

    def class_blocks(self, job, epoch):
        return [it["object"]["digest"] for it in self.record(f"jobs/{job}/blocks/{epoch}/0")]

    def holders(self, digest):
        """The nodes that have a saved copy of the object."""
        return [
            node
            for node in self.nodes
            if any((self.dir(node) / "objects").glob(f"{digest}.*.saved"))
        ]

    def settle(self, digests, copies=2):
        """Waits until each object has exactly this many saved copies, and no scratch copy."""

        def is_settled():
            scratch = [
                path
                for digest in digests
                for path in self.folder.glob(f"nodes/*/objects/{digest}.*.scratch")
            ]
            return not scratch and all(len(self.holders(digest)) == copies for digest in digests)

        until(is_settled, 60) or no_case(f"set-up: the objects never had {copies} copies each")

    def lose(self, *digests):
        """Stops the cluster, removes every copy of these objects as if their disks had died, and
        starts it again."""
        self.down()
        for digest in digests:
            paths = list(self.folder.glob(f"nodes/*/objects/{digest}.*")) or no_case(
                "set-up: there was no copy to remove"
            )
            for path in paths:
                path.unlink()
        self.restart()

    def restart(self, *options):
        call = self.up(*options)
        if call.status != 0:
            no_case(f"set-up: the cluster did not start again: {call.said}")

    def start(self, name, env=None):
        """Starts one node as `cluster up` first did."""
        command = self.commands[name]
        memory = int(command[command.index("--memory") + 1])
        with open(self.folder / "logs" / f"{name}.log", "a") as log:
            node = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=env,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (memory, memory)),
            )
        (self.folder / "pids" / f"{name}.pid").write_text(str(node.pid))

    def leader(self):
        return until(lambda: self.status().get("leader"), 60) or no_case(
            "set-up: the cluster has no leader"
        )

    def state(self, job):
        return self.job(job).get("state")

    def error(self, job):
        return (self.job(job).get("error") or {}).get("message")


def answers(model, path):
    """(fingerprint, the likeliest label of each row), or None if the model does not answer."""
    call = attempt("predict", model, path, "--json", timeout=60)
    if call.status != 0:
        return None
    return call.json["fingerprint"], [row[0]["label"] for row in call.json["predictions"]]
