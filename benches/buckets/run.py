#!/usr/bin/env python3
"""Compares jobs on a bucket with the same jobs on a disk, and says whether they meet their targets.

    benches/buckets/run.py SCRATCH [--minio PROGRAM] [--only train submit ...] [--tables csv ...]

The bucket is MinIO (conda-forge's `minio-server`) behind a proxy, both on loopback. SCRATCH keeps
the tables, 1.5 GB in all, for the next run. Every model from the bucket must have the disk's bits.
"""

import argparse
import contextlib
import json
import os
import shutil
import socket
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import tables
from proxy import Proxy, delaying

KEY, BUCKET = "dummy-key", "s3://shop"


@contextlib.contextmanager
def minio(program: str, scratch: Path, host: str = "127.0.0.1") -> Iterator[int]:
    """Serves the tables, and returns the port."""
    with socket.create_server((host, 0)) as free:
        port = free.getsockname()[1]
    settings = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": KEY, "MINIO_BROWSER": "off"}
    words = [program, "server", "--quiet", "--address", f"{host}:{port}", scratch / "minio"]
    environment = os.environ | settings | {"MINIO_UPDATE": "off"}
    server = subprocess.Popen(words, env=environment, stderr=subprocess.DEVNULL)
    try:
        time.sleep(2)
        s3 = boto3.client("s3", endpoint_url=f"http://{host}:{port}")
        if not s3.list_buckets()["Buckets"]:
            s3.create_bucket(Bucket="shop")
            files = [it for it in (scratch / "tables").rglob("*") if it.is_file()]
            with ThreadPoolExecutor(8) as pool:
                keys = [str(it.relative_to(scratch)) for it in files]
                list(pool.map(s3.upload_file, map(str, files), ["shop"] * len(files), keys))
        yield port
        pages = s3.get_paginator("list_objects_v2").paginate(Bucket="shop", Prefix="out/")
        for key in [it["Key"] for page in pages for it in page.get("Contents", [])]:
            s3.delete_object(Bucket="shop", Key=key)
    finally:
        server.kill()


