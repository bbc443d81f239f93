"""Open bugs in which the leader turns a job away, or lets it wait, although it could run."""

import math
import os
import random
import shutil
import tempfile
from pathlib import Path

from . import known_issue, symptom
from .clusters import MIB, PATIENT, REFUSED, describe, eventually, synth

# A job that nothing holds up has got going long before this.
WAIT_SECONDS = 20


def has_trained(job: dict) -> bool:
    return job["committed_epoch"] > 0


def follower_of(cluster) -> str:
    leader = cluster.ask("cluster", "status")["leader"]
    return next(node for node in cluster.nodes if node != leader)


@known_issue("absent-node-refuses-job-that-fits")
def test_absent_node_refuses_job_that_fits(local_cluster, rows):
    cluster = local_cluster()
    cluster.kill(follower_of(cluster))

    def is_noticed():
        return any(node["state"] != "up" for node in cluster.ask("cluster", "status")["nodes"])

    eventually("the node is seen to be down", is_noticed)
    outcome = cluster.attempt("submit", rows, "--shared", limit_seconds=120)
    symptom(outcome.status == REFUSED, f"one node is away for a moment, and: {outcome.error}")


@known_issue("high-priority-waits-for-the-large-node")
def test_high_priority_waits_for_the_large_node(local_cluster):
    # Slow links make the job of low priority last, with few epochs and little work.
    options = [*PATIENT, "--link-rate", "50Mbit", "--set", "node-0:memory=1GiB"]
    cluster = local_cluster(nodes=3, memory="96MiB", options=options)
    wide = synth("wide", rows=20_000, features=600_000, classes=20)
    first = cluster.run("submit", wide, "--shared", "--epochs", 1, "--wait")["job"]
    small = synth("small", rows=20_000, features=2000, classes=500)
    low = cluster.run("submit", small, "--shared", "--exact", "--epochs", 500, "--priority", "low")
    low = cluster.follow(low["job"], until=has_trained)
    assert any("node-0" in it["replicas"] for it in low["slices"]), low["slices"]

    high = cluster.begin_job("--data-of", first, "--epochs", 1, "--priority", "high")
    high = cluster.follow(high, until=lambda job: job["slices"], seconds=WAIT_SECONDS)
    assert cluster.job(low["job"])["state"] == "training"
    symptom(high["state"] == "queued", f"a job of low priority trains, and {describe(high)}")


@known_issue("queued-jobs-wait-for-each-other")
def test_queued_jobs_wait_for_each_other(local_cluster):
    # Two copies of 16 MiB, with the data, are one unit. A job keeps one unit, and needs another
    # while it runs. The third job is half as large. So on 3.75 units the first job runs, and the
    # others wait. Then 2.25 units are left. Slow links make the first job last.
    data = synth("data", rows=2000, features=30_000, classes=1000)
    disks = ["--disk", "26.5MiB", "--set", "node-3:disk=54MiB"]
    cluster = local_cluster(4, "256MiB", [*PATIENT, *disks, "--link-rate", "20Mbit"])
    submit = ["submit", data, "--shared", "--exact", "--block-width", 4]
    running = cluster.run(*submit, "--max-model-size", "16MiB", "--epochs", 60)["job"]
    cluster.follow(running, until=lambda job: job["state"] == "training")
    queued = [
        cluster.run(*submit, "--max-model-size", size, "--epochs", 1)["job"]
        for size in ("16MiB", "8MiB")
    ]
    for job in queued:
        assert cluster.follow(job, until=lambda job: job["state"] != "loading")["state"] == "queued"

    cluster.kill("node-3")
    eventually(
        "it is forgotten", lambda: cluster.attempt("cluster", "forget", "node-3").status == 0
    )
    cluster.run("delete", running)
    cluster.follow(queued[0], until=lambda job: job["state"] != "queued", seconds=WAIT_SECONDS)
    jobs = [cluster.job(job) for job in queued]
    symptom(
        all("other jobs to finish" in (job["waiting_for"] or "") for job in jobs),
        f"nothing runs, and {' and '.join(map(describe, jobs))}",
    )


