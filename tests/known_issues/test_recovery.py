"""Open bugs in `cluster recover`, and in the alarm that calls for it."""

import json
import resource
import select
import shutil
import socket
import threading
from contextlib import suppress

from . import known_issue, symptom
from .clusters import PlainCluster, eventually, within


def wipe(cluster: PlainCluster, *names: str):
    """Stops the whole cluster, and empties the disks of these processes."""
    cluster.kill(*cluster.processes)
    for name in names:
        shutil.rmtree(cluster.folder / name)


def has_alarm(cluster: PlainCluster) -> bool:
    return bool(cluster.etcdctl("get", "rotamax/recovery/alarm").stdout)


def found_a_new_cluster(cluster: PlainCluster, **node_options):
    """etcd and node-0 lose their disks, and start while the other nodes are still down."""
    wipe(cluster, "etcd", "node-0")
    cluster.start("etcd")
    cluster.start("node-0", **node_options)
    objects = cluster.folder / "node-0/objects"
    eventually("node-0 belongs to a new cluster", lambda: any(objects.glob("cluster.*")))


@known_issue("emptied-etcd-raises-no-alarm")
def test_emptied_etcd_raises_no_alarm(plain_cluster, rows):
    cluster = plain_cluster(nodes=3, node_options=["--data-root", rows])
    cluster.run("submit", rows, "--epochs", 1, "--name", "old", "--wait")
    found_a_new_cluster(cluster)
    cluster.ask("jobs")
    cluster.begin_job(rows, "--shared", "--epochs", 1)

    cluster.start("node-1")
    cluster.start("node-2")
    eventually(
        "the old nodes are heard",
        lambda: has_alarm(cluster) or "refuses this node" in cluster.log("node-1"),
    )
    cluster.ask("cluster", "recover", "--force", "--from", "node-1")
    names = [job["name"] for job in cluster.ask("jobs")["jobs"]]
    symptom("old" not in names, "even a forced recovery does not bring the old job back")


class _Interrupter:
    """Relays the nodes' traffic to etcd, until a request has `last_words` in it."""

    def __init__(self, etcd: str, last_words: bytes):
        host, port = etcd.split(":")
        self._etcd, self._last_words = (host, int(port)), last_words
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.has_stopped = threading.Event()
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        other_end, requests = {}, {}
        while not self.has_stopped.is_set():
            for ready in select.select([self._listener, *other_end], [], [], 0.1)[0]:
                data = b""
                with suppress(OSError):
                    if ready is self._listener:
                        node, etcd = ready.accept()[0], socket.create_connection(self._etcd)
                        other_end |= {node: etcd, etcd: node}
                        requests[node] = b""
                        continue
                    data = ready.recv(1 << 16)
                    if ready in requests:
                        requests[ready] = requests[ready][-100:] + data
                        if self._last_words in requests[ready]:
                            self.has_stopped.set()
                            break
                    other_end[ready].sendall(data)
                if not data:
                    other_end.pop(ready, None)
        self._listener.close()


@known_issue("interrupted-recovery-shuts-a-node-out")
def test_interrupted_recovery_shuts_a_node_out(plain_cluster, rows, clean_up):
    cluster = plain_cluster(nodes=3)
    # The first job's records fill the recovery's first transaction. The second job's are held up.
    cluster.run("submit", rows, "--epochs", 100, "--wait")
    cluster.run("submit", rows, "--epochs", 1, "--wait")
    relay = _Interrupter(cluster.etcd, last_words=b"state/jobs/2/")
    clean_up.callback(relay.has_stopped.set)
    found_a_new_cluster(cluster, etcd=relay.address)
    cluster.start("node-1", etcd=relay.address)
    cluster.start("node-2", etcd=relay.address)
    eventually("the alarm is raised", lambda: has_alarm(cluster))

    def is_interrupted():
        cluster.attempt("cluster", "recover", limit_seconds=5)
        return relay.has_stopped.is_set()

    eventually("the recovery is interrupted", is_interrupted)
    cluster.kill(*cluster.nodes)
    written = cluster.etcdctl("get", "--prefix", "--keys-only", "rotamax/state/jobs/").stdout
    assert "jobs/1/" in written and has_alarm(cluster)

    for node in cluster.nodes:
        cluster.start(node)

    def is_recovered():
        cluster.attempt("cluster", "recover")
        return not has_alarm(cluster)

    def has_joined():
        status = json.loads(cluster.attempt("cluster", "status", "--json").output or "{}")
        return [node["state"] for node in status.get("nodes", [])] == ["up"] * 3

    eventually("the second recovery ends", is_recovered)
    is_out = not within(20, has_joined)
    symptom(is_out and "another cluster" in cluster.log("node-0"), cluster.log("node-0")[-300:])


def loses_a_change(cluster: PlainCluster, rows) -> bool:
    """Keeps a job while no node can write, and says whether a recovery then forgets that."""
    job = cluster.run("submit", rows, "--epochs", 1, "--wait")["job"]
    # With this limit every write to a file fails, as it does on a full disk.
    for node in cluster.nodes:
        resource.prlimit(cluster.processes[node].pid, resource.RLIMIT_FSIZE, (0, 0))
    keep = cluster.attempt("keep", job)

    wipe(cluster, "etcd")
    for name in cluster.processes:
        cluster.start(name)
    eventually("the alarm is raised", lambda: has_alarm(cluster))
    cluster.ask("cluster", "recover", "--force")
    status = cluster.attempt("status", job, "--json")
    is_kept = status.status != 0 or json.loads(status.output)["kept"]
    return keep.status == 0 and not keep.error and not is_kept


@known_issue("recover-loses-changes-made-on-full-disks")
def test_recover_loses_changes_made_on_full_disks(plain_cluster, rows):
    # Now and then the command fails or the change survives, so it tries several clusters.
    for _ in range(6):
        symptom(loses_a_change(plain_cluster(), rows), "`keep` gave no warning, and was lost")
