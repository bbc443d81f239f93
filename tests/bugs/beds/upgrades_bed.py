"""Runs the Slurm script with stand-ins for Slurm's commands."""

import os
import signal
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import bed

PRESENT = bed.ROTAMAX
os.environ.setdefault("REPRO_STARTED_IN", os.environ.get("PWD", "/"))


def project_file(name):
    """A file of the project, which is looked for where the script was started, and above the
    program."""
    roots = [Path(os.environ.get("REPRO_STARTED_IN", "/")), *Path(PRESENT).parents]
    return next((root / name for root in roots if (root / name).exists()), None) or bed.no_case(
        f"run this where {name} is"
    )


MOCK_SLURM = {
    "scontrol": 'tr , "\\n" <<<"$SLURM_JOB_NODELIST"',
    "sinfo": 'for host in ${SLURM_JOB_NODELIST//,/ }; do echo "$host 127.0.0.1 512"; done',
    "srun": """while [[ $1 == --* ]]; do [[ $1 == --nodelist=* ]] && host=${1#*=}; shift; done
        [ -e "$MOCK/down-$host" ] && { echo "srun: error: node $host is down" >&2; exit 1; }
        echo $$ >>"$MOCK/steps-$host"; exec setsid "$@" """,
    "squeue": 'cat "$MOCK"/steps-* | sed "s/^/1./"',
    "scancel": 'for step in "${@:2}"; do kill -KILL -- "-${step#1.}"; done',
}


class Allocation:
    """Runs deploy/retrain.sbatch on hosts n0, n1..., with stand-ins for Slurm's commands. Call
    `isolate` first."""

    def __init__(self, *arguments, nodes=4, down=()):
        self.folder = Path(tempfile.mkdtemp(dir=bed.SCRATCH))
        for name, body in MOCK_SLURM.items():
            (self.folder / name).write_text(f"#!/bin/bash\n{body}\n")
            (self.folder / name).chmod(0o755)
        (self.folder / "rotamax").symlink_to(PRESENT)
        for host in down:
            (self.folder / f"down-{host}").touch()
        variables = {
            "MOCK": str(self.folder),
            "TMPDIR": str(self.folder),
            "PATH": f"{self.folder}:{os.environ['PATH']}",
            "SLURM_JOB_ID": self.folder.name,
            "SLURM_JOB_NODELIST": ",".join(f"n{it}" for it in range(nodes)),
        }
        self.process = subprocess.Popen(
            ["bash", project_file("deploy/retrain.sbatch"), *map(str, arguments)],
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            stdout=open(self.folder / "output", "w"),
            stderr=subprocess.STDOUT,
        )

    def output(self):
        return (self.folder / "output").read_text()

    def take_away(self, host):
        (self.folder / f"down-{host}").touch()
        for step in (self.folder / f"steps-{host}").read_text().split():
            with suppress(ProcessLookupError):
                os.killpg(int(step), signal.SIGKILL)

    def end(self, seconds):
        """The exit status, or None if it is still running, and the last line of the output."""
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(seconds)
        return self.process.returncode, (self.output().strip().splitlines() or [""])[-1]
