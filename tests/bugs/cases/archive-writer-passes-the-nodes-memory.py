"""A node writes a model to an archive in a bucket that is slow, and meanwhile trains another job.

Right: the node and the writer that it has started keep to its --memory together. The program's
code, which they share, is counted once."""

import re
import threading
from contextlib import suppress
from pathlib import Path

from bed import Cluster, ask, bug, isolate, no_case, on_exit, right, synth, until
from buckets_bed import Store, many_rows

isolate()
MEMORY_MIB = 96
first = many_rows()
second = synth("second", rows=250_000, features=500, classes=20)
store, is_held, is_over = Store(), threading.Event(), threading.Event()


def hold(request):
    if request.command == "PUT" and int(request.headers.get("Content-Length", 0)) > 4 << 20:
        is_held.set()
        is_over.wait()


def field(pid, name):
    return int(re.search(rf"{name}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def measure():
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, TypeError):
            if "write-to-archive" in (process / "cmdline").read_text():
                node = field(process.name, "PPid")
                seen.append((field(node, "VmRSS") / 1024, field(process.name, "RssAnon") / 1024))


store.fault, seen = hold, []
cluster = Cluster(
    2,
    "--archive",
    "s3://shop/models",
    "--set",
    "failure-timeout=10s",
    "--set",
    "etcd-lease=10s",
    memory=f"{MEMORY_MIB}MiB",
)
on_exit(is_over.set)
ask("submit", first, "--epochs", 1)
is_held.wait(40) or no_case("the model was not sent to the archive")
threading.Thread(target=until, args=(measure, 300, 0.02), daemon=True).start()
ask("submit", second, "--epochs", 5)
until(lambda: cluster.job(2).get("state") == "done", 120) or no_case("the second job did not end")
node, writer = max(seen, key=sum)
if node > MEMORY_MIB:
    no_case(f"control: the node had {node:.1f} MiB even without its writer")
verdict = bug if node + writer > MEMORY_MIB else right
verdict(f"a node of {MEMORY_MIB} MiB had {node:.1f} MiB resident, and its writer {writer:.1f} more")
