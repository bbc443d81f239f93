"""The aimed faults. Whatever a scenario expects, the whole checker also runs on its record."""

import functools
import time
from dataclasses import replace

from . import capacity, harm, moments, raw_text, recovery, serving, sharing, slices, sources
from .bed import SPECS, Bed
from .clients import Job
from .record import wait_for
from .steps import expect_done, expect_repair, trained, victims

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
scenario(sources.every_way_in)
scenario(slices.faults_in_replicated_slices)
scenario(slices.parts_of_split_laps_are_lost)
scenario(capacity.faults_in_a_job_larger_than_a_node)
scenario(capacity.memory_under_churn)
scenario(capacity.just_over_and_just_under)
scenario(capacity.just_over_and_just_under_when_exact)
scenario(raw_text.faults_in_raw_text)


def crash_at_every_moment(crash, who: str, bed: Bed):
    bed.start_with_traffic()
    for moment in moments.ALL:
        with crash(bed, moment(bed, lambda: victims(bed, who))):
            if who != "everything" and moment in (moments.mid_lap, moments.before_commit):
                bed.expect_progress(f"without the {who}")
        bed.expect_progress(f"after {crash.__name__} of {who}, {moment.__name__}")
        bed.expect_members_caught_up()


for _who in ("everything", "leader", "worker", "member"):
    for _crash in (harm.power_loss, harm.kill):
        _name = f"{_crash.__name__}_of_{_who}"
        SCENARIOS[_name] = functools.partial(crash_at_every_moment, _crash, _who)


def split_ownership(bed: Bed, who: str, receivers: list):
    """What the owner sends is held up in the network, and it sleeps until it has been replaced."""
    bed.start_with_traffic()
    rejected = 0
    for moment in (moments.mid_lap, moments.before_commit, moments.mid_lap, moments.after_commit):
        (owner,) = moment(bed, lambda: victims(bed, who))
        bed.network.cut([owner], [host for host in receivers if host is not owner])
        harm.thaw([owner])
        time.sleep(0.5)
        with harm.pause(bed, [owner]):
            bed.expect_soon(f"the {who} is replaced", functools.partial(_owns_nothing, bed, owner))
            bed.expect_progress(f"while the {who} sleeps")
            bed.network.heal()
            before = bed.rejections(owner)
        bed.expect_all_up()
        bed.expect_progress(f"after the {who} woke")
        rejected += bed.rejections(owner) - before
    bed.expect(f"what the woken {who} held is rejected, and logged", rejected)
    status = bed.client.cluster_status()
    counted = status["rejections"] + sum(node["rejections"] for node in status["nodes"])
    bed.expect("rejections are counted", counted)


def _owns_nothing(bed: Bed, node) -> bool:
    return bed.history.leader() != node.name and not any(node in it for it in bed.replicas())


@scenario
def paused_worker(bed: Bed):
    split_ownership(bed, "worker", bed.nodes)


@scenario
def paused_leader(bed: Bed):
    split_ownership(bed, "leader", bed.members)


@scenario
def minority_partitions(bed: Bed):
    bed.start_with_traffic()
    for rows, who in ((2100, "worker"), (2200, "leader")):
        with harm.partition(bed, [*victims(bed, who), bed.members[0]]):
            time.sleep(4)
            bed.expect_progress(f"while a minority with a {who} is cut off")
        expect_repair(bed)
        # Two nodes may have both copies of some data. Its jobs wait, and others must not.
        with harm.partition(bed, [*victims(bed, who), bed.worker(), bed.members[1]]):
            time.sleep(4)
            trained(bed, replace(SPECS[2], rows=rows, epochs=3), f"majority/{who}")
        expect_repair(bed)
    # A replica of every slice, cut off together, can still run whole laps.
    placement = bed.expect_soon("a job has several slices", bed.multi_slice_placements)[0]
    with harm.partition(bed, list(dict.fromkeys(sum(placement, [])))):
        time.sleep(6)
    bed.expect_progress("after a replica of every slice was cut off")


@scenario
def one_way_partitions(bed: Bed):
    bed.start_with_traffic()
    for who in ("worker", "leader"):
        for ways in ("in", "out"):
            with harm.partition(bed, victims(bed, who), ways=ways):
                time.sleep(3)
                bed.expect_progress(f"while a {who}'s traffic {ways} is lost")
            bed.expect_all_up()


@scenario
def broken_links(bed: Bed):
    """Both ends still reach etcd, so neither looks dead to it."""
    bed.start_with_traffic()
    for ways in ("both", "out"):
        placement = bed.expect_soon("a job has links between slices", bed.multi_slice_placements)[0]
        with harm.partition(bed, placement[0][:1], slices.next_replicas(placement)[:1], ways):
            time.sleep(3)
            bed.expect_progress(f"while a link between two slices is cut, {ways}")
    leader = bed.leader()
    with harm.partition(bed, [leader], [node for node in bed.nodes if node is not leader]):
        time.sleep(3)
        bed.expect_progress("while the leader reaches etcd and no node")


