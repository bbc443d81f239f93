"""The faults, which come in rounds. After each round the cluster must mend by itself.

The record gets a `round` for each, which lasts from its first fault until the cluster has mended.
"""

import os
import re
import shutil
import time
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

from .. import inject
from ..clients import Job
from ..cluster import Cluster
from ..hosts import Host
from ..record import spawn, wait_for
from ..scenarios.common import expect_repair, victims
from ..scenarios.drains import expect_drained, give_notice
from .load import ODD, SMALL

# The nodes' options in a profile with long outages, and how long such an outage lasts.
SOON_FORGOTTEN, _LONG_OUTAGE_SECONDS = ("--forget-after", "20s"), (28, 32)


@contextmanager
def recorded(cluster: Cluster, *faults: str):
    """Records the block as a round, and ends it by waiting for the cluster to mend."""
    start = time.time()
    try:
        yield
        expect_repair(cluster)
        cluster.expect_members_caught_up()
        # A member that has caught up may still be a learner, with no vote.
        time.sleep(3 * any("disk" in fault for fault in faults))
    finally:
        cluster.recorder.add("round", t=start, end=time.time(), faults=faults)


# Faults that strike one host. Each gives a context manager, so that several can overlap.

ON_ONE_HOST = {
    "kill": lambda cluster, host: inject.kill(cluster, [host]),
    "pause": lambda cluster, host: inject.pause(cluster, [host]),
    "power loss": lambda cluster, host: inject.power_loss(cluster, [host]),
    "cut off": lambda cluster, host: inject.partition(cluster, [host]),
    "one way": lambda cluster, host: inject.partition(
        cluster, [host], ways=cluster.rng.choice(["in", "out"])
    ),
    "empty disk": inject.empty_disk,
    "old disk": inject.old_disk,
}
# These destroy no copy, so any number of them may join another fault.
_PASSING = ["kill", "pause", "power loss", "cut off", "one way"]


def on_one_host(cluster: Cluster, fault: str, companions: int):
    """Injects the fault, and meanwhile some passing faults into other hosts."""
    rng = cluster.rng
    faults = [fault, *rng.choices(_PASSING, k=companions)]
    hosts = victims(cluster, rng.choice(["leader", "worker", "member"]))
    hosts += rng.sample(cluster.others(*hosts), companions)
    with recorded(cluster, *faults), ExitStack() as stack:
        for each, host in zip(faults, hosts, strict=True):
            stack.enter_context(ON_ONE_HOST[each](cluster, host))
            cluster.sleep(0, 1)
        cluster.sleep(1, 6)


# Faults that choose their own victims, and have a round to themselves.


def minority(cluster: Cluster):
    """The leader, another node and a member are on their own. The clients reach both sides."""
    side = [cluster.leader(), cluster.worker(), cluster.rng.choice(cluster.members)]
    with inject.partition(cluster, list(dict.fromkeys(side))):
        cluster.sleep(4, 9)


def leader_without_nodes(cluster: Cluster):
    leader = cluster.leader()
    with inject.partition(cluster, [leader], [it for it in cluster.nodes if it is not leader]):
        cluster.sleep(4, 9)


def deposed_leader(cluster: Cluster):
    """What the leader sends to etcd is held up, and arrives after another has been elected."""
    leader = cluster.leader()
    cluster.network.cut([leader], cluster.members)
    time.sleep(1)
    with inject.pause(cluster, [leader]):
        _expect_another_leader(cluster, leader)
        cluster.network.heal()


def _expect_another_leader(cluster: Cluster, leader: Host) -> None:
    cluster.expect_soon(
        "another node leads", lambda: cluster.history.leader() not in (None, leader.name)
    )


def blackout(cluster: Cluster):
    with inject.power_loss(cluster, cluster.hosts):
        cluster.sleep(0, 1)


def restart_in_any_order(cluster: Cluster):
    with inject.kill(cluster, cluster.hosts):
        _start_in_any_order(cluster, cluster.hosts)


def _start_in_any_order(cluster: Cluster, hosts: list[Host]):
    for host in cluster.rng.sample(hosts, len(hosts)):
        cluster.sleep(0, 0.5)
        host.start()


def restless_leaders(cluster: Cluster) -> None:
    """Three leaders in a row are killed, each just after it has adopted the last one's work."""
    for _ in range(3):
        with inject.kill(cluster, [leader := cluster.leader()]):
            _expect_another_leader(cluster, leader)
        cluster.sleep(0.1, 1.5)


