"""Ann is revoked while one node is paused. The others are then paused, and that node wakes alone.
Later, Bob is revoked while only one machine can write.

Right: once `user revoke` has returned, the lone node answers none of Ann's queries (US4), and Bob's
revocation does not report success until two machines have saved it."""

import resource

import rotamax
from bed import attempt, bug, no_case, right, run, until
from storage_bed import Store, train

ROWS = [[1.0] * 500]
cluster = Store(3)
job = train("--replicas", 3)
for name in ["ann", "bob"]:
    run("user", "add", name, "--credentials", cluster.folder, "--out", f"{name}.toml")
model = rotamax.Client("ann.toml").model(job)
model.predict(ROWS)

lone = next(node for node in cluster.nodes if node != cluster.leader())
others = [node for node in cluster.nodes if node != lone]
cluster.pause(lone)
admin = rotamax.Client(cluster.folder)
until(lambda: not all(node["up"] for node in admin.nodes()), 120) or no_case("it did not go down")
run("user", "revoke", "ann")
cluster.pause("etcd-0", "etcd-1", "etcd-2", *others)
cluster.resume(lone)
try:
    model.predict(ROWS)
    bug("a node answered Ann after `user revoke` had returned")
except rotamax.errors.RotamaxError:
    cluster.resume("etcd-0", "etcd-1", "etcd-2", *others)


def limit_files(size):
    for node in others:
        resource.prlimit(cluster.pid(node), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def has_three_replicas():
    return cluster.status().get("record_replicas") == 3


until(has_three_replicas, 120) or no_case("the cluster did not come back")
limit_files(0)
if attempt("user", "revoke", "bob").status == 0:
    bug("`user revoke` succeeded although only one machine had saved it")
if attempt("jobs", "--cluster", "bob.toml").status == 0:
    bug("Bob is not refused meanwhile")
limit_files(resource.RLIM_INFINITY)
until(has_three_replicas, 120) or no_case("the replicas did not come back")
run("user", "revoke", "bob")
right("a revocation that has returned holds")
