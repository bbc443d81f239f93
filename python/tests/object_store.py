"""An S3 server on loopback: SeaweedFS if it is installed, and otherwise moto."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from ports import reserve_port

SERVICES = "master", "volume", "filer", "s3"


class ObjectStore:
    """Has the bucket `shop`. `variables` lead a client to it, and to nothing else."""

    def __init__(self, folder: Path) -> None:
        ports = [reserve_port() for _ in range(2 * len(SERVICES))]
        endpoint = f"http://127.0.0.1:{ports[-1]}"
        keys = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
        self.variables = keys | {"AWS_ENDPOINT_URL": endpoint, "AWS_METADATA_ENDPOINT": endpoint}
        words = [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", str(ports[-1])]
        if shutil.which("weed"):
            options = [f"-{it}.port{kind}" for it in SERVICES for kind in (".grpc", "")]
            words = ["weed", "server", "-s3", f"-dir={folder}", "-ip=127.0.0.1"]
            words += [f"{option}={port}" for option, port in zip(options, ports, strict=True)]
            words += ["-s3.port.iceberg=0", "-master.telemetry=false", "-volume.max=100"]
            words += ["-master.volumeSizeLimitMB=256", "-volume.minFreeSpace=100MiB"]
            words += [f"-{it}.localSocket={folder}/{it}" for it in ("filer", "s3")]
        with (folder / "log").open("w") as log:
            env = os.environ | self.variables
            self.process = subprocess.Popen(words, stdout=log, stderr=log, cwd=folder, env=env)
        self.client = boto3.client(
            "s3",
            endpoint_url=endpoint,
            aws_access_key_id="dummy",
            aws_secret_access_key="dummy",
            region_name="us-east-1",
            config=Config(retries={"max_attempts": 0}),
        )
        deadline = time.monotonic() + 120
        while not self.is_ready():
            if self.process.poll() is not None or time.monotonic() > deadline:
                self.stop()
                raise RuntimeError((folder / "log").read_text())
            time.sleep(0.2)

    def is_ready(self) -> bool:
        try:
            if not self.client.list_buckets()["Buckets"]:
                self.client.create_bucket(Bucket="shop")
            self.put("ready", b"yes")
        except (BotoCoreError, ClientError):
            return False
        return True

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def put(self, key: str, contents: bytes) -> None:
        self.client.put_object(Bucket="shop", Key=key, Body=contents)

    def get(self, key: str) -> bytes:
        return self.client.get_object(Bucket="shop", Key=key)["Body"].read()

    def keys(self, prefix: str) -> list[str]:
        listed = self.client.list_objects_v2(Bucket="shop", Prefix=prefix).get("Contents", [])
        return [it["Key"] for it in listed if not it["Key"].endswith("/")]

    def copy_in(self, folder: Path, prefix: str) -> None:
        for path in filter(Path.is_file, folder.rglob("*")):
            self.put(f"{prefix}/{path.relative_to(folder)}", path.read_bytes())

    def copy_out(self, prefix: str, folder: Path) -> None:
        for key in self.keys(f"{prefix}/"):
            path = folder / key.removeprefix(f"{prefix}/")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self.get(key))
