"""Scenarios for promise 5, and for the nodes' budgets of memory and disk."""

import json
import subprocess
import threading
import time
from dataclasses import replace

from .. import inject, triggers
from ..clients import Job
from ..cluster import MIB, Cluster
from ..datasets import Spec
from ..disks import stored_bytes
from ..hosts import run
from ..record import spawn
from .common import expect_done, submit_and_freeze, victims

# Its data (39 MB) does not fit in what a node has to spare. The default recipe's weights are small.
SPEC = Spec(rows=150_000, features=20_000, classes=384, epochs=3, nnz=40)
# Its data and its stored weights are each larger than a node's whole memory.
LARGE = Spec(300_000, features=40_000, classes=3200, epochs=3, block_width=32, nnz=40, exact=1)
# The same holds for this one, whose weights are sparse, until its last epoch prunes them.
LARGE_AND_SPARSE = Spec(290_000, features=8000, classes=60_000, epochs=3, block_width=32, nnz=40)
MARGIN = 0.02
BYTES_PER_NONZERO = 6  # In the memory of a slice's replica.


def _least(fits) -> int:
    """Returns the least budget for which `fits` is true, to within a page."""
    low, high = MIB, 600 * MIB
    while high - low > 4096:
        middle = (low + high) // 2
        low, high = (low, middle) if fits(middle) else (middle, high)
    return high


def _upload_bytes(cluster: Cluster, spec: Spec) -> int:
    """Measures what `submit` sends, which `plan` must be told. Leaves the cluster empty again."""
    cluster.start(memory_bytes=128 * MIB, link_rate="2Gbit")
    job = cluster.traffic.submit(spec, "probe/0")
    cluster.expect_fresh_view()
    pieces = cluster.job_state(job.number, "submission")["source"]["Uploaded"]
    cluster.client.delete(job)
    cluster.expect_no_leaked_copies(".")
    return sum(upload["bytes"] for _, upload in pieces)


def _least_budgets(cluster: Cluster, spec: Spec) -> tuple[int, int]:
    """Returns the least memory and disk for each node that `rotamax plan` accepts."""
    data = cluster.datasets.data(spec) / "train"
    shape = json.loads(run(cluster.binary, "train", data, "--epochs", 1, "--no-save", "--json"))
    job = [f"--{key}={shape[key]}" for key in ("rows", "features", "classes")]
    job += [f"--nnz={spec.nnz}", f"--nodes={len(cluster.nodes)}", *map(str, spec.options())]
    job += [f"--upload={_upload_bytes(cluster, spec)}"]

    def fits(memory: int, disk: int) -> bool:
        command = [cluster.binary, "plan", *job, f"--memory={memory}", f"--disk={disk}"]
        return subprocess.run(command, capture_output=True).returncode == 0

    memory = _least(lambda memory: fits(memory, 600 * MIB))
    return memory, _least(lambda disk: fits(int(memory * (1 + MARGIN)), disk))


def _watch_disks(cluster: Cluster, disk_bytes: int):
    """Measures the disks from now on. Returns a function that stops that and checks the peak."""
    peaks, over = [0], threading.Event()

    def measure():
        while not over.wait(0.02):
            peaks.append(max(stored_bytes(cluster.objects(node)) for node in cluster.nodes))

    def judge():
        over.set()
        most = max(peaks)
        cluster.expect(
            f"no disk held over {disk_bytes} bytes; the most was {most}", most <= disk_bytes
        )

    spawn(measure)
    return judge


def _expect_larger_than_a_node(cluster: Cluster, job: Job, memory_bytes: int, epoch: int = 0):
    cluster.expect_fresh_view()
    data_bytes = cluster.job_state(job.number, "data")["shape"]["nonzeros"] * BYTES_PER_NONZERO
    pages = f"/jobs/{job.number}/blocks/{epoch or job.spec.epochs}/"
    blocks = [it for key, page in cluster.history.state().items() if pages in key for it in page]
    weight_bytes = sum(block["object"]["bytes"] for block in blocks)
    cluster.expect(
        f"data of {data_bytes} bytes and weights of {weight_bytes} each exceed {memory_bytes}",
        min(data_bytes, weight_bytes) > memory_bytes,
    )


def faults_in_a_job_larger_than_a_node(cluster: Cluster):
    """A replica loses power in the middle of an epoch, and later the leader is killed in one."""
    cluster.start(memory_bytes=64 * MIB, link_rate="2Gbit")
    job = cluster.traffic.submit(LARGE, "large/0")
    for fault, who in ((inject.power_loss, "worker"), (inject.kill, "leader")):
        with fault(cluster, triggers.mid_lap(cluster, lambda who=who: victims(cluster, who))):
            cluster.expect_fresh_view()
            following = cluster.job_state(job.number, "progress")["committed_epoch"] + 1
            that = f"epoch {following} is committed without the {who}"
            cluster.expect_soon(
                that, lambda e=following: cluster.job_state(job.number, f"epochs/{e}")
            )
            cluster.client.ask("predict", job, 4)
        cluster.expect_all_up()
    expect_done(cluster, job, "though no node could hold it")
    _expect_larger_than_a_node(cluster, job, 64 * MIB)


