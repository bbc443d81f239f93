"""A deleted parent's archived folder loses a file. The child's next check notices, and writes a
whole parent to `@parents`. `audit` still takes the damaged one, and fails the honest child.

Right: `audit` finds the whole parent (AR8), as it does if the damaged folder has gone."""

import shutil
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, synth

Cluster(3, "--archive", SCRATCH / "archive")
old, new = synth("old"), synth("new", rows=3000)
parent = ask("submit", old, "--epochs", 2, "--wait")
child = ask("submit", new, "--warm-start", parent["job"], "--same-indices", "--wait")
run("delete", parent["job"])
next(Path(parent["archive_address"]).glob("weights/*")).unlink()
run("delete", child["job"])
case = attempt("audit", child["archive_address"], new)
if case.status == 0:
    right("the audit found a whole parent")
shutil.rmtree(parent["archive_address"])
if (control := attempt("audit", child["archive_address"], new)).status != 0:
    no_case(f"control: the archive has no whole parent: {control.said}")
bug(f"`audit` ended with {case.status}: {case.said}")
