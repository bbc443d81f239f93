"""After a backup, Ann is revoked, Bob gets a new certificate, and the first admin is revoked too.
The backup is then restored as the documents say.

Right: those three certificates stay refused (US4), and Cat's still works."""

import os
import shutil

from bed import attempt, bug, no_case, right, run, sh
from storage_bed import Store, train

os.environ["USER"] = "first"
cluster = Store(2)


def add(name, file, *options):
    run("user", "add", name, "--credentials", cluster.folder, "--out", file, *options)


def admitted():
    files = ["ann.toml", "bob.toml", "cat.toml", "first.toml"]
    return [file for file in files if attempt("jobs", "--cluster", file).status == 0]


train()
shutil.copy(cluster.folder / "connection.toml", "first.toml")
add("ann", "ann.toml")
add("bob", "bob.toml")
add("cat", "cat.toml", "--admin")
cluster.down()
sh("cp", "-a", cluster.folder / "nodes", "backup")

cluster.must_be_up()
add("bob", "bob-2.toml")
for name in ["ann", "first"]:
    run("user", "revoke", name, "--cluster", "cat.toml")
if admitted() != ["cat.toml"]:
    no_case(f"control: {admitted()} were let in")

cluster.down()
for name in ["nodes", "etcd"]:
    shutil.rmtree(cluster.folder / name)
sh("cp", "-a", "backup", cluster.folder / "nodes")
cluster.up()
run("cluster", "recover")
if admitted() != ["cat.toml"]:
    bug(f"after the restore, {admitted()} are let in")
right("only Cat is let in")
