"""A bucket that counts every request and may have a limited capacity, a crowd of machines for it,
and means to see how a cost grows."""

import asyncio
import hashlib
import heapq
import os
import random
import re
import resource
import threading
import time
from collections import Counter
from email.message import Message
from types import SimpleNamespace
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from bed import ask, attempt, no_case
from buckets_bed import _Request, error, xml
from run_bed import Machine


class _Call(_Request):
    """One request, which is carried out as in `buckets_bed`."""

    def __init__(self, store, head):
        first, *lines = head.decode().rstrip().split("\r\n")
        self.command, target, _ = first.split(" ")
        self.server, self.headers, address = store, Message(), urlsplit(target)
        for line in lines:
            name, _, value = line.partition(":")
            self.headers[name] = value.strip()
        self.query = dict(parse_qsl(address.query, keep_blank_values=True))
        self.key = unquote(address.path).removeprefix("/shop").removeprefix("/")
        self.kind = "LIST" if "list-type" in self.query else self.command
        self.name, self.listed = self.query.get("prefix", self.key), 0

    def listing(self):
        objects = self.server.objects
        after = max(
            self.query.get("start-after", ""),
            bytes.fromhex(self.query.get("continuation-token", "")).decode(),
        )
        keys = sorted(key for key in objects if key.startswith(self.name) and key > after)
        self.listed = len(page := keys[:1000])
        shown = "".join(
            f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key][0])}"
            f"</Size><ETag>{objects[key][1]}</ETag>"
            "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            for key in page
        )
        more = (
            f"<NextContinuationToken>{page[-1].encode().hex()}</NextContinuationToken>"
            if len(keys) > 1000
            else ""
        )
        return xml(
            f"<ListBucketResult><KeyCount>{len(page)}"
            f"</KeyCount><IsTruncated>{str(bool(more)).lower()}</IsTruncated>{more}{shown}"
            f"</ListBucketResult>"
        )


class Store:
    """The bucket `shop`, which every later command uses. `seen` has a note of every request.

    Like a server's processors, it shares its time equally among the requests in hand. Each needs
    `cost(call)` seconds of that time, of which it has `speed` in a second. It drops a request at
    once if its client hangs up, and answers 503 SlowDown if it has `most_at_once` in hand."""

    def __init__(self, most_at_once=10**9):
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
        )
        self.objects, self.uploads, self.lock, self.seen = {}, {}, threading.RLock(), []
        self.most_at_once, self.cost, self.speed = most_at_once, lambda call: 0, 1
        self.in_hand, self.queue, self.share, self.loop = {}, [], 0, asyncio.new_event_loop()
        server = self.loop.run_until_complete(
            self.loop.create_server(lambda: _Connection(self), "127.0.0.1", 0, backlog=4096)
        )
        for name in [name for name in os.environ if re.search("(?i)proxy|^aws_", name)]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}",
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
            AWS_EC2_METADATA_DISABLED="true",
        )
        self.loop.call_soon(self.work, time.time())
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def put(self, key, body):
        with self.lock:
            self.objects[key] = body, f'"{hashlib.md5(body).hexdigest()}"', time.time()
            return self.objects[key][1]

    def take(self, call):
        call.note = SimpleNamespace(
            at=time.time(),
            kind=call.kind,
            name=call.name,
            listed=0,
            bytes=0,
            status=None,
            client=call.headers.get("Authorization", "=").split("=")[1].split("/")[0],
            range=call.headers.get("Range"),
        )
        self.seen.append(call.note)
        if len(self.in_hand) >= self.most_at_once:
            return self.answer(call, error(503, "SlowDown", "Please reduce your request rate"))
        answer = call.apply()
        call.sent = 0 if call.command == "HEAD" else len(answer[1])
        if not (cost := self.cost(call)):
            return self.answer(call, answer)
        self.in_hand[call.link] = call, answer
        heapq.heappush(self.queue, (self.share + cost, len(self.seen), call.link))

    def work(self, since):
        """`share` is the time that a request would have had, if it had been in hand from the
        start."""
        left = ((now := time.time()) - since) * self.speed
        while self.in_hand and left > 0:
            enough, _, link = self.queue[0]
            if link in self.in_hand:
                needed = (enough - self.share) * len(self.in_hand)
                self.share += min(needed, left) / len(self.in_hand)
                if (left := left - needed) < 0:
                    break
                self.answer(*self.in_hand.pop(link))
            heapq.heappop(self.queue)
        self.loop.call_later(0.002, self.work, now)

    def answer(self, call, answer):
        status, body, headers = answer
        vars(call.note).update(
            status=status, listed=call.listed, bytes=len(body) * (call.command != "HEAD")
        )
        lines = "".join(
            f"{name}: {value}\r\n"
            for name, value in ({"Content-Length": len(body)} | headers).items()
        )
        call.link.write(
            f"HTTP/1.1 {status} -\r\n{lines}\r\n".encode()
            + (b"" if call.command == "HEAD" else body)
        )

    def counts(self, since=0, until=float("inf"), of=lambda note: 1):
        """The requests of a time, by their kind and their name without its numbers."""
        counts = Counter()
        for note in self.seen[:]:
            if since <= note.at < until:
                counts[f"{note.kind} " + re.sub(r"[0-9a-f]{12,}|\d+", "#", note.name)] += of(note)
        return counts


