"""A stopped cluster's `nodes` and `etcd` are both backed up. Ann is revoked later, and both are
restored. The present credentials, with the note of her revocation, are kept.

Right (US4): Ann stays refused after `cluster recover`, as she does if etcd is emptied (the
control)."""

import shutil

from bed import attempt, bug, no_case, right, run, sh
from storage_bed import Store

cluster = Store(2)
run("user", "add", "ann", "--credentials", cluster.folder, "--out", "ann.toml")
cluster.down()
sh("cp", "-a", cluster.folder, "backup")
cluster.must_be_up()
run("user", "revoke", "ann")


def is_admitted_after_restoring(*names):
    cluster.down()
    for name in "nodes", "etcd":
        shutil.rmtree(cluster.folder / name)
    sh("cp", "-a", *(f"backup/{name}" for name in names), cluster.folder)
    cluster.up()
    run("cluster", "recover")
    return attempt("jobs", "--cluster", "ann.toml").status == 0


if is_admitted_after_restoring("nodes"):
    no_case("control: Ann is let in")
if is_admitted_after_restoring("nodes", "etcd"):
    bug("`cluster recover` succeeded, and Ann is let in")
right("Ann stays refused")