def broken_links_between_workers(cluster: Cluster) -> None:
    """One node cannot hand class blocks to some others, although the leader hears them all."""
    worker, leader = cluster.worker(), cluster.leader()
    others = [node for node in cluster.nodes if node not in (worker, leader)]
    ways = cluster.rng.choice(["in", "out", "both"])
    with inject.partition(cluster, [worker], cluster.rng.sample(others, 2), ways):
        cluster.sleep(4, 9)


def scoring_is_interrupted(cluster: Cluster) -> None:
    """Every user starts a scoring job, and a node fails as soon as the first has a file."""
    job, _ = _target(cluster, epochs=3, committed=3)
    folders = {user: cluster.traffic.new_folder("answers") for user in cluster.traffic.users}
    calls = [spawn(user.score_on_nodes, "predict", job, out) for user, out in folders.items()]
    (host,) = victims(cluster, cluster.rng.choice(["leader", "worker"]))
    cluster.expect_soon(
        "answers are written",
        lambda: any(out.exists() and os.listdir(out) for out in folders.values()),
        every=0.002,
    )
    with ON_ONE_HOST[cluster.rng.choice(_PASSING)](cluster, host):
        cluster.sleep(1, 6)
    for call in calls:
        call.join()


def archive_is_away(cluster: Cluster) -> None:
    with cluster.traffic.archive.away():
        cluster.note("archive away")
        cluster.sleep(4, 9)


def archive_flaps(cluster: Cluster) -> None:
    """The archive is away many times and briefly, so that it goes while models are written."""
    cluster.note("archive flaps")
    for _ in range(60):
        with cluster.traffic.archive.away():
            cluster.sleep(0.05, 0.4)
        cluster.sleep(0.01, 0.2)


def archive_loses_a_model(cluster: Cluster) -> None:
    """The nodes still have the model, and must write it again before they let their copies go."""
    load = cluster.traffic
    job, _ = _target(cluster, epochs=3, committed=3)
    load.keep(load.users[0], job)
    view = cluster.client.wait(job)["answer"]
    if view and not view["only_in_archive"]:
        cluster.note("archived model removed")
        shutil.rmtree(view["archive_address"])
    load.keep(load.users[0], job, "--undo")


# Machines that are taken back with notice, and replaced by empty ones.


def _some_nodes(cluster: Cluster) -> list[Host]:
    """Leaves at least three, which a job with `--replicas 3` needs."""
    return cluster.rng.sample(cluster.nodes, cluster.rng.randint(1, len(cluster.nodes) - 3))


def _replace_drained(cluster: Cluster, nodes: list[Host]) -> None:
    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(inject.empty_disk(cluster, node, was_drained=True))
        cluster.sleep(0, 4)


def reclaimed(cluster: Cluster) -> None:
    give_notice(cluster, going := _some_nodes(cluster))
    expect_drained(cluster, going)
    _replace_drained(cluster, going)


def drained_as_the_leader_fails(cluster: Cluster) -> None:
    leader, calls = cluster.leader(), []
    going = cluster.rng.sample([node for node in cluster.nodes if node is not leader], 2)
    cluster.note("drain", going)
    drain = spawn(lambda: calls.append(cluster.client.attempt("cluster drain", *going)))
    cluster.sleep(0.05, 0.5)
    with inject.kill(cluster, [leader]):
        cluster.sleep(0, 2)
    drain.join()
    assert calls[0]["exit"] == 0, f"the drain failed: {calls[0]['error']}"
    _replace_drained(cluster, going)


def reclaimed_as_another_fails(cluster: Cluster) -> None:
    """The node that fails may be one that the copies are being handed to."""
    leader = cluster.leader()
    failing, *going = cluster.rng.sample([it for it in cluster.nodes if it is not leader], 3)
    give_notice(cluster, going)
    cluster.sleep(0, 0.3)
    with inject.kill(cluster, [failing]):
        expect_drained(cluster, going)
    _replace_drained(cluster, going)


def user_tries_to_drain(cluster: Cluster) -> None:
    user, node = cluster.rng.choice(cluster.traffic.users), cluster.rng.choice(cluster.nodes)
    call = user.probe("drain", "cluster drain", node)
    states = {each["state"] for each in cluster.client.cluster_status()["nodes"]}
    cluster.expect(f"only an admin may drain: {states}", call["exit"] != 0 and states == {"up"})


def drain_is_cut_short(cluster: Cluster) -> None:
    give_notice(cluster, going := victims(cluster, cluster.rng.choice(["leader", "worker"])))
    cluster.sleep(0, 0.6)
    with inject.empty_disk(cluster, going[0]):
        cluster.sleep(0, 4)


# Faults that are aimed at both copies of something that a `--shared` job has stored.