class _Connection(asyncio.Protocol):
    def __init__(self, store):
        self.store, self.bytes, self.call = store, bytearray(), None

    def connection_made(self, link):
        self.link = link

    def connection_lost(self, _):
        self.store.in_hand.pop(self.link, None)

    def data_received(self, more):
        self.bytes += more
        if not self.call and (end := self.bytes.find(b"\r\n\r\n")) >= 0:
            self.call = _Call(self.store, self.bytes[:end])
            del self.bytes[: end + 4]
        if self.call and len(self.bytes) >= int(self.call.headers.get("Content-Length", 0)):
            call, self.call = self.call, None
            call.body, call.link, self.bytes = bytes(self.bytes), self.link, bytearray()
            self.store.take(call)


def put_titles(store, files, rows, classes=200, seed=1, folder="data"):
    """Makes CSV files of labels and titles in the bucket. Returns the words that read them."""
    chance = random.Random(seed)
    lines = [
        f"K{kind},{' '.join(f'w{kind * 5 + chance.randrange(30)}' for _ in range(6))} "
        for kind in chance.choices(range(classes), k=20_000)
    ]
    for part in range(files):
        text = "".join(
            f"{line}x{chance.randrange(3000)}\n" for line in chance.choices(lines, k=rows)
        )
        store.put(f"{folder}/part-{part:05}.csv", f"label,text\n{text}".encode())
    return [f"s3://shop/{folder}", "--ngrams", 1]


def fingerprint_of(words):
    return ask("train", *words, "--no-save", "--threads", 2)["fingerprint"]


def crowd(name, nodes, words, memory="128MiB", gap=0):
    """Starts the machines of one run, `gap` seconds apart. Each has an access key of its own, by
    which the store tells them apart."""
    words, machines = (
        [
            *words,
            "--nodes",
            nodes,
            "--state",
            f"s3://shop/{name}/state",
            "--out",
            f"s3://shop/{name}/model",
        ],
        [],
    )
    for number in range(nodes):
        machines.append(
            Machine(
                words,
                "--name",
                f"m{number}",
                memory=memory,
                env=os.environ | {"AWS_ACCESS_KEY_ID": f"m{number}"},
            )
        )
        time.sleep(gap)
    return machines


def write_titles(path, rows, classes, label="K{0}".format, seed=1):
    """Writes a CSV file whose rows go through the classes in turn. Its column `branch` has each
    label without its last part."""
    chance = random.Random(seed)
    with open(path, "w") as file:
        file.write("label,text,branch\n")
        for row in range(rows):
            name, words = (
                label(kind := row % classes),
                (f"w{kind * 3 + chance.randrange(12)}" for _ in range(5)),
            )
            file.write(f"{name},{' '.join(words)},{name.rpartition(' > ')[0]}\n")


def processor_seconds(*words, limit=100):
    """The processor time of a command that must succeed, on two threads. It is ended after `limit`
    seconds."""
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    call = attempt(*words, "--threads", 2, timeout=limit)
    call.status in (0, None) or no_case(f"`{words[0]}` ended with {call.status}: {call.said}")
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
