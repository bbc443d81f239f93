"""Promise 5, and the budgets."""

import json
import subprocess
import threading
import time
from dataclasses import replace

from . import harm, moments
from .bed import MIB, Bed
from .catalogue import Spec
from .clients import Job
from .disks import stored_bytes
from .hosts import run
from .record import spawn
from .steps import expect_done, struck, victims

# Its data (39 MB) does not fit in what a node has to spare. The default recipe's weights are small.
SPEC = Spec(rows=150_000, features=20_000, classes=384, epochs=3, nnz=40)
# Its data and its stored weights are each larger than a node's whole memory.
LARGE = Spec(300_000, features=40_000, classes=3200, epochs=3, block_width=32, nnz=40, exact=1)
MARGIN = 0.02
BYTES_PER_NONZERO = 6  # In the memory of a slice's replica.


def _least(fits) -> int:
    low, high = MIB, 600 * MIB
    while high - low > 4096:
        middle = (low + high) // 2
        low, high = (low, middle) if fits(middle) else (middle, high)
    return high


def _upload_bytes(bed: Bed, spec: Spec) -> int:
    """What `submit` sends, which `plan` must be told. Leaves the cluster empty again."""
    bed.start(memory_bytes=128 * MIB, link_rate="2Gbit")
    job = bed.traffic.submit(spec, "probe/0")
    bed.expect_fresh_view()
    pieces = bed.job_state(job.number, "submission")["source"]["Uploaded"]
    bed.client.delete(job)
    bed.expect_no_litter(".")
    return sum(upload["bytes"] for _, upload in pieces)


def _least_budgets(bed: Bed, spec: Spec) -> tuple[int, int]:
    data = bed.catalogue.data(spec) / "train"
    shape = json.loads(run(bed.binary, "train", data, "--epochs", 1, "--no-save", "--json"))
    job = [f"--{key}={shape[key]}" for key in ("rows", "features", "classes")]
    job += [f"--nnz={spec.nnz}", f"--nodes={len(bed.nodes)}", *map(str, spec.options())]
    job += [f"--upload={_upload_bytes(bed, spec)}"]

    def fits(memory: int, disk: int) -> bool:
        command = [bed.binary, "plan", *job, f"--memory={memory}", f"--disk={disk}"]
        return subprocess.run(command, capture_output=True).returncode == 0

    memory = _least(lambda memory: fits(memory, 600 * MIB))
    return memory, _least(lambda disk: fits(int(memory * (1 + MARGIN)), disk))


def _watch_disks(bed: Bed, disk_bytes: int):
    """Returns the function that ends the watch, and judges it."""
    peaks, over = [0], threading.Event()

    def measure():
        while not over.wait(0.02):
            peaks.append(max(stored_bytes(bed.objects(node)) for node in bed.nodes))

    def judge():
        over.set()
        most = max(peaks)
        bed.expect(f"no disk held over {disk_bytes} bytes; the most was {most}", most <= disk_bytes)

    spawn(measure)
    return judge


def _expect_larger_than_a_node(bed: Bed, job: Job, memory_bytes: int):
    bed.expect_fresh_view()
    data_bytes = bed.job_state(job.number, "data")["shape"]["nonzeros"] * BYTES_PER_NONZERO
    blocks = bed.job_state(job.number, f"blocks/{job.spec.epochs}/0")
    weight_bytes = sum(block["object"]["bytes"] for block in blocks)
    bed.expect(
        f"data of {data_bytes} bytes and weights of {weight_bytes} each exceed {memory_bytes}",
        min(data_bytes, weight_bytes) > memory_bytes,
    )


def faults_in_a_job_larger_than_a_node(bed: Bed):
    """A replica loses power in the middle of an epoch, and later the leader is killed in one."""
    bed.start(memory_bytes=64 * MIB, link_rate="2Gbit")
    job = bed.traffic.submit(LARGE, "large/0")
    for fault, who in ((harm.power_loss, "worker"), (harm.kill, "leader")):
        with fault(bed, moments.mid_lap(bed, lambda who=who: victims(bed, who))):
            bed.expect_fresh_view()
            following = bed.job_state(job.number, "progress")["committed_epoch"] + 1
            that = f"epoch {following} is committed without the {who}"
            bed.expect_soon(that, lambda e=following: bed.job_state(job.number, f"epochs/{e}"))
            bed.client.ask("predict", job, 4)
        bed.expect_all_up()
    expect_done(bed, job, "though no node could hold it")
    _expect_larger_than_a_node(bed, job, 64 * MIB)


