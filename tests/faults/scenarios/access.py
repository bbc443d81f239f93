"""Tests owners, revocation and the list of events, while leaders fail and etcd loses records."""

import threading
import time
from collections import Counter
from dataclasses import replace

from .. import inject
from ..clients import Client
from ..cluster import SPECS, Cluster
from ..record import spawn
from . import recovery
from .common import expect_done, victims


def _until_it_succeeds(cluster: Cluster, that: str, call) -> dict:
    return cluster.expect_soon(that, lambda: (made := call())["exit"] == 0 and made, every=0.3)


def _intrude(intruder: Client, job: int, over: threading.Event, calls: list):
    """Tries to stop someone else's job. It also lists the jobs, which any user may."""
    while not over.wait(0.2):
        calls.append(intruder.attempt("cancel", job))
        calls.append(intruder.attempt("delete", job))
        calls.append(intruder.attempt("jobs"))


def owners_and_revocation(cluster: Cluster):
    """Each intruder knows one node. Each is revoked just before a fault, and must stay revoked."""
    cluster.start_with_traffic()
    admin, owner = cluster.client, cluster.client.add_user("ann")
    spec = replace(SPECS[2], seed=12, epochs=40)
    job = cluster.traffic.submit(spec, "ann/0", client=owner)
    faults = [
        lambda: inject.power_loss(cluster, victims(cluster, "leader")),
        lambda: inject.pause(cluster, victims(cluster, "leader")),
        lambda: inject.power_loss(cluster, cluster.hosts),
        lambda: recovery.loss_of_etcd(cluster, inject.power_loss, None),
    ]
    over, calls, revoked_at = threading.Event(), {}, {}
    names = [f"mallory-{number}" for number in range(len(faults))]
    threads = []
    for name, node in zip(names, cluster.rng.sample(cluster.nodes, len(names)), strict=True):
        intruder, calls[name] = cluster.client_of(node, admin.add_user(name)), []
        threads.append(spawn(_intrude, intruder, job.number, over, calls[name]))
    for name, fault in zip(names, faults, strict=True):
        cluster.expect_soon(
            f"{name} is served", lambda n=name: any(c["exit"] == 0 for c in calls[n])
        )
        revocation = _until_it_succeeds(
            cluster, f"{name} is revoked", lambda n=name: admin.attempt("user revoke", n)
        )
        revoked_at[name] = revocation["end"]
        with fault():
            time.sleep(4)
        cluster.expect_all_up()
        cluster.expect_progress(f"after {name} was revoked")
    expect_done(cluster, job, "despite the intruders")
    time.sleep(2)
    over.set()
    for thread in threads:
        thread.join()

    for name in names:
        served = [call for call in calls[name] if call["exit"] == 0]
        cluster.expect(f"{name} changes no job", all(call["args"][0] == "jobs" for call in served))
        late = [call["t"] for call in served if call["t"] > revoked_at[name]]
        cluster.expect(f"{name} is not served once revoked: {late[:3]}", not late)
        error = calls[name][-1]["error"]
        cluster.expect(f"{name} is told why: {error}", "revoked" in error)
    cluster.expect("the owner can delete the job", owner.delete(job)["exit"] == 0)
    cluster.traffic.finish()
    _expect_one_event_for_each_change(cluster, names)


def _expect_one_event_for_each_change(cluster: Cluster, revoked: list[str]):
    events = cluster.client.attempt("events")["answer"]["events"]
    numbers = [event["number"] for event in events]
    has_no_gaps = numbers == list(range(numbers[0], numbers[0] + len(numbers)))
    cluster.expect("the events are numbered without gaps", has_no_gaps)
    counts = Counter((event["action"], event.get("job")) for event in events)
    listed = {view["job"] for view in cluster.client.jobs()["answer"]["jobs"]}
    for job in cluster.traffic.jobs:
        found = counts["submit", job.number], counts["delete", job.number]
        wanted = 1, int(job.number not in listed)
        cluster.expect(
            f"job {job.number} has {wanted} events, and they are {found}", found == wanted
        )
    cluster.expect("each revocation has one event", counts["revoke_user", None] == len(revoked))
    strangers = [event for event in events if event["user"] in revoked]
    cluster.expect(f"no intruder did anything: {strangers[:3]}", not strangers)
