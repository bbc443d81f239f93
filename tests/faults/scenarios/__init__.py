"""The scenarios that aim chosen faults at chosen events, and the table of all of them.

Besides what a scenario expects for itself, every check runs on its record.
"""

import functools
import json
import re
import time
from contextlib import ExitStack
from dataclasses import replace

from .. import inject, triggers
from ..clients import Job
from ..cluster import SPECS, Cluster
from ..disks import digest_of, is_durable
from ..record import wait_for
from . import access, capacity, drains, raw_text, recovery, serving, slices, sources
from .common import expect_done, expect_repair, trained, victims

SCENARIOS = {}
# These keep many cores busy, so they run only when they are named, as `make soak` does.
LONG_SCENARIOS = {
    each.__name__: each
    for each in (slices.faults_before_the_first_lap, capacity.faults_on_tight_disks)
}


def scenario(function):
    SCENARIOS[function.__name__] = function
    return function


# The longest come first, so that none is left to run alone at the end.
scenario(sources.every_source_of_data)
scenario(capacity.faults_in_sparse_weights_larger_than_a_node)
scenario(slices.faults_in_replicated_slices)
scenario(slices.parts_of_split_laps_are_lost)
scenario(slices.slow_replicas)
scenario(capacity.faults_in_a_job_larger_than_a_node)
scenario(capacity.memory_under_churn)
scenario(capacity.just_over_and_just_under)
scenario(capacity.just_over_and_just_under_when_exact)
scenario(raw_text.faults_in_raw_text)
scenario(raw_text.new_leaders_adopt_ingest)
scenario(sources.validation_and_a_parent_folder)


def crash_at_every_trigger(crash, who: str, cluster: Cluster):
    """Crashes `who` at each trigger in turn."""
    cluster.start_with_traffic()
    for trigger in triggers.ALL:
        with crash(cluster, trigger(cluster, lambda: victims(cluster, who))):
            if who != "everything" and trigger in (triggers.mid_lap, triggers.before_commit):
                cluster.expect_progress(f"without the {who}")
        cluster.expect_progress(f"after {crash.__name__} of {who}, {trigger.__name__}")
        cluster.expect_members_caught_up()


for _who in ("everything", "leader", "worker", "member"):
    for _crash in (inject.power_loss, inject.kill):
        _name = f"{_crash.__name__}_of_{_who}"
        SCENARIOS[_name] = functools.partial(crash_at_every_trigger, _crash, _who)


def split_ownership(cluster: Cluster, who: str, receivers: list):
    """Holds up what an owner of work sends, and pauses the owner until it has been replaced."""
    cluster.start_with_traffic()
    rejected = 0
    for trigger in (
        triggers.mid_lap,
        triggers.before_commit,
        triggers.mid_lap,
        triggers.after_commit,
    ):
        (owner,) = trigger(cluster, lambda: victims(cluster, who))
        cluster.network.cut([owner], [host for host in receivers if host is not owner])
        inject.resume([owner])
        time.sleep(0.5)
        with inject.pause(cluster, [owner]):
            cluster.expect_soon(
                f"the {who} is replaced", functools.partial(_owns_nothing, cluster, owner)
            )
            cluster.expect_progress(f"while the {who} sleeps")
            cluster.network.heal()
            before = cluster.rejections(owner)
        cluster.expect_all_up()
        cluster.expect_progress(f"after the {who} woke")
        rejected += cluster.rejections(owner) - before
    cluster.expect(f"what the woken {who} held is rejected, and logged", rejected)
    status = cluster.client.cluster_status()
    counted = status["rejections"] + sum(node["rejections"] for node in status["nodes"])
    cluster.expect("rejections are counted", counted)


def _owns_nothing(cluster: Cluster, node) -> bool:
    return cluster.history.leader() != node.name and not any(
        node in it for it in cluster.replicas()
    )


@scenario
def paused_worker(cluster: Cluster):
    split_ownership(cluster, "worker", cluster.nodes)


@scenario
def paused_leader(cluster: Cluster):
    split_ownership(cluster, "leader", cluster.members)


@scenario
def minority_partitions(cluster: Cluster):
    cluster.start_with_traffic()
    for rows, who in ((2100, "worker"), (2200, "leader")):
        with inject.partition(cluster, [*victims(cluster, who), cluster.members[0]]):
            time.sleep(4)
            cluster.expect_progress(f"while a minority with a {who} is cut off")
        expect_repair(cluster)
        # The two nodes may have both copies of some data. Jobs on that data may wait, but others
        # must not.
        with inject.partition(
            cluster, [*victims(cluster, who), cluster.worker(), cluster.members[1]]
        ):
            time.sleep(4)
            trained(cluster, replace(SPECS[2], rows=rows, epochs=3), f"majority/{who}")
        expect_repair(cluster)
    # The side that is cut off has a replica of every slice, so it can still run whole laps.
    placement = cluster.expect_soon("a job has several slices", cluster.multi_slice_placements)[0]
    with inject.partition(cluster, list(dict.fromkeys(sum(placement, [])))):
        time.sleep(6)
    cluster.expect_progress("after a replica of every slice was cut off")