def just_over_and_just_under(bed: Bed):
    _just_over_and_just_under(bed, SPEC)


def just_over_and_just_under_when_exact(bed: Bed):
    _just_over_and_just_under(bed, LARGE)


def _just_over_and_just_under(bed: Bed, spec: Spec):
    """One job, and budgets 2% either side of the least that `rotamax plan` accepts."""
    least = _least_budgets(bed, spec)
    memory, disk = (int(budget * (1 + MARGIN)) for budget in least)
    short_memory, short_disk = (int(budget * (1 - MARGIN)) for budget in least)
    for lacking, budgets in (("memory", (short_memory, 600 * MIB)), ("disk", (memory, short_disk))):
        bed.start(*budgets, link_rate="1Gbit")
        call = bed.client.submit(spec, f"over/{lacking}", too_large=True)
        refused = call["exit"] == 3 and lacking in call["error"] and "would fit" in call["error"]
        bed.expect(f"with 2% too little {lacking} it is refused: {call['error']}", refused)

    bed.start(memory, disk, link_rate="1Gbit")
    expect_disks_kept_their_budget = _watch_disks(bed, disk)
    job = bed.traffic.submit(spec, "under/0")
    assert bed.expect(f"with {memory} bytes of memory and {disk} of disk it is accepted", job)

    def done():
        bed.client.status(job)
        if job.epoch:
            bed.client.ask("evaluate", job, 4)
        return job.state == "done"

    bed.expect_soon("it finishes", done, every=0.3)
    if spec is LARGE:
        _expect_larger_than_a_node(bed, job, memory)
    bed.expect("it can be exported", bed.client.export(job)["answer"])
    bed.client.delete(job)
    bed.expect_soon(
        "a deleted job's copies are collected",
        lambda: not any(".saved" in n for w in bed.watchers.values() for n in w.copies()),
    )
    expect_disks_kept_their_budget()


def faults_on_tight_disks(bed: Bed):
    """What a fault leaves half done, and a rebuild, must fit in the least that `plan` accepts."""
    memory, disk = (int(budget * (1 + MARGIN)) for budget in _least_budgets(bed, LARGE))
    bed.start(memory, disk, link_rate="300Mbit")
    expect_disks_kept_their_budget = _watch_disks(bed, disk)
    for serial, kind in enumerate(("submission", "data", "laps", "epochs")):
        who = bed.rng.choice(["worker", "leader"])
        frozen, accepted = struck(bed, kind, who, LARGE, f"tight-{serial}/0")
        with harm.kill(bed, frozen):
            time.sleep(5)
        expect_done(bed, job := accepted(), f"though a {who} was killed at its {kind}")
        if kind != "epochs":
            bed.client.delete(job)
            bed.expect_no_litter(".")
    lost = bed.job_state(job.number, f"blocks/{LARGE.epochs}/0")[2]["object"]["digest"]
    harm.lose_every_copy(bed, [lost])
    bed.expect_soon("a lost block is rebuilt", lambda: len(bed.copies_of(lost)) >= 2)
    expect_disks_kept_their_budget()


def memory_under_churn(bed: Bed):
    """Slices that fill the nodes, with ingest, queries, exports and repair on top."""
    bed.start(memory_bytes=96 * MIB, link_rate="2Gbit")
    big = Spec(250_000, 20_000, classes=1000, epochs=2, block_width=32, nnz=40, exact=1)
    others = [Spec(100_000, 10_000, 500, 3, 1, 16, 40), Spec(20_000, 5000, 300, 4, 2, 8, 20)]
    others += [replace(big, exact=0, part_rows=5000)]
    bed.traffic.start([big, *others], users=3, observers=[bed.client] * 4)
    # Pauses, not crashes: a restart would give the node a fresh heap.
    for victim in (bed.worker, bed.leader, bed.worker):
        bed.expect_progress("with the nodes full")
        with harm.pause(bed, [victim()]):
            time.sleep(4)
            bed.expect_progress("with one node fewer")
        time.sleep(10)
