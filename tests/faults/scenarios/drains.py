"""Machines that are taken back with notice."""

from contextlib import ExitStack
from dataclasses import replace

from .. import inject
from ..cluster import SPECS, Cluster
from ..hosts import Host
from ..record import wait_for
from .common import expect_repair, trained

NOTICE_SECONDS = 20


def give_notice(cluster: Cluster, nodes: list[Host]) -> None:
    cluster.note("SIGTERM", nodes)
    for node in nodes:
        node.give_notice()


def expect_drained(cluster: Cluster, nodes: list[Host]) -> None:
    have_ended = wait_for(lambda: all(node.has_ended() for node in nodes), NOTICE_SECONDS)
    cluster.expect(f"the nodes end within {NOTICE_SECONDS} s", have_ended)
    for node in nodes:
        last_life = node.log.read_text().rpartition("=== started at")[2]
        cluster.expect(f"{node} is drained", "this node is drained" in last_life)


def machines_are_reclaimed(cluster: Cluster) -> None:
    """Half of the nodes go with their disks, under load. Then a drain is cut short."""
    cluster.start_with_traffic()
    job = trained(cluster, replace(SPECS[2], seed=12, epochs=3), "reclaimed/0")
    leader = cluster.leader()
    going = [leader, *cluster.rng.sample([node for node in cluster.nodes if node is not leader], 2)]
    give_notice(cluster, going)
    expect_drained(cluster, going)
    with ExitStack() as faults:
        for node in going:
            faults.enter_context(inject.empty_disk(cluster, node, was_drained=True))
        cluster.expect_progress("without half of the nodes")
        cluster.expect("the finished job answers", cluster.client.ask("predict", job, 4)["answer"])
    expect_repair(cluster)

    worker = cluster.worker()
    log = cluster.leader().log
    before = log.read_text().count(f"{worker} is leaving")
    give_notice(cluster, [worker])
    cluster.expect_soon(
        "the drain begins",
        lambda: log.read_text().count(f"{worker} is leaving") > before,
        every=0.005,
    )
    with inject.empty_disk(cluster, worker):
        cluster.expect_progress("after a drain was cut short")
    expect_repair(cluster)
