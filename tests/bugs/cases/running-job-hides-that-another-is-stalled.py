"""One of four machines is down, and a `--local-parts` job waits for it. An unrelated job is
training meanwhile. Today the waiting job is never shown as `stalled`, although no other job is its
cause. It is, within seconds, once the other job is cancelled: that is the control. Right: it is
`stalled` within 30 s while the other job trains."""

import shutil
import subprocess

from core_bed import DATA, Machines  # isort: skip
from bed import ROTAMAX, ask, bug, no_case, on_exit, right, run, synth, until

data, cluster = (
    synth("upload", rows=20000, classes=100),
    Machines(4, "--link-rate", "20Mbit", memory="128MiB"),
)
other = ask("submit", data, "--epochs", 3000)["job"]
until(lambda: cluster.job(other).get("committed_epoch"), 60) or no_case(
    "the other job did not start"
)
victim = next(name for name in cluster.nodes if name != cluster.status()["leader"])
shutil.copytree(synth("parts", seed=2), cluster.own(victim) / "parts")
cluster.kill(victim)
on_exit(
    subprocess.Popen(
        [ROTAMAX, "submit", DATA / "parts", "--local-parts", "1"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ).kill
)
until(lambda: victim in (cluster.job(other + 1).get("waiting_for") or ""), 30) or no_case(
    f"the job does not wait for {victim}: {cluster.job(other + 1)}"
)


def is_stalled():
    return cluster.job(other + 1).get("state") == "stalled"


was_stalled, status = until(is_stalled, 30, every=1), cluster.job(other + 1)
if cluster.job(other)["state"] != "training":
    no_case("the other job ended too soon")
if was_stalled:
    right("the job is shown as stalled while another trains")
run("cancel", other)
until(is_stalled, 20) or no_case("the control is not stalled either")
bug(
    f"after 30 s of waiting for `{status['waiting_for']}`, the job is `{status['state']}`; it "
    f"became `stalled` once the unrelated job was cancelled"
)