@scenario
def flapping_and_no_quorum(bed: Bed):
    bed.start_with_traffic()
    for who in ("worker", "leader"):
        with harm.flapping(bed, victims(bed, who)):
            time.sleep(9)
        bed.expect_progress(f"after the {who} flapped")
    for fault in (harm.kill, harm.pause):
        with fault(bed, bed.rng.sample(bed.members, 2)):
            time.sleep(6)
        bed.expect_progress("once etcd has a quorum again")
        bed.expect_members_caught_up()


@scenario
def nodes_return_with_empty_and_old_disks(bed: Bed):
    bed.start_with_traffic()
    for who in ("worker", "leader"):
        with harm.empty_disk(bed, *moments.before_commit(bed, lambda w=who: victims(bed, w))):
            pass
        expect_repair(bed)
        with harm.old_disk(bed, *victims(bed, who)):
            bed.expect_progress("after the snapshot")
        expect_repair(bed)


@scenario
def members_return_with_empty_and_old_disks(bed: Bed):
    """Last, it and a lagging member are a majority that never saw the latest commits."""
    bed.start_with_traffic()
    forgetful, lagging, knowing = bed.members
    with harm.old_disk(bed, forgetful):
        bed.expect_progress("after the snapshot")
    bed.expect_members_caught_up()
    with harm.empty_disk(bed, forgetful):
        pass
    bed.expect_members_caught_up()
    bed.expect_progress("with the member back")
    time.sleep(3)  # It has caught up as a learner. Let it be promoted.
    with harm.pause(bed, [lagging]):
        bed.expect_progress("on two members")
        harm.freeze([knowing])
        with harm.empty_disk(bed, forgetful):
            lagging.kill()
            lagging.start()
    with harm.pause(bed, [knowing]):
        time.sleep(12)
    bed.expect_progress("once the member that knows is back")
    bed.expect_members_caught_up()


@scenario
def member_loses_its_disk_as_another_restarts(bed: Bed):
    """Only one disk is lost, so etcd must come back."""
    bed.start_with_traffic()
    for restarting, unlucky in (bed.members[:2], bed.members[1:]):
        with harm.kill(bed, [restarting]):
            logged = restarting.log.stat().st_size + 100
        # Its first words are what it has decided to do.
        wait_for(lambda r=restarting, n=logged: r.log.stat().st_size > n, 5, every=0.005)
        time.sleep(0.3)
        with harm.empty_disk(bed, unlucky):
            pass
        bed.expect_progress("with one disk lost")
        bed.expect_members_caught_up()
        time.sleep(3)


@scenario
def late_clean_up(bed: Bed):
    """A deposed leader's commands to delete come after an identical job stored the same hashes."""
    bed.start_with_traffic()
    spec = replace(SPECS[2], rows=2000, epochs=3)
    job = trained(bed, spec, "twin/0", "--keep-epochs")
    for serial in (1, 2):
        leader = bed.leader()
        bed.network.cut([leader], [node for node in bed.nodes if node is not leader])
        bed.client_of(leader).delete(job)
        time.sleep(0.5)
        with harm.pause(bed, [leader]):
            job = trained(bed, spec, f"twin/{serial}", "--keep-epochs")
            bed.network.heal()
        bed.expect_all_up()
        time.sleep(3)
    # And with no fault at all: a delete, and at once the same job again.
    for serial in (3, 4):
        bed.client.delete(job)
        job = trained(bed, spec, f"twin/{serial}", "--keep-epochs")


def _block_digest(bed: Bed, job: Job, epoch: int, index: int) -> str:
    page = bed.expect_soon("it is in etcd", lambda: bed.job_state(job.number, f"blocks/{epoch}/0"))
    return page[index]["object"]["digest"]


@scenario
def flipped_bits(bed: Bed):
    bed.start_with_traffic()
    job = trained(bed, replace(SPECS[2], seed=7, epochs=3), "flipped/0")
    digests = [_block_digest(bed, job, 3, index) for index in range(8)]
    for digest in digests:
        harm.flip_bit(bed, *bed.rng.choice(bed.copies_of(digest)))

    def some_are_mended():
        bed.expect("a damaged copy fails no query", bed.client.ask("predict", job, 4)["answer"])
        bed.expect("a damaged copy fails no export", bed.client.export(job)["answer"])
        return any(len({node for node, _ in bed.copies_of(each)}) >= 2 for each in digests)

    bed.expect_soon("a damaged copy is repaired from the other", some_are_mended, every=1)
    for who in ("worker", "leader"):
        with harm.garbled_wire(bed, *victims(bed, who)):
            time.sleep(5)
        bed.expect_progress("after the noise")
    bed.expect("packets were altered", bed.network.garbled_packets())


