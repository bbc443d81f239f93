"""Joins chosen loopback ports of a new network namespace to those of the old one.

Run `relay.py old PORT...` in the one and `relay.py new PORT...` in the other, in one folder."""

import asyncio
import sys
from contextlib import suppress
from functools import partial

PROGRAM = [sys.executable, __file__]


async def pipe(reader, writer):
    with suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)
    writer.close()


async def join(connect, reader, writer):
    far = await connect()
    await asyncio.gather(pipe(reader, far[1]), pipe(far[0], writer))


async def main(side, *ports):
    for port in ports:
        tcp, unix = ("127.0.0.1", int(port)), port + ".sock"
        if side == "new":
            connect = partial(asyncio.open_unix_connection, unix)
            await asyncio.start_server(partial(join, connect), *tcp)
        else:
            connect = partial(asyncio.open_connection, *tcp)
            await asyncio.start_unix_server(partial(join, connect), unix)
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
