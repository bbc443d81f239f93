"""What the reproductions about admission, a node's memory and disk, and waiting for ever have in
common."""

import re

import numpy as np

from bed import Cluster

REFUSED = 3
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


def made_up_words(count, letters, seed=1):
    """Made-up words of this many letters each."""
    codes = np.random.default_rng(seed).integers(97, 123, (count, letters), dtype=np.uint8)
    return [word.tobytes().decode() for word in codes]
