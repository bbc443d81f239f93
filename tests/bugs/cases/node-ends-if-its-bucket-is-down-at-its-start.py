"""Nodes that start some seconds before the store of their `--state` is back wait for it and then
form the cluster, as nodes do that start before etcd."""

import subprocess
import time

from bed import ROTAMAX, attempt, bug, isolate, no_case, on_exit, right, run, until
from buckets_bed import HANG_UP, Store

isolate()
store = Store()
store.fault = lambda request: HANG_UP


def as_s3(request):
    """A listing may begin after a key."""
    request.query.setdefault(
        "continuation-token", request.query.get("start-after", "").encode().hex()
    )


def start(*words):
    process = subprocess.Popen(
        [ROTAMAX, *map(str, words)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    on_exit(process.terminate)
    return process


def outcome(name, port, records, come_back):
    """Whether the cluster has formed, and the nodes' exit statuses. The records are out of reach
    for the first twelve seconds."""
    addresses = [f"127.0.0.1:{port + node}" for node in range(2)]
    run("credentials", "--out", name, "--etcd", "127.0.0.1:2379", "--nodes", ",".join(addresses))
    nodes = [
        start(
            "node",
            *records,
            "--credentials",
            name,
            "--dir",
            f"{name}-{node}",
            "--name",
            f"node-{node}",
            "--host",
            f"host-{node}",
            "--listen",
            address,
            "--memory",
            "256MiB",
            "--threads",
            1,
        )
        for node, address in enumerate(addresses)
    ]
    time.sleep(12)
    come_back()

    def is_up():
        return (
            attempt(
                "cluster", "status", "--cluster", f"{name}/connection.toml", "--json"
            ).out.count('"up"')
            == 2
        )

    until(lambda: any(node.poll() is not None for node in nodes) or is_up(), 40)
    statuses = [node.poll() for node in nodes]
    return statuses == [None, None] and is_up(), statuses


etcd = ["--etcd", "127.0.0.1:2379"]
is_up, statuses = outcome(
    "own",
    7470,
    etcd,
    lambda: start("etcd", "--dir", "etcd", "--credentials", "own", *etcd, "--advertise", etcd[1]),
)
if not is_up:
    no_case(f"nodes that started before etcd did not form a cluster either: {statuses}")
is_up, statuses = outcome(
    "bucket", 7480, ["--state", "s3://shop/state"], lambda: setattr(store, "fault", as_s3)
)
if not is_up:
    bug(
        f"nodes that started 12 s before their bucket was back ended with {statuses}; those "
        f"that started 12 s before etcd waited for it"
    )
right("the nodes waited for the bucket")
