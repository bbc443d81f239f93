"""A run is under way. A replacement machine starts, and for one second its token service answers
403, as GKE's may for a new pod. It exits at once with 2, for which job.yaml fails the Job and stops
every sound pod. Right: it joins, or exits with a status other than 2 and 3."""

import subprocess
import time

from bed import ROTAMAX, bug, isolate, no_case, on_exit, right, synth, until
from google_bed import Google

isolate()
store = Google()
store.put_folder(synth(), "week")
words = [
    ROTAMAX,
    "run",
    "gs://shop/week",
    "--state",
    "gs://shop/state",
    "--out",
    "gs://shop/model",
    "--nodes",
    "2",
    "--epochs",
    "5000",
    "--memory",
    "256MiB",
    "--threads",
    "1",
    "--listen",
    "127.0.0.1:0",
]


def start(log):
    machine = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=open(log, "a"))
    on_exit(machine.kill)
    return machine


def replacement_after(status):
    until_when = time.time() + 1
    store.trouble = lambda request: (
        request.key.startswith("computeMetadata")
        and time.time() < until_when
        and (status, b"Unable to generate access token", {})
    )
    machine = start(f"{status}.log")
    until(lambda: machine.poll() is not None or "is listening" in open(f"{status}.log").read(), 30)
    ending = machine.poll()
    machine.kill()
    return ending


machines = [start("log") for _ in range(2)]
if not until(lambda: "committed epoch" in open("log").read(), 60):
    no_case("the run did not begin")
if (control := replacement_after(503)) is not None:
    no_case(f"control: after a second of 503, the replacement ended with {control}")
status = replacement_after(403)
if any(it.poll() is not None for it in machines):
    no_case("the run was over")
bug(f"the replacement exits with {status}: {open('403.log').read()[-200:]}") if status in (
    2,
    3,
) else right(f"the replacement's status is {status}")