def _target(cluster: Cluster, epochs: int, committed: int) -> tuple[Job, Path]:
    accepted = []
    spawn(lambda: accepted.append(cluster.traffic.submit_target(replace(SMALL, epochs=epochs))))
    ((job, folder),) = cluster.expect_soon("the target is accepted", lambda: accepted)
    cluster.expect_soon(
        "the target trains", lambda: cluster.job_state(job.number, f"epochs/{committed}")
    )
    cluster.client.status(job)
    return job, folder


def _relabel(cluster: Cluster, folder: Path):
    """Gives every class another name, in the same order. So the example blocks do not change."""
    cluster.note("files changed")
    for path in folder.iterdir():
        rows = re.sub(
            r"^\d+", lambda label: str(int(label[0]) + 10**6), path.read_text(), flags=re.M
        )
        path.write_text(rows)


def _remove(cluster: Cluster, folder: Path):
    cluster.note("files removed")
    shutil.rmtree(folder)


def _example_block(cluster: Cluster, job: Job) -> str:
    return cluster.rng.choice(cluster.job_state(job.number, "data")["example_blocks"])["digest"]


def _class_block(cluster: Cluster, job: Job) -> str:
    page = cluster.job_state(job.number, f"blocks/{job.spec.last_epoch}/0")
    return cluster.rng.choice(page)["object"]["digest"]


def _holders(cluster: Cluster, digest: str) -> list[Host]:
    return list(dict.fromkeys(node for node, _ in cluster.copies_of(digest)))


def outage(cluster: Cluster, is_long=False, is_staggered=False, is_running=False, spoil=None):
    """The nodes that have one of a job's example blocks are down, but lose nothing.

    If it is staggered, everything else is restarted as they go. `spoil` changes the job's files,
    which it should no longer need.
    """
    job, folder = _target(cluster, epochs=150 if is_running else 3, committed=3)
    if spoil:
        spoil(cluster, folder)
    late = _holders(cluster, _example_block(cluster, job))
    with inject.kill(cluster, cluster.hosts if is_staggered else late):
        if is_staggered:
            _start_in_any_order(cluster, cluster.others(*late))
        cluster.sleep(*_LONG_OUTAGE_SECONDS if is_long else (3, 10))
    cluster.client.status(job)
    cluster.client.ask("predict", job, 1)


def short_outage_with_changed_files(cluster: Cluster):
    outage(cluster, is_running=True, spoil=_relabel)


def long_outage_with_changed_files(cluster: Cluster):
    outage(cluster, is_long=True, spoil=_relabel)


def long_outage_with_removed_files(cluster: Cluster):
    outage(cluster, is_long=True, spoil=_remove)


def staggered_start_with_changed_files(cluster: Cluster):
    outage(cluster, is_long=True, is_staggered=True, is_running=True, spoil=_relabel)


def staggered_start_with_removed_files(cluster: Cluster):
    outage(cluster, is_long=True, is_staggered=True, spoil=_remove)


def _expect_rebuilt(cluster: Cluster, digests: list[str]):
    inject.lose_every_copy(cluster, digests)
    cluster.expect_soon(
        "what was lost is made again, with the same hashes",
        lambda: all(len(_holders(cluster, digest)) >= 2 for digest in digests),
    )


def lost_weights(cluster: Cluster):
    job, _ = _target(cluster, epochs=3, committed=3)
    _expect_rebuilt(cluster, [_class_block(cluster, job)])


def lost_weights_and_data(cluster: Cluster):
    """The job's files are unchanged, so it can read them again."""
    job, _ = _target(cluster, epochs=3, committed=3)
    _expect_rebuilt(cluster, [_class_block(cluster, job), _example_block(cluster, job)])


def lost_weights_and_data_with_changed_files(cluster: Cluster):
    """The job may fail, but it may not give other answers."""
    job, folder = _target(cluster, epochs=3, committed=3)
    _relabel(cluster, folder)
    lost = [_class_block(cluster, job), _example_block(cluster, job)]
    inject.lose_every_copy(cluster, lost, doomed_job=job.number)
    cluster.expect_all_up()

    def is_decided():
        cluster.client.status(job)
        return job.state == "failed" or cluster.client.ask("predict", job, 1)["answer"]

    wait_for(is_decided, 30, every=0.5)
    cluster.client.ask("predict", job, 1)  # The first may have opened the model before the change.
    cluster.expect_soon("it can be deleted", lambda: cluster.client.delete(job)["exit"] == 0, 0.5)


