"""A bucket on loopback that can be read and written, with a hook for faults. Every later command
uses it."""

import hashlib
import http.server
import os
import re
import socket
import threading
import time
import uuid
from collections import Counter
from email.utils import formatdate
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape, unescape

from bed import attempt, on_exit

HANG_UP = object()


def error(status, code, message=""):
    return status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode(), {}


def xml(text):
    return 200, text.encode(), {}


def fingerprint_at(model):
    """The fingerprint of a model that can answer, or None."""
    call = attempt("predict", model, "-", "--json", "--threads", 1, stdin="\n")
    return call.json["fingerprint"] if call.status == 0 else None


def many_rows():
    """Short rows, so many that one file of their model is sent in parts."""
    Path("many.svm").write_text(
        "".join(f"{row % 3} {row % 6}:1 9:{1 + row % 997}\n" for row in range(1_100_000))
    )
    return "many.svm"


class Store(http.server.ThreadingHTTPServer):
    """The bucket `shop`. `fault(request)` may return an answer or HANG_UP, and may call
    `request.apply()` to do what was asked. A request has `command`, `key`, `query` and `headers`.

    A listing looks at 1,000 keys for each page. The keys in `delete_markers` count among those, and
    are not shown."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Request)
        self.objects, self.uploads, self.delete_markers, self.lock = (
            {},
            {},
            set(),
            threading.RLock(),
        )
        self.fault, self.on_bytes = lambda request: None, lambda count: None
        for name in [name for name in os.environ if re.search("(?i)proxy|^aws_", name)]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.server_port}",
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
            AWS_EC2_METADATA_DISABLED="true",
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()
        on_exit(self.shutdown)

    def put(self, key, body):
        with self.lock:
            self.objects[key] = body, f'"{hashlib.md5(body).hexdigest()}"', time.time()
            return self.objects[key][1]

    def put_folder(self, folder, prefix):
        for path in Path(folder).rglob("*"):
            if path.is_file():
                self.put(f"{prefix}/{path.relative_to(folder)}", path.read_bytes())

    def keys(self, prefix=""):
        with self.lock:
            return sorted(key for key in self.objects if key.startswith(prefix))

    def handle_error(self, *_):
        """A client may hang up when it has read enough."""


class _Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        address = urlsplit(self.path)
        self.query = dict(parse_qsl(address.query, keep_blank_values=True))
        self.key = unquote(address.path).removeprefix("/shop").removeprefix("/")
        length, self.body = int(self.headers.get("Content-Length", 0)), bytearray()
        while len(self.body) < length and (
            more := self.rfile.read(min(16384, length - len(self.body)))
        ):
            self.body += more
            self.server.on_bytes(len(more))
        self.body = bytes(self.body)
        answer = HANG_UP if len(self.body) < length else self.server.fault(self) or self.apply()
        if answer is HANG_UP:
            self.close_connection = True
            return self.connection.shutdown(socket.SHUT_RDWR)
        status, body, headers = answer
        self.send_response(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
            self.close_connection = headers.get("Content-Length", 0) > len(body)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def apply(self):
        with self.server.lock:
            if "list-type" in self.query:
                return self.listing()
            if "uploads" in self.query or "uploadId" in self.query:
                return self.multipart()
            return {"GET": self.read, "HEAD": self.read, "PUT": self.write}.get(
                self.command, self.delete
            )()

    def listing(self):
        store, prefix, after = (
            self.server,
            self.query.get("prefix", ""),
            bytes.fromhex(self.query.get("continuation-token", "")).decode(),
        )
        keys = sorted(
            key
            for key in {*store.objects, *store.delete_markers}
            if key.startswith(prefix) and key > after
        )
        shown = [key for key in keys[:1000] if key in store.objects]
        listed = "".join(
            f"<Contents><Key>{escape(key)}</Key><Size>{len(store.objects[key][0])}</Size><ETag>{store.objects[key][1]}</ETag>"
            "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            for key in shown
        )
        more = (
            f"<NextContinuationToken>{keys[999].encode().hex()}</NextContinuationToken>"
            if len(keys) > 1000
            else ""
        )
        return xml(
            f"<ListBucketResult><KeyCount>{len(shown)}</KeyCount><IsTruncated>{str(bool(more)).lower()}</IsTruncated>{more}{listed}</ListBucketResult>"
        )

    def read(self):
        if self.key not in self.server.objects:
            return error(404, "NoSuchKey")
        body, tag, written = self.server.objects[self.key]
        if self.headers.get("If-Match", tag) != tag:
            return error(412, "PreconditionFailed")
        headers = {"ETag": tag, "Last-Modified": formatdate(written, usegmt=True)}
        if not (wanted := re.match(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))):
            return 200, body, headers
        start, last = int(wanted[1]), min(int(wanted[2] or len(body)), len(body) - 1)
        return (
            206,
            body[start : last + 1],
            headers | {"Content-Range": f"bytes {start}-{last}/{len(body)}"},
        )

    def write(self):
        store, old = self.server, self.server.objects.get(self.key)
        if (
            source := unquote(self.headers.get("x-amz-copy-source", ""))
            .lstrip("/")
            .removeprefix("shop/")
        ):
            if source not in store.objects:
                return error(404, "NoSuchKey")
            return xml(
                f"<CopyObjectResult><ETag>{store.put(self.key, store.objects[source][0])}</ETag>"
                "</CopyObjectResult>"
            )
        if "If-Match" in self.headers and not old:
            return error(404, "NoSuchKey")
        if old and (
            "If-None-Match" in self.headers or self.headers.get("If-Match", old[1]) != old[1]
        ):
            return error(412, "PreconditionFailed")
        return 200, b"", {"ETag": store.put(self.key, self.body)}

    def delete(self):
        keys = (
            re.findall("<Key>(.*?)</Key>", self.body.decode())
            if self.command == "POST"
            else [escape(self.key)]
        )
        for key in keys:
            self.server.objects.pop(unescape(key), None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return (
            xml(f"<DeleteResult>{deleted}</DeleteResult>")
            if self.command == "POST"
            else (204, b"", {})
        )

    def multipart(self):
        uploads = self.server.uploads
        if "uploads" in self.query:
            uploads[upload := uuid.uuid4().hex] = {}
            return xml(
                f"<InitiateMultipartUploadResult><UploadId>{upload}</UploadId></InitiateMultipartUploadResult>"
            )
        if (upload := self.query["uploadId"]) not in uploads:
            return error(404, "NoSuchUpload")
        if self.command == "PUT":
            uploads[upload][int(self.query["partNumber"])] = self.body
            return 200, b"", {"ETag": f'"{hashlib.md5(self.body).hexdigest()}"'}
        parts = uploads.pop(upload)
        if self.command == "DELETE":
            return 204, b"", {}
        tag = self.server.put(self.key, b"".join(parts[number] for number in sorted(parts)))
        return xml(
            f"<CompleteMultipartUploadResult><ETag>{tag}</ETag></CompleteMultipartUploadResult>"
        )

    def log_message(self, *_):
        pass


class Traffic:
    """A `fault` that delays each request a little, and counts them."""

    def __init__(self):
        self.lock, self.waiting = threading.Lock(), Counter()
        self.requests, self.most_at_once, self.fetched_bytes = Counter(), Counter(), 0

    def __call__(self, request):
        verb = "LIST" if "list-type" in request.query else request.command
        with self.lock:
            self.requests[verb] += 1
            self.waiting[verb] += 1
            self.most_at_once[verb] = max(self.most_at_once[verb], self.waiting[verb])
        time.sleep(0.1)
        answer = request.apply()
        with self.lock:
            self.waiting[verb] -= 1
            self.fetched_bytes += len(answer[1]) * (verb == "GET")
        return answer


def count_traffic(store):
    store.fault = Traffic()
    return store.fault