def faults_in_sparse_weights_larger_than_a_node(cluster: Cluster):
    """The leader is killed as the weights grow largest, and then a replica loses power."""
    cluster.start(memory_bytes=64 * MIB, link_rate="1Gbit")
    job = cluster.traffic.submit(LARGE_AND_SPARSE, "sparse/0", "--keep-epochs")
    assert cluster.expect("it is accepted", job)
    cluster.expect_soon("epoch 1 is committed", lambda: cluster.job_state(job.number, "epochs/1"))
    with inject.kill(cluster, triggers.mid_lap(cluster, lambda: victims(cluster, "leader"))):
        pass
    cluster.expect_soon("epoch 2 is committed", lambda: cluster.job_state(job.number, "epochs/2"))
    time.sleep(0.3)
    with inject.power_loss(cluster, victims(cluster, "worker")):
        pass
    expect_done(cluster, job, "though no node could hold it")
    _expect_larger_than_a_node(cluster, job, 64 * MIB, epoch=2)
    cluster.expect("its largest weights answer", cluster.client.ask("predict", job, 4, 2)["answer"])


def just_over_and_just_under(cluster: Cluster):
    _just_over_and_just_under(cluster, SPEC)


def just_over_and_just_under_when_exact(cluster: Cluster):
    _just_over_and_just_under(cluster, LARGE)


def _just_over_and_just_under(cluster: Cluster, spec: Spec):
    """Submits one job with budgets 2% under and 2% over the least that `rotamax plan` accepts."""
    least = _least_budgets(cluster, spec)
    memory, disk = (int(budget * (1 + MARGIN)) for budget in least)
    short_memory, short_disk = (int(budget * (1 - MARGIN)) for budget in least)
    for lacking, budgets in (("memory", (short_memory, 600 * MIB)), ("disk", (memory, short_disk))):
        cluster.start(*budgets, link_rate="1Gbit")
        call = cluster.client.submit(spec, f"over/{lacking}", too_large=True)
        refused = call["exit"] == 3 and lacking in call["error"] and "would fit" in call["error"]
        cluster.expect(f"with 2% too little {lacking} it is refused: {call['error']}", refused)

    cluster.start(memory, disk, link_rate="1Gbit")
    expect_disks_kept_their_budget = _watch_disks(cluster, disk)
    job = cluster.traffic.submit(spec, "under/0")
    assert cluster.expect(f"with {memory} bytes of memory and {disk} of disk it is accepted", job)

    def done():
        cluster.client.status(job)
        if job.epoch:
            cluster.client.ask("evaluate", job, 4)
        return job.state == "done"

    cluster.expect_soon("it finishes", done, every=0.3)
    if spec is LARGE:
        _expect_larger_than_a_node(cluster, job, memory)
    cluster.expect("it can be exported", cluster.client.export(job)["answer"])
    cluster.client.delete(job)
    cluster.expect_soon(
        "a deleted job's copies are collected",
        lambda: not any(".saved" in n for w in cluster.watchers.values() for n in w.copies()),
    )
    expect_disks_kept_their_budget()


def faults_on_tight_disks(cluster: Cluster):
    """The leftovers of a fault, and a rebuild, must fit on the least disk that `plan` accepts."""
    memory, disk = (int(budget * (1 + MARGIN)) for budget in _least_budgets(cluster, LARGE))
    cluster.start(memory, disk, link_rate="300Mbit")
    expect_disks_kept_their_budget = _watch_disks(cluster, disk)
    for serial, kind in enumerate(("submission", "data", "laps", "epochs")):
        who = cluster.rng.choice(["worker", "leader"])
        frozen, accepted = submit_and_freeze(cluster, kind, who, LARGE, f"tight-{serial}/0")
        with inject.kill(cluster, frozen):
            time.sleep(5)
        expect_done(cluster, job := accepted(), f"though a {who} was killed at its {kind}")
        if kind != "epochs":
            cluster.client.delete(job)
            cluster.expect_no_leaked_copies(".")
    lost = cluster.job_state(job.number, f"blocks/{LARGE.epochs}/0")[2]["object"]["digest"]
    inject.lose_every_copy(cluster, [lost])
    cluster.expect_soon("a lost block is rebuilt", lambda: len(cluster.copies_of(lost)) >= 2)
    expect_disks_kept_their_budget()


def memory_under_churn(cluster: Cluster):
    """Slices fill the nodes' memory, while ingest, queries, exports and repair also go on."""
    cluster.start(memory_bytes=96 * MIB, link_rate="2Gbit")
    big = Spec(250_000, 20_000, classes=1000, epochs=2, block_width=32, nnz=40, exact=1)
    others = [Spec(100_000, 10_000, 500, 3, 1, 16, 40), Spec(20_000, 5000, 300, 4, 2, 8, 20)]
    others += [replace(big, exact=0, part_rows=5000)]
    cluster.traffic.start([big, *others], users=3, observers=[cluster.client] * 4)
    # The nodes are paused and not killed, because a restart would give them a fresh heap.
    for victim in (cluster.worker, cluster.leader, cluster.worker):
        cluster.expect_progress("with the nodes full")
        with inject.pause(cluster, [victim()]):
            time.sleep(4)
            cluster.expect_progress("with one node fewer")
        time.sleep(10)
