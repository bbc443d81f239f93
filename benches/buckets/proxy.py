"""Stands between rotamax and a store on loopback, and makes that as slow as a cloud's.

It delays each request, caps each connection, counts the traffic, and may inject faults.
"""

import asyncio
import contextlib
import multiprocessing
import random
import socket
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PROCESSES = 4
# With faults, the first part of each period is a spell of 503.
PERIOD_SECONDS, SPELL_SECONDS, SHARE_BROKEN = 2.0, 0.5, 0.05
SLOW_DOWN = b"<Error><Code>SlowDown</Code></Error>"


@dataclass
class Proxy:
    port: int
    store_port: int
    delay_seconds: float
    bytes_per_second: float
    has_faults: bool
    log: Path | None
    # The requests so far, and the bytes of objects that have been sent to clients.
    counts: Any

    def take_counts(self) -> tuple[int, int]:
        with self.counts.get_lock():
            requests, sent = self.counts[:]
            self.counts[:] = [0, 0]
        return requests, sent

    async def copy(
        self,
        source: asyncio.StreamReader,
        sink: asyncio.StreamWriter,
        length: int,
        is_counted: bool = False,
    ) -> None:
        began, done = time.monotonic(), 0
        while done < length:
            more = await source.read(min(length - done, 1 << 18))
            if not more:
                raise EOFError
            done += len(more)
            if (early := done / self.bytes_per_second - (time.monotonic() - began)) > 0.001:
                await asyncio.sleep(early)
            sink.write(more)
            await sink.drain()
            with self.counts.get_lock():
                self.counts[1] += len(more) * is_counted

    async def relay(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        from_store, to_store = await asyncio.open_connection("127.0.0.1", self.store_port)
        with contextlib.suppress(EOFError, OSError):
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                verb, path = head.decode().split()[:2]
                if self.log:
                    with self.log.open("a") as log:
                        print(f"{time.time():.3f}", verb, path, header(head, "range"), file=log)
                await asyncio.sleep(self.delay_seconds)
                length = int(header(head, "content-length") or 0)
                if self.has_faults and time.time() % PERIOD_SECONDS < SPELL_SECONDS:
                    await reader.readexactly(length)
                    writer.write(b"HTTP/1.1 503 \r\nContent-Length: %d\r\n\r\n" % len(SLOW_DOWN))
                    writer.write(b"" if verb == "HEAD" else SLOW_DOWN)
                    continue
                to_store.write(head)
                await self.copy(reader, to_store, length)
                head = await from_store.readuntil(b"\r\n\r\n")
                writer.write(head)
                length = 0 if verb == "HEAD" else int(header(head, "content-length") or 0)
                is_download = verb == "GET" and "?" not in path
                is_broken = self.has_faults and is_download and random.random() < SHARE_BROKEN
                length //= 2 if is_broken else 1
                with self.counts.get_lock():
                    self.counts[0] += 1
                await self.copy(from_store, writer, length, is_download)
                while verb != "HEAD" and header(head, "transfer-encoding") == "chunked":
                    writer.write(line := await from_store.readline())
                    await self.copy(from_store, writer, int(line, 16) + 2)
                    if int(line, 16) == 0:
                        break
                if is_broken or header(head, "connection") == "close":
                    break
        writer.close()
        to_store.close()

    def serve(self, listener: socket.socket) -> None:
        async def serve() -> None:
            await (
                await asyncio.start_server(self.relay, sock=listener, backlog=1024)
            ).serve_forever()

        asyncio.run(serve())


def header(head: bytes, name: str) -> str:
    lines = (line.partition(": ") for line in head.decode("latin1").lower().split("\r\n"))
    return next((value for key, _, value in lines if key == name), "")


@contextlib.contextmanager
def delaying(
    store_port: int, milliseconds: float, megabytes: float, has_faults: bool, log: Path | None
) -> Iterator[Proxy]:
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    context, port = multiprocessing.get_context("fork"), listener.getsockname()[1]
    counts = context.Array("q", 2)
    proxy = Proxy(port, store_port, milliseconds / 1000, megabytes * 1e6, has_faults, log, counts)
    servers = [context.Process(target=proxy.serve, args=[listener]) for _ in range(PROCESSES)]
    for server in servers:
        server.start()
    try:
        yield proxy
    finally:
        for server in servers:
            server.kill()
