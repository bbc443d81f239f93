"""A cluster, whose etcd was once lost and recovered, has archived `weekly`. In a restore drill its
backup runs as a second cluster, where one `weekly` is trained as a test. The real cluster, which
runs all the while, trains week 2. Its jobs then expire.

Right: in the real cluster `weekly` is week 2, as it is if that cluster has never been recovered
(the control)."""

import json
import shutil
import time
from pathlib import Path

from bed import SCRATCH, bug, isolate, no_case, right, sh, synth, until
from standing_bed import Standing

isolate()
rows = synth(rows=500)


def meaning(name, was_recovered):
    models = {}

    def train(cluster, what):
        models[
            cluster.ask(
                "submit", rows, "--epochs", 1, "--seed", len(models), "--name", "weekly", "--wait"
            )["fingerprint"]
        ] = what

    def recover(cluster):
        cluster.use_etcd(), cluster.start(), time.sleep(4)
        until(lambda: cluster.recover().status == 0, 60) or no_case("the recovery failed")

    def exported():
        shutil.rmtree("out", ignore_errors=True)
        call = real.attempt("export", "weekly", "--out", "out")
        return (
            call.said
            if call.status
            else models[json.loads(Path("out/manifest.json").read_text())["fingerprint"]]
        )

    real, drill = (Standing(f"{name}-{it}", nodes=2, most=2) for it in ("real", "drill"))
    real.use_etcd(), real.start(), real.wait_for(2)
    real.ask("policy", "--archive", SCRATCH / f"{name}-archive")
    train(real, "week 1")
    if was_recovered:
        real.stop(), time.sleep(3), real.lose(real.folder / "etcd"), recover(real)
        real.wait_for(2), time.sleep(2)
    real.stop_nodes()
    shutil.rmtree(drill.credentials)
    sh("cp", "-a", real.credentials, drill.credentials)
    text = drill.connection.read_text()
    for node in real.nodes:
        text = text.replace(real.address(node), drill.address(node))
        sh("cp", "-a", real.dir(node), drill.dir(node))
    drill.connection.write_text(text)
    real.start(), real.wait_for(2)
    recover(drill)
    train(drill, "the drill's model")
    drill.stop()
    seen = [exported()]
    train(real, "week 2")
    seen.append(exported())
    real.ask("policy", "--expire-after", "1s")
    until(lambda: not real.ask("jobs")["jobs"], 60) or no_case("the jobs did not expire")
    seen.append(exported())
    real.stop()
    return seen


EXPECTED = ["week 1", "week 2", "week 2"]
if (control := meaning("control", was_recovered=False)) != EXPECTED:
    no_case(f"control: {control}")
if (seen := meaning("case", was_recovered=True)) != EXPECTED:
    bug(
        f"in the real cluster, after the drill, after week 2 and after the expiry, `weekly` is "
        f"{seen}, and not {EXPECTED}"
    )
right("the drill changed nothing")
