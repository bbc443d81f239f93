#!/usr/bin/env python3
"""Measures scoring jobs on a cluster on this machine, with nodes of several sizes.

    benches/scoring_job.py LISTINGS SCRATCH [--nodes 4] [--threads 8] [--memory 16GiB 1GiB]

LISTINGS is the `train` folder of `rotamax synth --listings`. The model is trained with the first
size. Nodes that are too small to hold it fetch it again for each batch, and must answer the same.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

COLUMNS = "--label-column category --text-column title --category-column brand"
COLUMNS += " --number-column price --ngrams 2"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("listings", type=Path)
    parser.add_argument("scratch", type=Path)
    parser.add_argument("--rows", type=Path, help="the rows to score, if not all of LISTINGS")
    parser.add_argument("--nodes", default=4)
    parser.add_argument("--threads", default=8)
    parser.add_argument("--memory", nargs="+", default=["16GiB", "1GiB"])
    parser.add_argument("--program", default="target/release/rotamax")
    args = parser.parse_args()
    args.scratch.mkdir()
    cluster = args.scratch / "cluster"

    def run(*words: object) -> Any:
        command = [args.program, *map(str, words), "--json"]
        environment = os.environ | {"ROTAMAX_CLUSTER": str(cluster)}
        done = subprocess.run(command, env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def cpu_seconds() -> float:
        stats = (Path(f"/proc/{it['pid']}/stat") for it in run("cluster", "status")["nodes"])
        ticks = sum(int(it) for stat in stats for it in stat.read_text().split()[13:15])
        return ticks / os.sysconf("SC_CLK_TCK")

    def measure(memory: str, command: str, *options: object) -> Any:
        cpu, began = cpu_seconds(), time.monotonic()
        found = run(command, 1, args.rows or args.listings, "--shared", *options)
        seconds, rows = time.monotonic() - began, found["rows"]
        each = (cpu_seconds() - cpu) / rows * 1e6
        print(f"{memory} {command}: {rows} rows in {seconds:.1f} s, {each:.1f} us of CPU each")
        return found

    losses = set()
    for memory in args.memory:
        size = "--nodes", args.nodes, "--threads", args.threads, "--memory", memory
        try:
            run("cluster", "up", "--dir", cluster, *size)
            if not losses:
                run("submit", args.listings, "--shared", *COLUMNS.split(), "--wait")
            measure(memory, "predict", "--id-column", "sku", "--out", args.scratch / memory)
            losses.add(measure(memory, "evaluate")["log_loss"])
        finally:
            run("cluster", "down")
    assert len(losses) == 1, losses
    shutil.rmtree(args.scratch)


if __name__ == "__main__":
    main()