@scenario
def one_way_partitions(cluster: Cluster):
    cluster.start_with_traffic()
    for who in ("worker", "leader"):
        for ways in ("in", "out"):
            with inject.partition(cluster, victims(cluster, who), ways=ways):
                time.sleep(3)
                cluster.expect_progress(f"while a {who}'s traffic {ways} is lost")
            cluster.expect_all_up()


@scenario
def broken_links(cluster: Cluster):
    """Both ends of each cut link still reach etcd, so neither looks dead to it."""
    cluster.start_with_traffic()
    for ways in ("both", "out"):
        placement = cluster.expect_soon(
            "a job has links between slices", cluster.multi_slice_placements
        )[0]
        with inject.partition(cluster, placement[0][:1], slices.next_replicas(placement)[:1], ways):
            time.sleep(3)
            cluster.expect_progress(f"while a link between two slices is cut, {ways}")
    leader = cluster.leader()
    with inject.partition(
        cluster, [leader], [node for node in cluster.nodes if node is not leader]
    ):
        time.sleep(3)
        cluster.expect_progress("while the leader reaches etcd and no node")


@scenario
def flapping_and_no_quorum(cluster: Cluster):
    cluster.start_with_traffic()
    for who in ("worker", "leader"):
        with inject.flapping(cluster, victims(cluster, who)):
            time.sleep(9)
        cluster.expect_progress(f"after the {who} flapped")
    for fault in (inject.kill, inject.pause):
        with fault(cluster, cluster.rng.sample(cluster.members, 2)):
            time.sleep(6)
        cluster.expect_progress("once etcd has a quorum again")
        cluster.expect_members_caught_up()


@scenario
def nodes_return_with_empty_and_old_disks(cluster: Cluster):
    cluster.start_with_traffic()
    for who in ("worker", "leader"):
        with inject.empty_disk(
            cluster, *triggers.before_commit(cluster, lambda w=who: victims(cluster, w))
        ):
            pass
        expect_repair(cluster)
        with inject.old_disk(cluster, *victims(cluster, who)):
            cluster.expect_progress("after the snapshot")
        expect_repair(cluster)


@scenario
def members_return_with_empty_and_old_disks(cluster: Cluster):
    """In the last part, the emptied member and a lagging one are a majority that lacks commits."""
    cluster.start_with_traffic()
    forgetful, lagging, knowing = cluster.members
    with inject.old_disk(cluster, forgetful):
        cluster.expect_progress("after the snapshot")
    cluster.expect_members_caught_up()
    with inject.empty_disk(cluster, forgetful):
        pass
    cluster.expect_members_caught_up()
    cluster.expect_progress("with the member back")
    time.sleep(3)  # It has caught up as a learner. Let it be promoted.
    with inject.pause(cluster, [lagging]):
        cluster.expect_progress("on two members")
        inject.freeze([knowing])
        with inject.empty_disk(cluster, forgetful):
            lagging.kill()
            lagging.start()
    with inject.pause(cluster, [knowing]):
        time.sleep(12)
    cluster.expect_progress("once the member that knows is back")
    cluster.expect_members_caught_up()


@scenario
def member_loses_its_disk_as_another_restarts(cluster: Cluster):
    """Only one disk is lost, so etcd must come back."""
    cluster.start_with_traffic()
    for restarting, unlucky in (cluster.members[:2], cluster.members[1:]):
        with inject.kill(cluster, [restarting]):
            logged = restarting.log.stat().st_size + 100
        # The first line that it logs says how it has decided to rejoin.
        wait_for(lambda r=restarting, n=logged: r.log.stat().st_size > n, 5, every=0.005)
        time.sleep(0.3)
        with inject.empty_disk(cluster, unlucky):
            pass
        cluster.expect_progress("with one disk lost")
        cluster.expect_members_caught_up()
        time.sleep(3)


