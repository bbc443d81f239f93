"""The nodes get their credentials folder read-only, as from a secrets volume. An admin revokes Ann
with his own connection file. A backup from before is then restored as the manual says, with the
present credentials folder.

Right: Ann stays out, as she does if the folder can be written (the control), or `user revoke` has
failed, and said that it could not be noted."""

import time

from bed import attempt, bug, isolate, no_case, on_exit, os, right, sh, synth, until
from standing_bed import Standing

isolate()


def readmitted(name, is_read_only):
    cluster = Standing(name, nodes=3)
    cluster.use_etcd(), cluster.start(), cluster.wait_for(3)
    os.mkdir(f"{name}-home")
    ann, bob = f"{name}-home/ann.toml", f"{name}-home/bob.toml"
    cluster.ask("user", "add", "ann", "--credentials", cluster.credentials, "--out", ann)
    cluster.ask("user", "add", "bob", "--admin", "--credentials", cluster.credentials, "--out", bob)
    cluster.ask("submit", synth(f"{name}-data", rows=300), "--epochs", 1, "--wait")
    cluster.stop_nodes()
    for node in cluster.nodes:
        sh("cp", "-a", cluster.dir(node), f"{name}-{node}.backup")
    if is_read_only:
        sh("mount", "--bind", "-o", "ro", cluster.credentials, cluster.credentials)
        on_exit(lambda: sh("umount", "-l", cluster.credentials))
    cluster.start(), cluster.wait_for(3)
    revoked = attempt("user", "revoke", "ann", "--cluster", bob, timeout=120)
    attempt("jobs", "--cluster", ann).status != 0 or no_case("Ann was not revoked")
    time.sleep(2)
    cluster.stop(), time.sleep(3)
    cluster.lose(cluster.folder / "etcd", *map(cluster.dir, cluster.nodes))
    for node in cluster.nodes:
        sh("cp", "-a", f"{name}-{node}.backup", cluster.dir(node))
    cluster.use_etcd(), cluster.start(), time.sleep(4)
    is_recovered = until(lambda: cluster.recover().status == 0 and cluster.status(), 180)
    is_recovered or no_case("the recovery failed")
    cluster.wait_for(3), time.sleep(2)
    is_in = attempt("jobs", "--cluster", ann).status == 0
    logged = [line for line in cluster.log(0).splitlines() if "revoc" in line or "withdraw" in line]
    cluster.stop()
    return is_in, revoked, logged


if readmitted("control", False)[0]:
    no_case("control: Ann is back")
is_in, revoked, logged = readmitted("case", True)
if is_in and (revoked.status == 0 or "note" not in revoked.err):
    bug(
        f"Ann is served again; `user revoke` had ended with {revoked.status} and said "
        f"{revoked.err!r}; the node's log has {logged[:1]}"
    )
right("Ann stays out, or the admin was told")
