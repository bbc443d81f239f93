"""Open bugs in what a node does."""

import fcntl
import os
import signal
import socket
import ssl
import time
from contextlib import suppress

from . import known_issue, symptom
from .clusters import PATIENT, within


@known_issue("twin-nodes-evict-each-other")
def test_twin_nodes_evict_each_other(plain_cluster, folder):
    cluster = plain_cluster(node_options=["--failure-timeout", "10s", "--etcd-lease", "10s"])
    leader = cluster.run("cluster", "status")["leader"]
    name = next(node for node in cluster.nodes if node != leader)
    cluster.start(name, dir=folder / "twin", listen=cluster.reserve_address())
    # Both write to one log, and each says whom it follows whenever it opens a session.
    symptom(
        within(90, lambda: cluster.log(name).count("following ") >= 12),
        f"the two nodes called {name} have opened 12 sessions",
    )


@known_issue("hung-source-file-freezes-nodes")
def test_hung_source_file_freezes_nodes(local_cluster, rows, folder, clean_up):
    cluster = local_cluster(memory="1GiB", options=PATIENT)
    other_job = ["submit", rows, "--epochs", 1, "--wait"]
    cluster.run(*other_job)
    clean_up.callback(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))

    # A lease on a file holds up whoever opens it, for 45 s. Each attempt has a file of its own, so
    # that those 45 s begin with the attempt.
    for number in range(60):
        path = folder / f"hung-{number}.svm"
        path.write_text("1 1:1\n2 2:1\n")
        lease = os.open(path, os.O_RDWR)
        clean_up.callback(os.close, lease)
        fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        cluster.attempt("submit", path, "--shared", "--name", path.stem, limit_seconds=0.5)
        cluster.attempt("cancel", path.stem, limit_seconds=0.5)
        if number % 20 == 19:
            outcome = cluster.attempt(*other_job, limit_seconds=15)
            symptom(outcome.status != 0, f"a job that reads no such file gave {outcome}")


@known_issue("replayed-greetings-keep-far-clients-out")
def test_replayed_greetings_keep_far_clients_out(local_cluster, clean_up):
    cluster = local_cluster(options=PATIENT)
    address = cluster.run("cluster", "status")["nodes"][0]["address"]
    host, port = address.rsplit(":", 1)
    outgoing = ssl.MemoryBIO()
    tls = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="node")
    with suppress(ssl.SSLWantReadError):
        tls.do_handshake()
    greeting = outgoing.read()

    def greet() -> socket.socket:
        caller = clean_up.enter_context(socket.create_connection((host, int(port)), timeout=60))
        caller.sendall(greeting)
        return caller

    # To the node, this is a caller whose answer is still on its way. It should have 10 s.
    start, far = time.monotonic(), greet()
    assert far.recv(1) == b"\x16", "the node has refused the greeting"
    for _ in range(400):
        greet()
    with suppress(ConnectionResetError):
        while far.recv(4096):
            pass
    seconds = time.monotonic() - start
    symptom(seconds < 9.9, f"the handshake was aborted after {seconds:.1f} s")
