#!/usr/bin/env python3
"""Times how long `rotamax run` takes to write its model to a bucket, on nodes with limited links.

    unshare --mount --net benches/buckets/publishing.py SCRATCH PROGRAM... [--minio PROGRAM]

It needs root. Each node has a network namespace, and MinIO's own link has no limit. The programs
take turns, and all must write the same files. The time runs from the leader's first word of
writing until the last node has exited.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import time
from datetime import datetime
from pathlib import Path

import boto3
from run import BUCKET, KEY, minio

ROUTER = "10.77.0.1"
JOB = (
    "--label-column category --text-column title --text-column description --ngrams 2 "
    "--category-column brand --number-column price --vector-column embedding --epochs 3"
)


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def make_network(nodes: int, rate: str) -> None:
    shell(f"""
        mkdir -p /run/netns; mount -t tmpfs namespaces /run/netns
        ip link set lo up; ip address add {ROUTER} dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward
    """)
    for node in range(nodes):
        name, address = f"node-{node}", f"10.77.0.{20 + node}"
        limit = f"root tbf rate {rate} burst 256kb latency 50ms"
        shell(f"""
            ip netns add {name}; ip link add {name} type veth peer name eth0 netns {name}
            ip address add {ROUTER} peer {address} dev {name}; ip link set {name} up
            ip -n {name} link set lo up; ip -n {name} address add {address} peer {ROUTER} dev eth0
            ip -n {name} link set eth0 up; ip -n {name} route add default via {ROUTER}
            tc qdisc add dev {name} {limit}; tc -n {name} qdisc add dev eth0 {limit}
        """)


def run_once(args: argparse.Namespace, program: str, name: str) -> tuple[float, float, str]:
    """Returns the seconds of the whole run and of its writing, and the fingerprint."""
    state, logs, nodes = f"{BUCKET}/out/{name}/state", args.scratch / "logs" / name, []
    logs.mkdir(parents=True, exist_ok=True)
    began = time.time()
    for node in range(args.nodes):
        words = ["nsenter", f"--net=/run/netns/node-{node}", program, "--json", "run"]
        words += [f"{BUCKET}/tables/train", "--state", state, "--out", f"{BUCKET}/out/{name}/model"]
        words += [*JOB.split(), "--nodes", str(args.nodes), "--memory", args.memory]
        words += ["--threads", "1", "--listen", f"10.77.0.{20 + node}:0"]
        with (logs / f"node-{node}").open("w") as log:
            nodes.append(subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log))
    (fingerprint,) = {json.loads(it.communicate()[0])["fingerprint"] for it in nodes}
    ended, said = time.time(), "".join(it.read_text() for it in logs.iterdir())
    writing = min(re.findall(r"(\S+Z) .* writing the model to", said))
    return ended - began, ended - datetime.fromisoformat(writing).timestamp(), fingerprint


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch", type=Path)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--minio", default=shutil.which("minio"))
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--rate", default="100mbit", help="of each node's link, in each direction")
    parser.add_argument("--memory", default="768MiB")
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--turns", type=int, default=3)
    args = parser.parse_args()
    if not (tables := args.scratch / "tables").exists():
        synth = f"synth --listings --whole --classes 1000 --parts 12 --rows {args.rows}".split()
        subprocess.run([args.programs[0], *synth, "--out", tables], check=True)
    make_network(args.nodes, args.rate)
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=KEY, NO_PROXY=ROUTER)
    with minio(args.minio, args.scratch, ROUTER) as port:
        os.environ["AWS_ENDPOINT_URL"] = f"http://{ROUTER}:{port}"
        s3, lists = boto3.client("s3"), set()
        for turn in range(args.turns):
            for number, program in enumerate(args.programs):
                whole, writing, fingerprint = run_once(args, program, name := f"{turn}-{number}")
                found = s3.list_objects_v2(Bucket="shop", Prefix=f"out/{name}/model/")["Contents"]
                (key,) = [it["Key"] for it in found if it["Key"].endswith("/checksums.b3")]
                lists.add(s3.get_object(Bucket="shop", Key=key)["Body"].read())
                sizes = [it["Size"] / 1e6 for it in found]
                print(
                    f"{program}: {writing:.1f} s of {whole:.1f} for {sum(sizes):.0f} MB, of which "
                    f"the largest file has {max(sizes):.0f}; {fingerprint[:12]}",
                    flush=True,
                )
        assert len(lists) == 1, "the programs wrote different files"


if __name__ == "__main__":
    main()
