"""Commands that record a run on separate machines, whose faults are injected by other means.

Start each node and etcd member under `supervise`. Start `watch-disk` beside each node before the
node itself. Run `traffic` on a machine that has no faults, and record each fault with `note`. Then
gather every `--out` below one folder, and `check` it. No `--out` may be on a disk that loses power.
"""

import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from . import record
from .clients import Client, Traffic
from .datasets import DataSets, JobOverrides, Spec
from .disks import DiskWatcher
from .history import History
from .logs import LOG_FILTER
from .record import Recorder, spawn, wait_for

_CONNECT_SECONDS = 60
_RESCAN_SECONDS = 20
_STATUS_SECONDS = 1


def supervise(args):
    """Runs a process and keeps its log. If it ends by itself, records that and restarts it."""
    recorder = Recorder(args.out, f"exits-{args.name}")
    environment = os.environ | {"ROTAMAX_LOG": LOG_FILTER}
    with open(args.out / f"{args.name}.log", "a") as log:
        while True:
            print(f"=== started at {time.time():.3f}", file=log, flush=True)
            status = subprocess.call(args.words, stdout=log, stderr=log, env=environment)
            recorder.add("exit", host=args.name, status=status)
            time.sleep(1)


def watch_disk(args):
    """Records one node's disk until it is killed."""
    recorder = Recorder(args.out, f"disk-{args.node}-{time.time_ns()}")
    recorder.add("machine", node=args.node, host=args.host or args.node, memory_bytes=None)
    watcher = DiskWatcher(recorder, args.node, args.dir / "objects")
    print("watching", flush=True)
    while True:
        time.sleep(_RESCAN_SECONDS)
        watcher.scan()


def _record_peak_memory(client: Client, stop: threading.Event):
    """A node forgets its peak when it is restarted, so the status is read throughout the run."""
    while not stop.wait(_STATUS_SECONDS):
        client.cluster_status()


def traffic(args):
    """Submits and queries jobs until `--until` exists, and then completes the record."""
    recorder = Recorder(args.out, "clients")
    history = History(recorder, args.etcd.split(","), args.credentials)
    if not wait_for(lambda: min(history.seen.values()) > 1, _CONNECT_SECONDS):
        sys.exit(f"some member of {args.etcd} has not answered, so its history cannot be recorded")
    scratch = Path(tempfile.mkdtemp())
    datasets = DataSets(args.binary, scratch, args.seed)
    client = Client(args.binary, args.credentials / "connection.toml", datasets, recorder)
    pinned = [client.through(address, scratch) for address in args.through]
    users = Traffic(client, args.seed)
    users.adjust = JobOverrides.from_arguments(args).adjust
    specs = list(map(Spec.named, args.spec))
    users.start(specs, args.users, [client, client, *pinned])
    users.add_user_of_derived_jobs(specs[-1], shared_files=False)
    for number, name in enumerate(args.large):
        users.add_user(f"large-{number}", [Spec.named(name)])
    finished = threading.Event()
    reader = spawn(_record_peak_memory, client, finished)
    print("loading", flush=True)
    wait_for(args.until.exists, args.seconds, every=0.5)
    users.finish()
    finished.set()
    reader.join()
    users.read_out()
    print("settled", flush=True)
    calls = [event for event in record.load(args.out) if event["kind"] == "call"]
    datasets.record_references(recorder, calls)
    print("done", flush=True)


def note(args):
    """Records one fault."""
    recorder = Recorder(args.out, "faults")
    recorder.add("fault", t=args.at, fault=args.fault, victims=args.nodes)
    for node in args.nodes if args.disk_destroyed else []:
        recorder.add("destroyed", t=args.at, node=node, names="all", by_restart=True)


def add_commands(commands, path):
    keep = commands.add_parser("supervise", help="run a node or an etcd member, and keep its log")
    keep.add_argument("--name", required=True, help="a node's --name, or any name for a member")
    keep.add_argument("words", nargs="+", metavar="COMMAND", help="after --")

    watch = commands.add_parser("watch-disk", help="record one real machine's disk")
    watch.add_argument("--node", required=True, help="the node's --name")
    watch.add_argument("--host", help="its machine [default: the name]")
    watch.add_argument("--dir", type=path, required=True, help="its --dir")

    load = commands.add_parser("traffic", help="use a real cluster, and record that and its etcd")
    load.add_argument("--etcd", required=True)
    load.add_argument("--credentials", type=path, required=True)
    load.add_argument(
        "--spec",
        nargs="+",
        required=True,
        help="each is ROWS-FEATURES-CLASSES-EPOCHS, and any further fields of `datasets.Spec`",
    )
    load.add_argument(
        "--large", nargs="*", default=[], help="specs too large for one node, each for its own user"
    )
    load.add_argument(
        "--through", nargs="*", default=[], help="add an observer that knows only this node"
    )
    JobOverrides.add_arguments(load)
    load.add_argument("--users", type=int, default=3)
    load.add_argument("--seed", type=int, default=1)
    load.add_argument("--until", type=path, required=True, help="make this file once all is healed")
    load.add_argument("--seconds", type=float, default=1800, help="the longest to wait for it")

    noted = commands.add_parser("note", help="record a fault")
    noted.add_argument("fault")
    noted.add_argument("nodes", nargs="*")
    noted.add_argument("--at", type=float, default=time.time(), help="Unix time [default: now]")
    # It tells the checks that copies may rightly be missing. It is off because that would hide a
    # real loss. Turn it on only for a fault that destroyed a disk. Its gain was not measured, and
    # no journal entry covers it.
    noted.add_argument("--disk-destroyed", action="store_true")

    for each, run in ((keep, supervise), (watch, watch_disk), (load, traffic), (noted, note)):
        each.add_argument("--out", type=path, required=True)
        each.set_defaults(run=run)
