"""`policy` lists a former archive until the new one has every model, also if the new one began as a
copy made by hand, and the former one is away for a moment."""

import shutil
import time
from pathlib import Path

from bed import SCRATCH, bug, isolate, no_case, right, sh, synth, until
from standing_bed import Standing

isolate()
rows = synth()


def missing_models(name, is_away):
    former, present = SCRATCH / f"{name}-former", SCRATCH / f"{name}-present"
    cluster = Standing(name, nodes=2)
    cluster.start()
    cluster.wait_for(2)
    cluster.ask("policy", "--archive", former)
    for week in (1, 2, 3):
        job = cluster.ask(
            "submit", rows, "--epochs", 2, "--seed", week, "--name", f"week-{week}", "--wait"
        )["job"]
        cluster.ask("delete", job)
        if week == 1:
            # The operator copies ahead of the move, with the hidden files.
            sh("cp", "-a", former, present)
    if is_away:
        former.rename("away")
    cluster.ask("policy", "--archive", present)
    time.sleep(3)
    if is_away:
        Path("away").rename(former)
    if not until(lambda: not cluster.ask("policy")["former_archives"], 90, every=1):
        no_case("the move did not end")
    shutil.rmtree(former)  # The manual allows that now.
    missing = [
        week
        for week in (1, 2, 3)
        if cluster.attempt("predict", f"week-{week}", "data/test.svm").status != 0
    ]
    cluster.stop()
    return missing


if missing := missing_models("control", is_away=False):
    no_case(f"with no outage, the weeks {missing} are missing")
if missing := missing_models("case", is_away=True):
    bug(
        f"`policy` stopped listing the former archive, and with it went the only models "
        f"of the weeks {missing}"
    )
right("the new archive has every model")
