"""The disk of one of etcd's three members hangs (strace holds back its fsyncs). Nothing else fails.

Right: the nodes use the other two members, so all are up and a done model answers, as they do when
that member is paused (the control). With the bug, its nodes never find the next leader."""

import subprocess
import time

from bed import attempt, bug, no_case, on_exit, right, sh, until
from storage_bed import MEMBERS, Store, answers, predict, train

cluster = Store(5)
job = train()
expected, catalogue = answers(job), cluster.catalogue(job)


def member_of(node):
    """The member that the node is connected to. It picks one at random when it starts."""
    own = [it for it in sh("ss", "-tnpH").splitlines() if f"pid={cluster.pid(node)}," in it]
    ports = {int(it.split()[4].rsplit(":", 1)[1]) for it in own}
    return next((name for name in MEMBERS if cluster.ports[name] in ports), None)


def member_of_leader_and_two_more():
    """Restarts the two nodes that have the job's catalogue until they use the leader's member."""
    for _ in range(60):
        leader = cluster.leader()
        member = until(lambda leader=leader: member_of(leader), 10)
        wrong = [
            it for it in cluster.copies()[catalogue] if it == leader or member_of(it) != member
        ]
        if not wrong:
            return member
        cluster.stop(wrong[0])
        cluster.must_be_up()
    no_case("the nodes did not come to share a member")


def stranded():
    nodes = cluster.status().get("nodes", [])
    return sorted({*cluster.nodes} - {it["name"] for it in nodes if it["state"] == "up"})


def carries_on():
    attempt("keep", job, timeout=40)  # Any write.
    attempt("keep", job, "--undo", timeout=40)
    return until(lambda: not stranded() and predict(job).out == expected, 35, every=2)


cluster.pause(member := member_of_leader_and_two_more())
carries_on() or no_case("control: the cluster did not carry on without a paused member")
cluster.resume(member)
cluster.must_be_up()

member = member_of_leader_and_two_more()
time.sleep(2)  # So the first sync to hang is that of the log, and not that of the database.
pid = (cluster.dir(member) / "etcd.pid").read_text().strip()
hang = subprocess.Popen(
    [
        "strace",
        "-fqqo",
        "/dev/null",
        "-p",
        pid,
        "-e",
        "trace=fsync,fdatasync",
        "-e",
        "inject=fsync,fdatasync:delay_enter=600s",
    ]
)
on_exit(hang.kill)
time.sleep(1)
if hang.poll() is not None:
    no_case("strace could not attach")
began = time.time()
if not carries_on():
    voters = [it for it in MEMBERS if it != member and cluster.votes(it)]
    call = attempt("submit", "--data-of", job, "--epochs", 2, "--wait", timeout=12)
    bug(
        f"{time.time() - began:.0f} s after the disk of {member} hung, {voters} have a quorum, but "
        f"{stranded()} are out of the cluster, and a new job ends with {call.status}: {call.said}"
    )
right("every node is up, and the model answers")