def gathering_is_interrupted(cluster: Cluster) -> None:
    """A node fails as a finished model begins to move. The model still ends up on one pair."""
    job, _ = _target(cluster, epochs=3, committed=3)
    cluster.traffic.jobs.remove(job)  # A model that the observers are reading is not moved.
    page = cluster.job_state(job.number, f"blocks/{job.spec.last_epoch}/0")
    objects = [it["object"] for it in page] + cluster.job_state(job.number, "data")["catalogue"]

    def copysets() -> set[tuple[Host, ...]]:
        return {tuple(_holders(cluster, each["digest"])) for each in objects}

    def is_gathered() -> bool:
        return list(map(len, copysets())) == [2]

    moving = wait_for(lambda: [it for it in copysets() if len(it) > 2], 6, every=0.005)
    host = cluster.rng.choice(moving[0] if moving else cluster.nodes)
    with ON_ONE_HOST[cluster.rng.choice([*_PASSING, "empty disk"])](cluster, host):
        cluster.sleep(1, 5)
    cluster.expect_soon("the model is on one pair of nodes", is_gathered, every=0.3)
    cluster.traffic.jobs.append(job)


def lost_caches(cluster: Cluster) -> None:
    """Every archived model loses a class block. The users go on using those jobs, as before.

    A block is spared if it is also an upload or a warm start's parent, which may be irreplaceable.
    """

    def first_blocks() -> set[str]:
        pages = [
            cluster.job_state(job.number, f"blocks/{job.spec.last_epoch}/0")
            for job in cluster.traffic.jobs
            if (cluster.job_state(job.number, "progress") or {}).get("archive_address")
        ]
        return {page[0]["object"]["digest"] for page in pages if page}

    cluster.expect_soon("a model is archived", first_blocks)
    inject.freeze(cluster.nodes)
    cluster.expect_fresh_view()
    parents = [value for key, value in cluster.history.state().items() if key.endswith("/parent")]
    uploads = [path.name for it in cluster.nodes for path in cluster.objects(it).glob("*.upload-*")]
    spared = str(parents + uploads)
    inject.lose_every_copy(cluster, sorted(it for it in first_blocks() if it not in spared))
    cluster.sleep(4, 6)


# Jobs that may harm the records. That shows when a new leader has to read them.


def _submit_odd(cluster: Cluster, *args) -> dict:
    user = cluster.rng.choice(cluster.traffic.users)
    return user.probe("odd job", "submit", *args, "--name", ODD, "--wait")


def infinite_objective(cluster: Cluster):
    """The labels' weights are so small that the objective of the job's validation overflows."""
    rows = cluster.scratch / "faint.svm"
    rows.write_text("".join(f"{n % 2} {1 + n % 2}:1.{n}e-6 {4 + n % 5}:1e-6\n" for n in range(300)))
    parent = _submit_odd(cluster, rows)
    cluster.expect(f"its parent trains: {parent['error']}", parent["answer"])
    options = ["--epochs", 1, "-C", 1, "--label-weight=0=1e-305", "--label-weight=1=1e-305"]
    options += ["--warm-start", parent["answer"]["job"], "--validation", rows]
    _submit_odd(cluster, rows, *options)
    restart_in_any_order(cluster)


@contextmanager
def _disks_unwatched(cluster: Cluster):
    for watcher in cluster.watchers.values():
        watcher.look_away()
    try:
        yield
    finally:
        for watcher in cluster.watchers.values():
            watcher.scan()


def large_records(cluster: Cluster):
    """Small jobs with very many classes pile up. They save more copies than inotify can report."""
    with _disks_unwatched(cluster):
        _pile_up_jobs(cluster)
        restart_in_any_order(cluster)
        delete_odd_jobs(cluster)


def _pile_up_jobs(cluster: Cluster):
    """Trains jobs of 80,000 classes, until there are a dozen or one is refused."""
    rows = cluster.scratch / "many-classes.svm"
    rows.write_text(
        "".join(f"{n // 2} {n // 2 % 997}:1 {997 + n % 991}:1\n" for n in range(160_000))
    )
    for seed in range(12):
        call = _submit_odd(cluster, rows, "--seed", seed)
        is_refused = call["exit"] == 3 and seed > 0
        cluster.expect(f"it is done, or is refused: {call['error']}", call["answer"] or is_refused)
        if not call["answer"]:
            break


def delete_odd_jobs(cluster: Cluster):
    def none_is_left():
        listing = cluster.client.jobs()["answer"]
        odd = [view for view in listing["jobs"] if view["name"] == ODD] if listing else []
        for view in odd:
            cluster.client.attempt("delete", view["job"])
        return listing and not odd

    cluster.expect_soon("the odd jobs can be deleted", none_is_left, every=0.3)