@scenario
def late_clean_up(cluster: Cluster):
    """A deposed leader's commands to delete come after an identical job stored the same hashes."""
    cluster.start_with_traffic()
    spec = replace(SPECS[2], rows=2000, epochs=3)
    job = trained(cluster, spec, "twin/0", "--keep-epochs")
    for serial in (1, 2):
        leader = cluster.leader()
        cluster.network.cut([leader], [node for node in cluster.nodes if node is not leader])
        cluster.client_of(leader).delete(job)
        time.sleep(0.5)
        with inject.pause(cluster, [leader]):
            job = trained(cluster, spec, f"twin/{serial}", "--keep-epochs")
            cluster.network.heal()
        cluster.expect_all_up()
        time.sleep(3)
    # The same must hold without a fault, when an identical job follows a `delete` at once.
    for serial in (3, 4):
        cluster.client.delete(job)
        job = trained(cluster, spec, f"twin/{serial}", "--keep-epochs")


def _block_digest(cluster: Cluster, job: Job, epoch: int, index: int) -> str:
    page = cluster.expect_soon(
        "it is in etcd", lambda: cluster.job_state(job.number, f"blocks/{epoch}/0")
    )
    return page[index]["object"]["digest"]


@scenario
def flipped_bits(cluster: Cluster):
    cluster.start_with_traffic()
    job = trained(cluster, replace(SPECS[2], seed=7, epochs=3), "flipped/0")
    digests = [_block_digest(cluster, job, 3, index) for index in range(8)]
    for digest in digests:
        inject.flip_bit(cluster, *cluster.rng.choice(cluster.copies_of(digest)))

    def some_are_repaired():
        cluster.expect(
            "a damaged copy fails no query", cluster.client.ask("predict", job, 4)["answer"]
        )
        cluster.expect("a damaged copy fails no export", cluster.client.export(job)["answer"])
        return any(len({node for node, _ in cluster.copies_of(each)}) >= 2 for each in digests)

    cluster.expect_soon("a damaged copy is repaired from the other", some_are_repaired, every=1)
    for who in ("worker", "leader"):
        with inject.corrupted_packets(cluster, *victims(cluster, who)):
            time.sleep(5)
        cluster.expect_progress("after the noise")
    cluster.expect("packets were altered", cluster.network.corrupted_packet_count())


@scenario
def full_disks_and_failed_fsyncs(cluster: Cluster):
    cluster.start_with_traffic()
    for who in ("worker", "leader"):
        with inject.full_disk(cluster, *victims(cluster, who)):
            time.sleep(2)
            cluster.expect_progress(f"while a {who}'s disk is full")
        with inject.failing_fsync(cluster, *victims(cluster, who)) as fsync_fault:
            cluster.expect_soon("an fsync fails", fsync_fault.calls)
            cluster.expect_progress(f"while a {who}'s fsyncs fail")
        cluster.expect_all_up()
    with inject.full_disk(cluster, cluster.members[0]):
        time.sleep(2)
        cluster.expect_progress("while a member's disk is full")


@scenario
def hung_disk(cluster: Cluster):
    """The node still answers, so only its work shows that something is wrong."""
    cluster.start_with_traffic()
    for who in ("worker", "leader"):
        (victim,) = victims(cluster, who)
        cluster.note("hung disk", [victim])
        fsync_fault = victim.inject_into_fsync("delay_enter=600s")
        cluster.expect_soon("an fsync hangs", fsync_fault.calls)
        trained(cluster, SPECS[1], f"despite/{who}")
        fsync_fault.end()
        cluster.expect_all_up()


@scenario
def both_copies_lost(cluster: Cluster):
    cluster.start_with_traffic()
    job = trained(cluster, replace(SPECS[2], seed=8, epochs=4), "finished/0")
    digest = _block_digest(cluster, job, 4, 3)
    inject.lose_every_copy(cluster, [digest])

    def rebuilt():
        # The checker verifies that each answer is an error or right, and that the counter stays.
        cluster.client.status(job)
        return (
            cluster.client.ask("predict", job, 2)["answer"] and len(cluster.copies_of(digest)) >= 2
        )

    cluster.expect_soon("a finished job's block is rebuilt to the same hash", rebuilt, every=0.2)

    job = _frozen_in_training(cluster, replace(SPECS[0], seed=9, epochs=30), "running/0")
    inject.lose_every_copy(cluster, [_block_digest(cluster, job, job.epoch, 5)])
    cluster.expect_soon(
        "the job goes on", lambda: cluster.client.status(job) and job.state == "done", 0.3
    )


@scenario
def results_on_an_absent_node(cluster: Cluster):
    """A job does not wait for what it can compute again, though the node that has it may return."""
    cluster.start_with_traffic()
    for seed, kind in ((10, "blocks/{}/0"), (11, "normalizers/{}")):
        job = _frozen_in_training(cluster, replace(SPECS[2], seed=seed, epochs=15), f"away/{seed}")
        digest = cluster.job_state(job.number, kind.format(job.epoch))[-1]["object"]["digest"]
        away, _ = cluster.copies_of(digest)[0]
        inject.lose_every_copy(cluster, [digest], but_on=away)
        expect_done(cluster, job, f"without {away}")
        away.start()
        expect_repair(cluster)


