"""Where a run's data, state and model are: a shared folder, or a bucket on loopback."""

import http.client
import json
import os
import random
import shutil
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from ..record import spawn


class SharedFolder:
    """Each method takes names below the folder."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        # What the machines need in their environment.
        self.variables: dict[str, str] = {}

    def address(self, name: str) -> str:
        return str(self._folder / name)

    def copy_in(self, folder: Path, name: str) -> None:
        shutil.copytree(folder, self._folder / name)

    def write(self, name: str, contents: bytes) -> None:
        (self._folder / name).write_bytes(contents)

    def read(self, name: str) -> bytes | None:
        try:
            return (self._folder / name).read_bytes()
        except FileNotFoundError:
            return None

    def names(self, folder: str, after: str = "") -> list[str]:
        """Returns the names in a folder that sort after `after`, in order."""
        try:
            return sorted(it for it in os.listdir(self._folder / folder) if it > after)
        except FileNotFoundError:
            return []

    def model_folder(self, name: str) -> Path:
        return self._folder / name


class Bucket:
    """Has the methods of `SharedFolder`. Only the machines' requests pass through `gateway`."""

    def __init__(self, folder: Path, seed: int) -> None:
        sys.path.append(str(Path(__file__).resolve().parents[3] / "python/tests"))
        from object_store import ObjectStore

        (folder / "server").mkdir(parents=True)
        self._folder, self._store = folder, ObjectStore(folder / "server")
        os.environ.update(self._store.variables)
        self.gateway = Gateway(self._store.variables["AWS_ENDPOINT_URL"], seed)
        self.variables = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.gateway.server_port}"}

    def address(self, name: str) -> str:
        return f"s3://shop/{name}"

    def copy_in(self, folder: Path, name: str) -> None:
        self._store.copy_in(folder, name)

    def write(self, name: str, contents: bytes) -> None:
        self._store.put(name, contents)

    def read(self, name: str) -> bytes | None:
        try:
            return self._store.get(name)
        except self._store.client.exceptions.NoSuchKey:
            return None

    def names(self, folder: str, after: str = "") -> list[str]:
        prefix = f"{folder}/"
        start = {"StartAfter": prefix + after} if after else {}
        listed = self._store.client.list_objects_v2(Bucket="shop", Prefix=prefix, **start)
        return [it["Key"].removeprefix(prefix) for it in listed.get("Contents", [])]

    def model_folder(self, name: str) -> Path:
        current = json.loads(self._store.get(f"{name}/current.json"))["folder"]
        self._store.copy_out(f"{name}/{current}", self._folder / current)
        return self._folder / current


class Gateway(ThreadingHTTPServer):
    """Delays each request to the bucket, and fails a share of them, `failing`.

    Half of those get a 503. The others are carried out, and lose their reply.
    """

    request_queue_size = 256

    def __init__(self, endpoint: str, seed: int) -> None:
        super().__init__(("127.0.0.1", 0), _Relay)
        self.bucket_address = endpoint.removeprefix("http://")
        self.failing, self.draw = 0.0, random.Random(seed)
        spawn(self.serve_forever)

    def handle_error(self, request: object, client_address: object) -> None:
        # A machine may be killed in the middle of a request.
        if not isinstance(sys.exception(), ConnectionError):
            super().handle_error(request, client_address)


class _Relay(BaseHTTPRequestHandler):
    server: Gateway
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def _relay(self) -> None:
        length = int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(length)) < length:
            raise ConnectionResetError
        time.sleep(self.server.draw.uniform(0, 0.02))
        luck, failing = self.server.draw.random(), self.server.failing
        if luck < failing / 2:
            return self._reply(503, [("Content-Length", "0")], b"")
        bucket = http.client.HTTPConnection(self.server.bucket_address)
        bucket.request(self.command, self.path, body, dict(self.headers))
        reply = bucket.getresponse()
        contents = reply.read()
        bucket.close()
        if luck < failing:
            raise ConnectionResetError
        headers = [it for it in reply.getheaders() if it[0].lower() != "transfer-encoding"]
        if reply.getheader("Content-Length") is None:
            headers.append(("Content-Length", str(len(contents))))
        self._reply(reply.status, headers, contents)

    def _reply(self, status: int, headers: list[tuple[str, str]], contents: bytes) -> None:
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(contents)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = _relay

    def log_message(self, format: str, *args: object) -> None:
        """The harness takes any output for a failure of its own."""


Place = SharedFolder | Bucket
