"""Warm starts upload a folder from before 0.3.0, and one that 0.6.0 exported from a job of 0.5.0.

Right: the archive gets each parent, so that its child can be audited once the folder has gone."""

import shutil
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, right, sh

PROJECT = Path(__file__).resolve().parents[3]
shutil.copytree(PROJECT / "crates/model/tests/format-2", "old")
sh("tar", "xf", PROJECT / "tests/upgrades/0.6.0/upgraded.tar.xz")
sh("tar", "xf", PROJECT / "tests/upgrades/0.5.0/archive.tar.xz", "data")
Cluster(2, "--archive", SCRATCH / "archive")
failures = []
for parent, rows, *options in [
    ("old/table", "old/table.csv"),
    ("upgraded/dense", "data/train-dense.svm", "--same-indices"),
]:
    child = ask("submit", rows, "--warm-start", parent, *options, "--epochs", 1, "--wait")
    shutil.rmtree(parent)
    if (audit := attempt("audit", child["archive_address"], rows)).status != 0:
        failures.append(f"the child of {parent} cannot be audited: {audit.said}")
if failures:
    bug("; ".join(failures))
right("both children pass their audits")