@scenario
def three_copies(cluster: Cluster):
    """With `--replicas 3` the checker demands three machines, and any two disks may go at once."""
    cluster.start()
    job = _frozen_in_training(cluster, replace(SPECS[0], epochs=30), "three/0", "--replicas", 3)
    copies = cluster.copies_of(cluster.job_state(job.number, "data")["example_blocks"][0]["digest"])
    first, second, *_ = dict.fromkeys(node for node, _ in copies)
    with inject.empty_disk(cluster, first), inject.empty_disk(cluster, second):
        inject.resume(cluster.nodes)
        cluster.expect_progress("with two disks gone")
    cluster.expect_soon(
        "the job ends", lambda: cluster.client.status(job) and job.state == "done", 0.3
    )


@scenario
def zone_is_lost(cluster: Cluster):
    """What is saved while one zone is down must later survive the loss of the other's disks."""
    east, west = cluster.nodes[:3], cluster.nodes[3:]
    cluster.zones = dict.fromkeys(east, "east") | dict.fromkeys(west, "west")
    cluster.start()
    jobs = [trained(cluster, replace(SPECS[2], epochs=3), "zones/0")]

    def expect_answers(when: str):
        for job in jobs:
            answer = cluster.client.ask("predict", job, 4)["answer"]
            cluster.expect(f"job {job.number} answers {when}", answer)

    def is_spread() -> bool:
        named = set(re.findall(r'"digest": "(\w+)"', json.dumps(cluster.history.state())))
        copies = (
            [it for n in zone for it in cluster.watchers[n].copies()] for zone in (east, west)
        )
        in_east, in_west = ({digest_of(it) for it in each if is_durable(it)} for each in copies)
        return named & in_east == named & in_west

    def expect_spread():
        cluster.expect_all_up()
        cluster.expect_fresh_view()
        cluster.expect_soon("each object has a copy in both zones", is_spread, every=0.1)

    expect_spread()
    with inject.power_loss(cluster, west):
        jobs.append(trained(cluster, replace(SPECS[1], rows=4000, epochs=3), "zones/1"))
        expect_answers("without the west")
    expect_spread()
    jobs.append(cluster.traffic.submit(replace(SPECS[0], rows=9000, epochs=20), "zones/2"))
    cluster.expect_soon("it trains", lambda: cluster.job_state(jobs[-1].number, "epochs/1"))
    expect_spread()
    inject.freeze(east)
    with ExitStack() as faults:
        for node in east:
            faults.enter_context(inject.empty_disk(cluster, node))
        expect_done(cluster, jobs[-1], "without the east")
        expect_answers("without the east")


@scenario
def lost_beyond_rebuilding(cluster: Cluster):
    cluster.start_with_traffic()
    job = _frozen_in_training(cluster, replace(SPECS[0], rows=11_000, epochs=30), "doomed/0")
    lost = cluster.job_state(job.number, "data")["example_blocks"][7]["digest"]
    block = _block_digest(cluster, job, job.epoch, 0)
    inject.lose_every_copy(cluster, [lost, block], doomed_job=job.number)
    cluster.expect_soon(
        "the job fails", lambda: cluster.client.status(job) and job.state == "failed", 0.3
    )
    error = cluster.client.status(job)["answer"]["error"]
    names = (lost[:8], block[:8], "example block 7", "class block 0")
    cluster.expect(f"it names what is gone: {error}", any(name in str(error) for name in names))
    cluster.expect("a query is an error", cluster.client.ask("predict", job, 0)["exit"] == 1)
    cluster.expect_progress("by the other jobs")
    cluster.client.delete(job)


def _frozen_in_training(cluster: Cluster, spec, key: str, *options) -> Job:
    """Submits a job, and freezes every node once the job has committed two epochs."""
    job = cluster.traffic.submit(spec, key, *options)
    cluster.expect_soon("it trains", lambda: cluster.job_state(job.number, "epochs/2"), every=0.005)
    inject.freeze(cluster.nodes)
    time.sleep(0.5)  # For a commit that was on its way.
    job.epoch = cluster.job_state(job.number, "progress")["committed_epoch"]
    assert job.epoch < spec.epochs, "the fault came too late"
    return job


scenario(drains.machines_are_reclaimed)
scenario(access.owners_and_revocation)
scenario(serving.served_model_is_replaced)
scenario(recovery.etcd_is_restored_from_a_snapshot)
scenario(recovery.etcd_loses_every_disk)
