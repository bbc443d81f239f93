"""What the reproductions about admission, a node's memory and disk, and waiting for ever have in
common."""

import re
import subprocess
import time

import numpy as np

from bed import ROTAMAX, Call, Cluster, ask, attempt, no_case, on_exit, until

REFUSED = 3
ENDED = ("done", "failed", "cancelled")
MIB = 1 << 20
_UNITS = {"B": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}
_OUT_OF_MEMORY = re.compile(
    r"memory allocation of \d+ bytes failed|out of memory|the work of job \d+ crashed this node"
)


def patient_cluster(nodes, *options, **more):
    """A cluster that does not take a node for dead merely because the machine is busy."""
    return Cluster(
        nodes, "--set", "failure-timeout=10s", "--set", "etcd-lease=10s", *options, **more
    )


def size_in(pattern, text):
    """The size, in bytes, that stands for `{}` in the pattern, or None."""
    found = re.search(pattern.format(r"'?([\d.]+) ?(B|KiB|MiB|GiB)"), " ".join(text.split()))
    return found and int(float(found[1]) * _UNITS[found[2]]) + 1


def mib(size):
    return f"{size / MIB:.1f} MiB"


def submit(*words, timeout=120):
    """Submits a job as a step of the set-up, and returns its number once it is admitted."""
    return ask("submit", *words, timeout=timeout)["job"]


def queue_behind_another(cluster, data, address):
    """Starts a long job on `data`, and admits one on `address` that must wait for its disk. Returns
    their numbers. When the first is deleted, the second fetches its files again."""
    options = "--shared", "--exact", "--max-model-size", "40MiB", "--epochs"
    running, job = submit(data, *options, 300, timeout=40), submit(address, *options, 1, timeout=40)
    # The node that has measured the job keeps what it has fetched, and may be asked to read again.
    cluster.kill(*cluster.nodes)
    cluster.up()
    if (state := cluster.job(job)).get("state") != "queued" or not state["admitted"]:
        no_case(f"the job is not queued: {describe(state)}")
    return running, job


def out_of_memory(cluster, nodes=None):
    """What the nodes' logs say about running out of memory, as one text for each node that did."""
    found = {node: _OUT_OF_MEMORY.search(cluster.log(node)) for node in nodes or cluster.nodes}
    return [f"{node}: {line[0]}" for node, line in found.items() if line]


def describe(job):
    """A job's status in a few words."""
    if not job:
        return "not answered for"
    error = (job.get("error") or {}).get("message")
    waiting = job.get("waiting_for") and f"waiting for {job['waiting_for']}"
    return f"{job['state']} at epoch {job['committed_epoch']}" + (
        f", {error or waiting}" if error or waiting else ""
    )


def follow(cluster, number, still=45, seconds=240, stop=lambda job: False):
    """Follows a job until it ends, `stop` holds, or it has not moved for `still` seconds. Returns
    its last status.

    A job has moved if it has ended a step of ingest or a lap. One that still moves after `seconds`
    shows nothing."""
    if isinstance(number, dict):  # `start` has seen it refused.
        return number
    give_up, moved_at, seen, job = time.time() + seconds, time.time(), set(), {}
    while time.time() < moved_at + still:
        job = cluster.job(number) or job
        if job.get("state") in ENDED or (job and stop(job)):
            break
        if time.time() > give_up:
            no_case(f"job {number} was still moving after {seconds} s: {describe(job)}")
        place = job and (
            job["committed_epoch"],
            job["laps_done"],
            len(job["ingest_steps"]),
            job["admitted"],
        )
        if place and place not in seen:
            seen.add(place)
            moved_at = time.time()
        time.sleep(0.5)
    return job


def made_up_words(count, letters, seed=1):
    """Made-up words of this many letters each."""
    codes = np.random.default_rng(seed).integers(97, 123, (count, letters), dtype=np.uint8)
    return [word.tobytes().decode() for word in codes]


def is_refused(job):
    """Whether the job was refused for lack of capacity, without having been admitted first."""
    return (
        job["state"] == "failed" and not job["admitted"] and job["error"]["kind"] == "no_capacity"
    )


def start(*words, seconds=120):
    """Starts `submit` in the background. Returns the number of the job as soon as it exists.

    A submission may be refused before any job is made. It then returns a status that says so.
    """

    def numbers():
        call = attempt("jobs", "--json", timeout=30)
        return {job["job"] for job in call.json["jobs"]} if call.status == 0 else set()

    before = numbers()
    client = subprocess.Popen(
        [ROTAMAX, "submit", *map(str, words)],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    on_exit(client.kill)
    until(lambda: numbers() - before or client.poll() is not None, seconds)
    if new := numbers() - before:
        return max(new)
    client.kill()
    call = Call(client.wait(), "", client.stderr.read())
    if call.status != REFUSED:
        no_case(f"`submit` made no job: {call.said}")
    error = {"kind": "no_capacity", "message": " ".join(call.err.split())}
    return {"job": None, "state": "failed", "admitted": False, "committed_epoch": 0, "error": error}