@known_issue("jobs-wait-for-disks-that-are-empty-again")
def test_jobs_wait_for_disks_that_are_empty_again(local_cluster, rows):
    cluster = local_cluster(nodes=3, options=["--disk", "16MiB", "--link-rate", "50Mbit"])
    follower = follower_of(cluster)
    first = cluster.run("submit", rows, "--replicas", 3, "--epochs", 500)["job"]
    cluster.kill(follower)
    cluster.follow(first, until=lambda job: "machines" in (job["waiting_for"] or ""))

    # Random digits do not shrink on their way, so 20 MB of them fill the two disks that are left.
    Path("large").mkdir()
    for part in range(200):
        Path(f"large/{part}.svm").write_text(f"1 1:1 # {os.urandom(100_000).hex()}\n")

    def has_caused_a_shortage():
        assert cluster.attempt("submit", "large").status != 0
        return "pre-empts the other jobs" in cluster.logs()

    eventually("an upload fills the disks for long enough", has_caused_a_shortage)

    def stored_bytes():
        return sum(node["stored_bytes"] or 0 for node in cluster.ask("cluster", "status")["nodes"])

    eventually("the upload is removed", lambda: stored_bytes() < 8 * MIB)

    def waits_for_disk(job):
        return "goes first" in (job["waiting_for"] or "")

    # The leader holds jobs back only when it next reviews them, so a very short job may slip by.
    for _ in range(5):
        job = cluster.begin_job(rows, "--shared", "--epochs", 200)
        job = cluster.follow(job, until=waits_for_disk)
        if waits_for_disk(job):
            job = cluster.follow(job["job"], until=lambda it: not waits_for_disk(it), seconds=10)
        symptom(waits_for_disk(job), f"the disks are nearly empty, but {describe(job)}")
        cluster.run("delete", job["job"])


@known_issue("rereading-files-waits-for-own-slices")
def test_rereading_files_waits_for_own_slices(local_cluster):
    chance = random.Random(1)
    words = [f"w{number:04}" for number in range(5000)]
    with open("texts.csv", "w") as file:
        print("label,text", file=file)
        for row in range(60_000):
            text = " ".join(chance.choices(words, k=1_200_000 if row == 25 else 40))
            print(row % 4000, text, sep=",", file=file)
    options = ["--shared", "--ngrams", 1, "--exact", "--replicas-per-slice", 1, "--epochs", 30]
    # The nodes get little more than the least memory with which the long text can be read.
    too_little, enough = 64 * MIB, 576 * MIB
    cluster = local_cluster(nodes=3, options=PATIENT)
    while enough - too_little > 8 * MIB:
        memory = (too_little + enough) // 2
        cluster.restart("--memory", memory)
        outcome = cluster.attempt("submit", "texts.csv", *options, "--name", "trial")
        too_little, enough = (too_little, memory) if outcome.status == 0 else (memory, enough)
        cluster.attempt("delete", "trial")
    assert enough > 80 * MIB, "the text is too short to need a large node"
    cluster.restart("--memory", enough + 4 * MIB)
    leader = cluster.ask("cluster", "status")["leader"]
    others = [node for node in cluster.nodes if node != leader]

    def is_lost(job):
        return "example blocks" in (job["waiting_for"] or "")

    def has_gone_on(job):
        holders = {node for it in job["slices"] for node in it["replicas"]}
        return others[0] not in holders and job["laps_in_flight"] > 0 and not job["waiting_for"]

    # Chance decides where copies and slices go, so it may take a few jobs to lose a block.
    losses = 0
    for _ in range(30):
        job = cluster.run("submit", "texts.csv", *options)["job"]
        cluster.follow(job, until=lambda job: job["laps_done"] > 0)
        cluster.kill(others[0])
        cluster.follow(job, until=has_gone_on)
        cluster.kill(others[1])
        before = cluster.follow(job, until=is_lost, seconds=3)
        if is_lost(before) and any(leader in it["replicas"] for it in before["slices"]):
            for node in others:
                shutil.rmtree(cluster.disk(node))
            cluster.up(*(f"--set={node}:memory=56MiB" for node in others))
            after = cluster.follow(job, until=lambda job: not is_lost(job), seconds=40)
            symptom(is_lost(after), f"all nodes are up, but {describe(after)}")
            if (losses := losses + 1) == 3:
                return
            cluster.kill(*others)
        cluster.up(*(f"--set={node}:memory=" for node in others))
        cluster.run("delete", job)
    assert losses, "no example block was lost"


@known_issue("many-shared-files-never-finish-ingest")
def test_many_shared_files_never_finish_ingest(local_cluster):
    cluster = local_cluster(memory="1GiB", options=PATIENT)
    processes = [Path(f"/proc/{cluster.pid(node)}/stat") for node in cluster.nodes]

    def ticks() -> int:
        """The processor time that the nodes have used, which a busy machine hardly changes."""
        return sum(int(path.read_text().rsplit(")")[-1].split()[11]) for path in processes)

    def ticks_for_a_file(count: int, limit=math.inf) -> float:
        folder = Path(tempfile.mkdtemp(dir="."))
        for number in range(count):
            (folder / f"{number}.svm").write_text(f"{number % 10} {number % 10 + 1}:1\n")
        start = ticks()
        job = cluster.begin_job(folder, "--shared", "--epochs", 1)
        job = cluster.follow(job, until=lambda _: ticks() - start > limit * count)
        assert job["state"] != "failed", describe(job)
        return (ticks() - start) / count

    few = min(ticks_for_a_file(200) for _ in range(3))
    many = ticks_for_a_file(4000, limit=3 * few)
    symptom(many > 3 * few, "each of 4,000 files takes over three times as long as each of 200")
