"""`deploy/retrain.sbatch` under a real Slurm, whose daemons share a network of their own."""

import getpass
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import COMMAND, DOCS, command, eventually

NODES = [f"n{number}" for number in range(5)]
pytestmark = pytest.mark.skipif(
    getpass.getuser() != "root" or not shutil.which("slurmd"), reason="it needs root and Slurm"
)


def configuration(folder: Path) -> str:
    nodes = (
        f"NodeName={name} NodeHostname={name} NodeAddr=127.0.0.1 Port={6900 + nth} RealMemory=512"
        for nth, name in enumerate(NODES)
    )
    settings = f"""ClusterName=test SlurmctldHost={socket.gethostname().split(".")[0]}(127.0.0.1)
        SlurmUser=root AuthInfo=socket={folder}/munge ProctrackType=proctrack/linuxproc
        TaskPlugin=task/none SelectType=select/linear MpiDefault=none MailProg=/bin/true
        SlurmdParameters=config_overrides StateSaveLocation={folder}/state
        SlurmctldPidFile={folder}/pid SlurmdPidFile={folder}/%n.pid SlurmdSpoolDir={folder}/%n"""
    return "\n".join([*settings.split(), *nodes, "PartitionName=all Nodes=ALL Default=YES\n"])


class Slurm:
    def __init__(self, folder: Path, clean_up: ExitStack):
        self.folder, self._clean_up = folder, clean_up
        (folder / "slurm.conf").write_text(configuration(folder))
        (folder / "key").write_bytes(os.urandom(128))
        (folder / "local").mkdir()
        self._variables = os.environ | {
            "SLURM_CONF": f"{folder}/slurm.conf",
            "TMPDIR": f"{folder}/local",
            "PATH": f"{COMMAND.parent}:{os.environ['PATH']}",
        }
        self._inside: list[str] = []
        # Slurm resolves no address unless the network has one besides the loopback's.
        script = "ip link set lo up; ip address add 192.0.2.1 dev lo; touch up; exec sleep 900"
        holder = self._start("unshare", "--net", "sh", "-c", script)
        eventually((folder / "up").exists)
        self._inside = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        files = {"socket": "munge", "key-file": "key", "pid-file": "m.pid", "seed-file": "seed"}
        self._start("munged", "-Ff", *(f"--{key}={folder}/{name}" for key, name in files.items()))
        eventually((folder / "munge").exists)
        self._start("slurmctld", "-D")
        for name in NODES:
            self._start("slurmd", "-D", "-N", name)
        eventually(lambda: self.run("sinfo", "-hN", "-o%t").split() == ["idle"] * len(NODES))
        clean_up.callback(eventually, lambda: not self.run("squeue", "-h"))
        clean_up.callback(self.run, "scancel", "--user=root")

    def _start(self, *words: str) -> subprocess.Popen[bytes]:
        with (self.folder / "daemons.log").open("a") as log:
            process = subprocess.Popen(
                [*self._inside, *words],
                cwd=self.folder,
                env=self._variables,
                stdout=log,
                stderr=log,
            )
        self._clean_up.callback(process.wait)
        self._clean_up.callback(process.terminate)
        return process

    def run(self, *words: object) -> str:
        inside = [*self._inside, *map(str, words)]
        return subprocess.check_output(inside, cwd=self.folder, env=self._variables, text=True)


@pytest.fixture
def slurm(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Slurm]:
    with ExitStack() as clean_up:
        yield Slurm(tmp_path_factory.mktemp("slurm"), clean_up)


def test_the_script_trains_archives_and_ends_though_a_node_is_taken_away(slurm: Slurm) -> None:
    folder, job = slurm.folder, ["data/train", "--epochs", 150]
    command(
        "synth", "--rows", 20_000, "--features", 2000, "--classes", 200, "--out", folder / "data"
    )
    script = DOCS.parent / "deploy/retrain.sbatch"
    (folder / "progress").touch()
    slurm.run("sbatch", "--nodes=5", "--output=address", "--error=progress", script, "models", *job)
    eventually(lambda: "epoch" in (folder / "progress").read_text())
    # This node has a member of etcd too.
    slurm.run("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=reclaimed")
    assert not (folder / "address").read_text()
    eventually(lambda: not slurm.run("squeue", "-h"), seconds=300)

    assert "JobState=COMPLETED" in slurm.run("scontrol", "show", "job", 1)
    model = command("evaluate", (folder / "address").read_text().strip(), folder / "data/test.svm")
    assert model["fingerprint"] == command("train", *job, "--no-save", cwd=folder)["fingerprint"]
    assert [path.name for path in (folder / "local").iterdir()] == ["rotamax-1-0-n1"]
    assert not (folder / "rotamax-1-0").exists()
