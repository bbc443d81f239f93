"""Right: "A member whose disk is good never gives up its vote" (docs/operations.md; ET2). etcd-2's
replacement is first given etcd-0's --advertise. On the new machine that address leads to the
machine itself, as a clone's own host name does. In the control it leads to etcd-0."""

import os
import subprocess
import sys
import time
from pathlib import Path

from bed import ROTAMAX, attempt, bug, no_case, on_exit, right, until
from storage_bed import MEMBERS, Store, train

# The new machine is a network namespace. Relays join chosen ports of it to those of the cluster.
Path("relay.py").write_text("""
import asyncio as a, contextlib, functools, sys
async def pipe(reader, writer):
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)
    writer.close()
async def join(connect, reader, writer):
    far = await connect()
    await a.gather(pipe(reader, far[1]), pipe(far[0], writer))
async def main(side, *ports):
    for port in ports:
        tcp, unix, part = ("127.0.0.1", int(port)), port + ".sock", functools.partial
        if side == "new":
            await a.start_server(part(join, part(a.open_unix_connection, unix)), *tcp)
        else:
            await a.start_unix_server(part(join, part(a.open_connection, *tcp)), unix)
    await a.Event().wait()
a.run(main(*sys.argv[1:]))
""")
cluster = Store(3)
job = train()


def ports(members):
    return [str(cluster.ports[name] + offset) for name in members for offset in range(3)]


def is_whole():
    return until(lambda: all(map(cluster.votes, MEMBERS)) and cluster.job(job).get("state"), 30)


def survives(reachable):
    cluster.wipe("etcd-2")
    words = [*cluster.commands["etcd-2"], "--listen", "127.0.0.3"]
    words[words.index("--advertise") + 1] = f"127.0.0.1:{cluster.ports['etcd-0']}"
    relay = f"{sys.executable} relay.py new {' '.join(ports(reachable))}"
    script = f'ip link set lo up; {relay} & sleep 2; exec "$@"'
    new = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", script, "sh", ROTAMAX, *words],
        stderr=open("new.log", "w"),
        start_new_session=True,
    )
    time.sleep(12)
    os.killpg(new.pid, 9)
    cluster.stop(*MEMBERS)
    cluster.start(*MEMBERS)
    return is_whole()


on_exit(
    subprocess.Popen(
        [sys.executable, "relay.py", "old", *ports(MEMBERS[:2])], stderr=subprocess.DEVNULL
    ).kill
)
survives(MEMBERS[:2]) or no_case("control: etcd did not survive")
"another member is running" in Path("new.log").read_text() or no_case("control: no refusal")
if not survives(["etcd-1"]):
    removed = "removed from the cluster" in cluster.log("etcd-0")
    bug(
        f"etcd-0 was {'' if removed else 'not '}removed, and 30 s after all three were started "
        f"with the right commands, `status` says: {attempt('status', job, timeout=30).said}"
    )
right("the healthy member kept its vote")
