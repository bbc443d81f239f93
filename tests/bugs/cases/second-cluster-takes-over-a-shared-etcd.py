#!/usr/bin/env python3
"""Two teams each make credentials, and point their nodes at the company's one etcd. The first
team's nodes are then restarted. Right: the second cluster is refused, and the first keeps its jobs,
also when it renews its credentials."""

import shutil
import subprocess

from bed import ROTAMAX, ask, attempt, bug, isolate, no_case, on_exit, right, run, synth, until

isolate()
ETCD, SEARCH, ADS, processes = "127.0.0.1:2379", range(7470, 7473), range(7480, 7483), {}


def start(name, *words):
    process = subprocess.Popen(
        [ROTAMAX, *map(str, words), "--dir", name, "--etcd", ETCD], stderr=open(f"{name}.log", "w")
    )
    on_exit(process.kill)
    processes[name] = process


def start_nodes(team, ports):
    for port in ports:
        start(
            f"{team}-{port}",
            "node",
            "--credentials",
            team,
            "--listen",
            f"127.0.0.1:{port}",
            "--host",
            f"{team}-{port}",
            "--memory",
            "256MiB",
            "--threads",
            1,
            "--etcd-ca",
            "company/ca.pem",
            "--etcd-cert",
            "company/node.pem",
            "--etcd-key",
            "company/node.key",
        )


def sees_the_job(team):
    return "ranking" in attempt("jobs", "--cluster", f"{team}/connection.toml").out


def restart_search(meanwhile):
    for port in SEARCH:
        processes[f"search-{port}"].kill()
        processes[f"search-{port}"].wait()
    outcome = meanwhile()
    start_nodes("search", SEARCH)
    return outcome


for team, port in ("company", 1), ("search", SEARCH[0]), ("ads", ADS[0]):
    run("credentials", "--out", team, "--etcd", ETCD, "--nodes", f"127.0.0.1:{port}")
start("etcd", "etcd", "--credentials", "company", "--advertise", ETCD)
start_nodes("search", SEARCH)
if not until(
    lambda: (
        attempt("cluster", "status", "--cluster", "search/connection.toml").out.count(" up ") == 3
    ),
    90,
):
    no_case("the first cluster did not start")
ask(
    "submit",
    synth(),
    "--epochs",
    2,
    "--name",
    "ranking",
    "--wait",
    "--cluster",
    "search/connection.toml",
)
restart_search(lambda: None)
if not until(lambda: sees_the_job("search"), 60):
    no_case("the first cluster does not survive a restart by itself")
start_nodes("ads", ADS)


def is_refused():
    return "other credentials" in attempt("jobs", "--cluster", "ads/connection.toml").said


def renew():
    shutil.rmtree("search")
    shutil.rmtree(f"search-{SEARCH[0]}")
    run("credentials", "--out", "search", "--etcd", ETCD, "--nodes", f"127.0.0.1:{SEARCH[0]}")


if not restart_search(lambda: until(is_refused, 60)):
    bug(f"the second team is not refused; whether it has the job: {sees_the_job('ads')}")
if not until(lambda: sees_the_job("search"), 60):
    bug("the first cluster did not come back")
restart_search(renew)
if not until(lambda: sees_the_job("search"), 60) or not is_refused():
    bug("the first cluster did not keep its job with new credentials")
right("the first cluster kept its jobs")
