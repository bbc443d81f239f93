"""A mock of Google's XML API on loopback, with a token service of its own. Call `isolate()` first.
Every later command uses it.

Beyond the project's mock it has: generations, 404 for the removal of a missing object,
`start-after` and `max-keys`, objects that are stored with `Content-Encoding: gzip`
(cloud.google.com/storage/docs/transcoding), one write a second to a name (if `is_limited`), and 401
for a bad token."""

import base64
import gzip
import itertools
import json
import os
import time
from pathlib import Path
from xml.sax.saxutils import escape

from bed import SCRATCH, sh
from buckets_bed import Store, error, xml


class Google(Store):
    """`trouble(request)` is the hook for faults. `keys_in_force` has the ids of the service
    account's keys that are accepted."""

    def __init__(self):
        super().__init__()
        url = os.environ["AWS_ENDPOINT_URL"]
        for name in [it for it in os.environ if it.startswith("GOOGLE_")]:
            del os.environ[name]
        self.host = url.removeprefix("http://")
        os.environ.update(
            GOOGLE_BASE_URL=url,
            GCE_METADATA_HOST=self.host,
            GCE_METADATA_IP=self.host,
            HOME=str(SCRATCH),
        )
        self.generations, self.numbers, self.gzipped, self.written_at = (
            {},
            itertools.count(1_700_000_000_000_000),
            set(),
            {},
        )
        self.keys_in_force, self.token_seconds, self.is_limited, self.throttled, self.seen = (
            set(),
            3599,
            False,
            [],
            [],
        )
        self.trouble, self.fault = lambda request: None, self.answer

    def write_key(self, name, path="key.json"):
        """Makes a dummy key of a service account, puts it in force, and writes it to the file of
        GOOGLE_APPLICATION_CREDENTIALS."""
        key = dict(
            type="service_account",
            private_key_id=name,
            client_email="dummy@example.invalid",
            private_key=sh("openssl", "genrsa", 2048),
        )
        self.keys_in_force.add(name)
        Path(f"{path}.new").write_text(json.dumps(key))
        os.replace(f"{path}.new", path)
        os.environ["GOOGLE_APPLICATION_CREDENTIALS"] = str(Path(path).absolute())

    def put(self, key, body):
        self.generations[key] = next(self.numbers)
        self.gzipped.discard(key)
        return super().put(key, body)

    def put_gzipped(self, key, body):
        """As `gcloud storage cp -Z` does."""
        self.put(key, gzip.compress(body))
        self.gzipped.add(key)

    def is_known(self, request):
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        if token.count(".") == 2:
            return (
                json.loads(base64.urlsafe_b64decode(token.split(".")[0] + "==="))["kid"]
                in self.keys_in_force
            )
        return token in ("dummy", "") or token.startswith("AWS4")

    def answer(self, request):
        self.seen.append((time.time(), request.command, request.key, request.query))
        if answer := self.trouble(request):
            return answer
        if request.key.startswith("computeMetadata/"):
            return (
                200,
                json.dumps(dict(access_token="dummy", expires_in=self.token_seconds)).encode(),
                {},
            )
        if not self.is_known(request):
            return error(401, "AuthenticationRequired", "Authentication required.")
        with self.lock:
            return self.carry_out(request)

    def carry_out(self, request):
        key, query, before = request.key, request.query, self.objects.get(request.key)
        if "list-type" in query:
            return self.listing(query)
        if source := request.headers["x-goog-copy-source"]:
            request.headers["x-amz-copy-source"] = source
        is_change = (
            (request.command in ("PUT", "DELETE")) != ("uploadId" in query)
            and request.command not in ("GET", "HEAD")
            and "uploads" not in query
        )
        if is_change and request.command == "DELETE" and not before:
            return error(404, "NoSuchKey")
        wanted = request.headers["x-goog-if-generation-match"]
        if wanted and int(wanted) != (self.generations[key] if before else 0):
            return error(412, "PreconditionFailed")
        if is_change and self.is_limited:
            if time.time() < self.written_at.get(key, 0) + 1:
                self.throttled.append(key)
                return error(
                    429,
                    "SlowDown",
                    "The object exceeded the rate limit for object mutation operations",
                )
            self.written_at[key] = time.time()
        if (
            key in self.gzipped
            and request.command in ("GET", "HEAD")
            and "gzip" not in request.headers.get("Accept-Encoding", "")
        ):
            del request.headers["Range"]  # It "is silently ignored".
            status, body, headers = request.apply()
            if status == 200:
                headers |= {
                    "ETag": "W/" + headers["ETag"],
                    "x-goog-stored-content-length": len(body),
                    "x-goog-stored-content-encoding": "gzip",
                }
                body = gzip.decompress(body)
        else:
            status, body, headers = request.apply()
        return (
            status,
            body,
            headers | ({"x-goog-generation": self.generations[key]} if key in self.objects else {}),
        )

    def listing(self, query):
        prefix, most = query.get("prefix", ""), min(1000, int(query.get("max-keys", 1000)))
        after = bytes.fromhex(query.get("continuation-token", "")).decode() or query.get(
            "start-after", ""
        )
        keys = sorted(key for key in self.objects if key.startswith(prefix) and key > after)
        listed = "".join(
            f"<Contents><Key>{escape(key)}</Key><Generation>{self.generations[key]}"
            f"</Generation><MetaGeneration>1</MetaGeneration>"
            f"<LastModified>2020-01-01T00:00:00.123Z</LastModified><ETag>{self.objects[key][1]}"
            f"</ETag><Size>{len(self.objects[key][0])}</Size></Contents>"
            for key in keys[:most]
        )
        more = (
            f"<NextContinuationToken>{keys[most - 1].encode().hex()}</NextContinuationToken>"
            if len(keys) > most
            else ""
        )
        return xml(
            "<?xml version='1.0' encoding='UTF-8'?><ListBucketResult "
            "xmlns='http://doc.s3.amazonaws.com/2006-03-01'><Name>shop</Name>"
            f"<Prefix>{escape(prefix)}</Prefix>{more}<KeyCount>{len(keys[:most])}"
            f"</KeyCount><IsTruncated>{str(bool(more)).lower()}</IsTruncated>{listed}"
            f"</ListBucketResult>"
        )