@scenario
def full_disks_and_failed_fsyncs(bed: Bed):
    bed.start_with_traffic()
    for who in ("worker", "leader"):
        with harm.full_disk(bed, *victims(bed, who)):
            time.sleep(2)
            bed.expect_progress(f"while a {who}'s disk is full")
        with harm.failing_fsync(bed, *victims(bed, who)) as tampering:
            bed.expect_soon("an fsync fails", tampering.calls)
            bed.expect_progress(f"while a {who}'s fsyncs fail")
        bed.expect_all_up()
    with harm.full_disk(bed, bed.members[0]):
        time.sleep(2)
        bed.expect_progress("while a member's disk is full")


@scenario
def hung_disk(bed: Bed):
    """The node still answers, so only its work shows that something is wrong."""
    bed.start_with_traffic()
    for who in ("worker", "leader"):
        (victim,) = victims(bed, who)
        bed.note("hung disk", [victim])
        tampering = victim.tamper_with_fsync("delay_enter=600s")
        bed.expect_soon("an fsync hangs", tampering.calls)
        trained(bed, SPECS[1], f"despite/{who}")
        tampering.end()
        bed.expect_all_up()


@scenario
def both_copies_lost(bed: Bed):
    bed.start_with_traffic()
    job = trained(bed, replace(SPECS[2], seed=8, epochs=4), "finished/0")
    digest = _block_digest(bed, job, 4, 3)
    harm.lose_every_copy(bed, [digest])

    def rebuilt():
        # The checker sees to it that these are errors or right, and that the counter stays.
        bed.client.status(job)
        return bed.client.ask("predict", job, 2)["answer"] and len(bed.copies_of(digest)) >= 2

    bed.expect_soon("a finished job's block is rebuilt to the same hash", rebuilt, every=0.2)

    job = _frozen_in_training(bed, replace(SPECS[0], seed=9, epochs=30), "running/0")
    harm.lose_every_copy(bed, [_block_digest(bed, job, job.epoch, 5)])
    bed.expect_soon("the job goes on", lambda: bed.client.status(job) and job.state == "done", 0.3)


@scenario
def results_stay_away(bed: Bed):
    """What can be computed again is not waited for, though the node that has it may yet return."""
    bed.start_with_traffic()
    for seed, kind in ((10, "blocks/{}/0"), (11, "normalizers/{}")):
        job = _frozen_in_training(bed, replace(SPECS[2], seed=seed, epochs=15), f"away/{seed}")
        digest = bed.job_state(job.number, kind.format(job.epoch))[-1]["object"]["digest"]
        away, _ = bed.copies_of(digest)[0]
        harm.lose_every_copy(bed, [digest], but_on=away)
        expect_done(bed, job, f"without {away}")
        away.start()
        expect_repair(bed)


@scenario
def three_copies(bed: Bed):
    """With `--replicas 3` the checker demands three machines, and any two disks may go at once."""
    bed.start()
    job = _frozen_in_training(bed, replace(SPECS[0], epochs=30), "three/0", "--replicas", 3)
    copies = bed.copies_of(bed.job_state(job.number, "data")["example_blocks"][0]["digest"])
    first, second, *_ = dict.fromkeys(node for node, _ in copies)
    with harm.empty_disk(bed, first), harm.empty_disk(bed, second):
        harm.thaw(bed.nodes)
        bed.expect_progress("with two disks gone")
    bed.expect_soon("the job ends", lambda: bed.client.status(job) and job.state == "done", 0.3)


@scenario
def lost_beyond_rebuilding(bed: Bed):
    bed.start_with_traffic()
    job = _frozen_in_training(bed, replace(SPECS[0], rows=11_000, epochs=30), "doomed/0")
    lost = bed.job_state(job.number, "data")["example_blocks"][7]["digest"]
    block = _block_digest(bed, job, job.epoch, 0)
    harm.lose_every_copy(bed, [lost, block], doomed_job=job.number)
    bed.expect_soon("the job fails", lambda: bed.client.status(job) and job.state == "failed", 0.3)
    error = bed.client.status(job)["answer"]["error"]
    names = (lost[:8], block[:8], "example block 7", "class block 0")
    bed.expect(f"it names what is gone: {error}", any(name in str(error) for name in names))
    bed.expect("a query is an error", bed.client.ask("predict", job, 0)["exit"] == 1)
    bed.expect_progress("by the other jobs")
    bed.client.delete(job)


def _frozen_in_training(bed: Bed, spec, key: str, *options) -> Job:
    job = bed.traffic.submit(spec, key, *options)
    bed.expect_soon("it trains", lambda: bed.job_state(job.number, "epochs/2"), every=0.005)
    harm.freeze(bed.nodes)
    time.sleep(0.5)  # For a commit that was on its way.
    job.epoch = bed.job_state(job.number, "progress")["committed_epoch"]
    assert job.epoch < spec.epochs, "the fault came too late"
    return job


scenario(sharing.owners_and_revocation)
scenario(serving.served_model_is_replaced)
scenario(recovery.etcd_is_restored_from_a_snapshot)
scenario(recovery.etcd_loses_every_disk)