class Bench:
    def __init__(self, args: argparse.Namespace, proxy: Proxy) -> None:
        self.args, self.proxy, self.outputs = args, proxy, 0
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.port}"

    def run(self, *words: object) -> Any:
        command = [self.args.program, *map(str, words), "--json"]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def new_output(self, root: str) -> str:
        self.outputs += 1
        return f"{root}/out/{os.getpid()}-{self.outputs}"

    def compare(
        self,
        name: str,
        job: Callable[[str], object],
        allowed: Callable[[float], float],
        needed_bytes: int = 0,
    ) -> None:
        """Runs `job` on the disk and on the bucket in turn. It must return the same for both."""
        seconds: dict[str, list[float]] = {str(self.args.scratch): [], BUCKET: []}
        results = set()
        for root in list(seconds) * self.args.turns:
            self.proxy.take_counts()
            began = time.monotonic()
            results.add(job(root))
            seconds[root].append(time.monotonic() - began)
        assert len(results) == 1, results
        requests, sent = self.proxy.take_counts()
        disk, bucket = map(statistics.median, seconds.values())
        runs = " against ".join(" ".join(f"{it:.1f}" for it in all) for all in seconds.values())
        line = f"{name}: disk and bucket took {runs} s, {verdict(bucket <= allowed(disk))}"
        line += f"; {requests} requests"
        if needed_bytes:
            ratio = sent / needed_bytes
            line += f", {ratio:.2f} times {needed_bytes / 1e6:.0f} MB, {verdict(ratio <= 1.25)}"
        print(line, flush=True)

    def each_table(self, command: str, *options: object) -> None:
        for table in self.args.tables:
            words = [*tables.OPTIONS[table], "--epochs", 1, *options]

            def job(root: str, table: str = table, words: list[object] = words) -> object:
                return self.run(command, f"{root}/tables/{table}/", *words)["fingerprint"]

            needed_bytes = tables.needed_bytes(self.args.scratch / "tables" / table)
            self.compare(f"{command} {table}", job, lambda disk: 1.25 * disk + 1, needed_bytes)

    @contextlib.contextmanager
    def cluster(self) -> Iterator[None]:
        os.environ["ROTAMAX_CLUSTER"] = str(folder := self.args.scratch / "cluster")
        try:
            self.run("cluster", "up", "--nodes", 4, "--threads", 1, "--memory", "2GiB")
            yield
        finally:
            self.run("cluster", "down")
            shutil.rmtree(folder)
            del os.environ["ROTAMAX_CLUSTER"]

    def train(self) -> None:
        self.each_table("train", "--threads", 4, "--no-save")

    def submit(self) -> None:
        with self.cluster():
            self.each_table("submit", "--shared", "--wait")

    def job_on(self, data: Path, *options: object) -> Any:
        return self.run("submit", data, *options, "--epochs", 1, "--shared", "--wait")["job"]

    def score(self) -> None:
        with self.cluster():
            model = self.job_on(self.args.scratch / "tables/csv", *tables.TEXT)
            for table in ("parquet-files", "csv"):

                def job(root: str, table: str = table) -> object:
                    data, out = f"{root}/tables/{table}/", self.new_output(root)
                    return self.run("predict", model, data, "--shared", "--out", out)["rows"]

                self.compare(f"score {table}", job, lambda disk: 1.5 * disk)

    def publish(self) -> None:
        """Publishing may take a tenth of a job of a minute."""
        size = "--rows", 2_500_000, "--features", 2_000_000, "--classes", 20_000
        self.run("synth", *size, "--out", rows := self.args.scratch / "out/rows")
        with self.cluster():
            model = self.job_on(rows / "train")

            def export(root: str) -> object:
                return self.run("export", model, "--out", self.new_output(root))["fingerprint"]

            self.compare("export", export, lambda _: 6)
            files = (self.args.scratch / f"out/{os.getpid()}-{self.outputs - 1}").rglob("*")
            print(f"the model has {sum(it.stat().st_size for it in files) / 1e6:.0f} MB")

            def archive(root: str) -> object:
                self.run("policy", "--archive", self.new_output(root))
                return self.run("wait", model)["fingerprint"]

            self.compare("archive", archive, lambda _: 6)

    def machines(self) -> None:
        def job(root: str) -> object:
            words = ["run", f"{root}/tables/parquet-files/", *tables.TEXT, "--epochs", 1]
            words += ["--state", self.new_output(root), "--out", self.new_output(root)]
            words += ["--nodes", 4, "--threads", 1, "--memory", "2GiB", "--listen", "127.0.0.1:0"]
            with ThreadPoolExecutor(4) as pool:
                return frozenset(pool.map(lambda _: self.run(*words)["fingerprint"], range(4)))

        self.compare("run parquet-files", job, lambda disk: 1.25 * disk + 1 + 6)


def verdict(is_met: bool) -> str:
    return "met" if is_met else "MISSED"


def main() -> None:
    parts = ["train", "submit", "score", "publish", "machines"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch", type=lambda it: Path(it).resolve())
    parser.add_argument("--program", default="target/release/rotamax")
    parser.add_argument("--minio", default="minio")
    parser.add_argument("--only", nargs="+", choices=parts, default=parts)
    parser.add_argument("--tables", nargs="+", choices=tables.OPTIONS, default=tables.OPTIONS)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--delay", type=float, default=50, help="milliseconds for each request")
    parser.add_argument("--rate", type=float, default=80, help="MB/s for each connection")
    parser.add_argument("--faults", action="store_true", help="spells of 503, and broken downloads")
    parser.add_argument("--log", type=Path, help="a file in which to list the requests")
    args = parser.parse_args()
    for name in [it for it in os.environ if it.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=KEY, NO_PROXY="127.0.0.1")
    if not (args.scratch / "tables").exists():
        tables.make(args.scratch / "tables")
    with (
        minio(args.minio, args.scratch) as port,
        delaying(port, args.delay, args.rate, args.faults, args.log) as proxy,
    ):
        bench = Bench(args, proxy)
        for part in args.only:
            getattr(bench, part)()
    shutil.rmtree(args.scratch / "out", ignore_errors=True)


if __name__ == "__main__":
    main()
