"""A cluster whose nodes each have a network namespace, and perhaps a small file system."""

import os
import subprocess
from pathlib import Path

from bed import ROTAMAX, SCRATCH, attempt, isolate, no_case, on_exit, run, sh, until

isolate()
ROUTER = "10.77.0.1"  # The clients and etcd are here.


def feed(text, *command):
    subprocess.run(command, input=text, text=True, check=True)


class Network:
    def __init__(self, nodes, *options, memory=128 << 20, file_system=None, start=True):
        self.nodes = [f"node-{n}" for n in range(nodes)]
        self.address = {name: f"10.77.0.{20 + n}" for n, name in enumerate(self.nodes)}
        self.options, self.memory, self.processes = list(options), memory, {}
        Path("/run/netns").mkdir(exist_ok=True)
        sh("mount", "-t", "tmpfs", "namespaces", "/run/netns")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        sh("ip", "address", "add", ROUTER, "dev", "lo")
        for name, address in self.address.items():
            feed(
                f"netns add {name}\nlink add {name} type veth peer name eth0 netns {name}\n"
                f"address add {ROUTER} peer {address} dev {name}\nlink set {name} up\n",
                *"ip -batch -".split(),
            )
            feed(
                f"link set lo up\naddress add {address} peer {ROUTER} dev eth0\n"
                f"link set eth0 up\nroute add default via {ROUTER}\n",
                *f"ip -netns {name} -batch -".split(),
            )
            Path(name).mkdir()
            if file_system:
                sh("mount", "-t", "tmpfs", "-o", file_system, name, name)
                on_exit(lambda name=name: sh("umount", "-l", SCRATCH / name))
        members = [f"{ROUTER}:{port}" for port in (2379, 2389, 2399)]
        called = ",".join(f"{address}:7470" for address in list(self.address.values())[:8])
        run("credentials", "--out", "keys", "--etcd", ",".join(members), "--nodes", called)
        os.environ["ROTAMAX_CLUSTER"] = str(SCRATCH / "keys/connection.toml")
        self.common = ["--etcd", ",".join(members), "--credentials", SCRATCH / "keys"]
        on_exit(lambda: self.kill(*self.processes))
        for n, member in enumerate(members):
            words = ["etcd", "--dir", SCRATCH / f"etcd-{n}", "--advertise", member]
            self._spawn(f"etcd-{n}", ROTAMAX, *words, *self.common)
        if start:
            for name in self.nodes:
                self.start(name)
            self.all_up()

    def _spawn(self, name, *words):
        with open(SCRATCH / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, words)), stdout=log, stderr=log, start_new_session=True
            )

    def start(self, name, *options):
        listen = [] if "--listen" in options else ["--listen", f"{self.address[name]}:7470"]
        self._spawn(
            name,
            *["nsenter", f"--net=/run/netns/{name}", "prlimit", f"--data={self.memory}"],
            *[ROTAMAX, "node", "--dir", SCRATCH / name / "dir", "--name", name, "--host", name],
            *["--memory", self.memory, "--threads", 1, *listen],
            *[*self.common, *self.options, *options],
        )

    def kill(self, *names):
        for name in names:
            if self.processes[name].poll() is None:
                os.killpg(self.processes[name].pid, 9)
                self.processes[name].wait()

    def log(self, name):
        return (SCRATCH / f"{name}.log").read_text(errors="replace")

    def _ask(self, *words):
        call = attempt(*words, "--json", timeout=40)
        return call.json if call.out.strip() else {}

    def status(self):
        return self._ask("cluster", "status")

    def job(self, job):
        found = self._ask("status", job)
        return found if "state" in found else {}

    def up(self):
        return [it["name"] for it in self.status().get("nodes", []) if it["state"] == "up"]

    def all_up(self):
        until(lambda: len(self.up()) == len(self.nodes), 90) or no_case("the nodes did not come up")

    def until_known(self, name):
        """Gives a node the time to join, if it is let in at all."""
        until(lambda: name in self.up(), 15)

    def leader(self):
        return until(lambda: self.status().get("leader"), 60) or no_case("there is no leader")

    def among(self, *names):
        """These nodes' addresses, for a rule of `firewall`."""
        return "{ " + ",".join(self.address.get(name, name) for name in names) + " }"

    def firewall(self, *rules):
        """Replaces the router's nft rules."""
        text = "".join(f"{rule}; " for rule in rules)
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {text}}}\n"
            for hook in ("forward", "input", "output")
        )
        feed(f"table ip cut\ndelete table ip cut\ntable ip cut {{\n{chains}}}\n", "nft", "-f", "-")
