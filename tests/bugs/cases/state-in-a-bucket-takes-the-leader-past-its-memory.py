"""Nodes whose records are in a bucket keep to their `--memory`, enforced as in the manual's systemd
unit, as they do with etcd. So none ends or restarts by itself while a few users train and no fault
happens."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from bed import (
    ROTAMAX,
    SCRATCH,
    attempt,
    bug,
    isolate,
    no_case,
    on_exit,
    os,
    right,
    run,
    synth,
    until,
)
from buckets_bed import Store

MEMORY, SECONDS = 96 << 20, 45

isolate()
store = Store()


def as_s3(request):
    """A request takes 10 ms, and a listing may begin after a key."""
    time.sleep(0.01)
    request.query.setdefault(
        "continuation-token", request.query.get("start-after", "").encode().hex()
    )


store.fault = as_s3
small = synth("small", rows=500, features=100, classes=10)
run("synth", "--listings", "--rows", 20000, "--classes", 200, "--out", "listings")
large = synth("large", rows=120000, features=3000, classes=100)
JOBS = [
    [small, "--epochs", 100],
    [large, "--epochs", 1, "--shared"],
    [large, "--epochs", 1],
    *[
        [
            SCRATCH / "listings/train",
            "--label-column",
            "category",
            "--text-column",
            "title",
            "--epochs",
            2,
            "--shared",
        ]
    ]
    * 2,
]


def start(name, *words):
    limit = ["prlimit", f"--data={MEMORY}"] * (words[0] == "node")
    process = subprocess.Popen(
        [*limit, ROTAMAX, *map(str, words)],
        stdout=subprocess.DEVNULL,
        stderr=open(f"{name}.log", "w"),
    )
    on_exit(process.kill)
    return process


def layout(process):
    """A node that restarts itself keeps its process id, but is loaded at other addresses."""
    with suppress(OSError):
        return process.poll() is None and Path(f"/proc/{process.pid}/auxv").read_bytes()


def crashes(name, port, records):
    """How the nodes have ended by themselves, and how many jobs were done."""
    addresses = [f"127.0.0.1:{port + node}" for node in range(3)]
    run("credentials", "--out", name, "--etcd", "127.0.0.1:2379", "--nodes", ",".join(addresses))
    os.environ["ROTAMAX_CLUSTER"] = f"{name}/connection.toml"
    member = records[0] == "--etcd" and start(
        "etcd", "etcd", "--dir", "etcd", "--credentials", name, *records, "--advertise", records[1]
    )
    nodes = [
        start(
            f"{name}-{node}",
            "node",
            *records,
            "--credentials",
            name,
            "--dir",
            f"{name}-{node}",
            "--name",
            f"node-{node}",
            "--host",
            f"host-{node}",
            "--listen",
            address,
            "--memory",
            MEMORY,
            "--disk",
            "1GiB",
            "--threads",
            1,
            "--data-root",
            SCRATCH,
        )
        for node, address in enumerate(addresses)
    ]
    until(lambda: attempt("cluster", "status", "--json").out.count('"up"') == 3, 60) or no_case(
        f"the cluster {name} did not start"
    )
    give_up, done, layouts = time.time() + SECONDS, [], {node: layout(node) for node in nodes}

    def ended():
        return [
            f"status {node.returncode}" if node.poll() is not None else "a restart"
            for node in nodes
            if layout(node) != layouts[node]
        ]

    def work(job):
        while time.time() < give_up and not ended():
            if (
                call := attempt(
                    "submit",
                    *job,
                    "--seed",
                    len(done),
                    "--wait",
                    "--json",
                    timeout=give_up + 1 - time.time(),
                )
            ).status == 0:
                done.append(attempt("delete", call.json["job"]))

    with ThreadPoolExecutor(len(JOBS)) as pool:
        list(pool.map(work, JOBS))
    found = ended()
    for process in nodes:
        process.kill()
    member and member.terminate()
    return found, len(done)


found, jobs = crashes("bucket", 7470, ["--state", "s3://shop/state"])
control, control_jobs = crashes("own", 7480, ["--etcd", "127.0.0.1:2379"])
if control or control_jobs < 3:
    no_case(f"with etcd, {control_jobs} jobs were done, and the nodes ended with {control}")
if found:
    bug(
        f"with the state in a bucket, nodes of {MEMORY >> 20} MiB ended with {found} after "
        f"{jobs} jobs; with etcd none did in {control_jobs} jobs"
    )
right(f"no node ended in {jobs} jobs") if jobs >= 3 else no_case(f"only {jobs} jobs were done")
