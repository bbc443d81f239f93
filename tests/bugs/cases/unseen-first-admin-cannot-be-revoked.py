"""After a backup, Bob makes new credentials, and later leaves and is revoked. The backup is
restored, and he is revoked again as the documents say.

Right: he is refused, as before the restore (the control). With the bug, `revoke` says that there is
no such user, and he is let in as an admin."""

import os
import shutil

from bed import attempt, bug, no_case, right, run, sh
from storage_bed import Store, train

os.environ["USER"] = "ann"
cluster = Store(2)
job = train()
cluster.down()
sh("cp", "-a", cluster.folder / "nodes", "backup")

os.environ["USER"] = "bob"
shutil.rmtree(cluster.folder / "credentials")
cluster.must_be_up()
shutil.copy(cluster.folder / "connection.toml", "bob.toml")
ADD_ANN = ["user", "add", "ann", "--admin", "--credentials", cluster.folder, "--out"]
run(*ADD_ANN, "ann.toml")
run("user", "revoke", "bob", "--cluster", "ann.toml")
if attempt("jobs", "--cluster", "bob.toml").status == 0:
    no_case("control: Bob was not refused")

cluster.down()
for name in ["nodes", "etcd"]:
    shutil.rmtree(cluster.folder / name)
sh("cp", "-a", "backup", cluster.folder / "nodes")
cluster.up()
run("cluster", "recover")
run(*ADD_ANN, "ann-2.toml", "--as-operator")
revoked = attempt("user", "revoke", "bob", "--cluster", "ann-2.toml")
is_listed = "bob" in run("user", "list", "--cluster", "ann-2.toml")
if attempt("delete", job, "--cluster", "bob.toml").status == 0:
    bug(
        f"Bob deleted Ann's job. `user list` {'had' if is_listed else 'lacked'} him, and `revoke` "
        f"had ended with {revoked.status}: {revoked.said}"
    )
right("Bob is refused")
