"""What each machine does in a run on separate machines. Any launcher may call it; see README.md.

Every command takes the same --dir, which is a folder on the machine's own disk.
"""

import argparse
import json
import math
import os
import random
import resource
import shlex
import shutil
import signal
import subprocess
import sys
import time
import zipfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import faults
import usage
import workloads
from program import Rotamax, Watch

ETCD_MEMBERS = 3
ETCD_PORT = 2379
FIRST_NODE_PORT = 7470
RESTART_SECONDS = 1
POLL_SECONDS = 0.25
STOP_SECONDS = 10
# The share of a machine's memory that its nodes get by default.
MEMORY_SHARE = 0.85
USAGE_FILE = "usage.jsonl"


def etcd_addresses(hosts: str, port: int = ETCD_PORT) -> str:
    """`hosts` is a pattern for the machines' names, with {} for a machine's number."""
    return ",".join(f"{hosts.format(index)}:{port}" for index in range(ETCD_MEMBERS))


def credentials(args: argparse.Namespace) -> None:
    """Makes the keys in --dir. Run it once, anywhere, and copy the folder to every machine."""
    command = ["rotamax", "credentials", "--out", args.dir, "--etcd", etcd_addresses(args.hosts)]
    subprocess.run([*command, "--nodes", etcd_addresses(args.hosts, FIRST_NODE_PORT)], check=True)


def parts(args: argparse.Namespace) -> None:
    """Makes this machine's share of a workload's text. Machine 0 also makes the test file.

    Several numbers after --index make one machine stand in for others that did not start.
    """
    began, data = time.monotonic(), args.workload.folder(args.dir, args.machines)
    shutil.rmtree(data, ignore_errors=True)
    (data / "train").mkdir(parents=True)
    count = args.workload.parts(args.machines)
    mine = [part for index in args.index for part in range(index, count, args.machines)]
    if args.workload.synth_options:
        synth = [*args.workload.synth_arguments(), "--parts", count, "--out", data]
        shares = [[f"--part={part}"] for part in mine] + [["--test-only"]] * (0 in args.index)
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(lambda share: Rotamax().call(*synth, *share), shares))
    elif args.archive:
        names = [f"train/part-{part:02}.tsv" for part in mine] + ["test.tsv"] * (0 in args.index)
        with zipfile.ZipFile(args.archive) as archive:
            archive.extractall(data, names)
    else:
        sys.exit(f"{args.workload.name} needs --archive; README.md says how to make it")
    # Otherwise the job would share the disk with the writing of its own input.
    for part in data.glob("train/*"):
        with part.open() as file:
            os.fsync(file)
    size, free = sum(f.stat().st_size for f in data.glob("train/*")), shutil.disk_usage(data).free
    print(f"{size / 1e9:.2f} GB in {time.monotonic() - began:.0f} s; {free / 1e9:.0f} GB free")


def generation(folder: Path) -> int:
    """How many times `reclaim` has replaced this machine's nodes."""
    return len(list(folder.glob("nodes/generation-*")))


def commands(args: argparse.Namespace) -> dict[str, tuple[list[object], int | None]]:
    """By name, each process that this machine runs, and its limit on memory."""
    host, count = args.hosts.format(args.index), args.nodes
    all_memory = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    memory = (args.memory_mib or int(MEMORY_SHARE * all_memory / count) >> 20) << 20
    threads = args.threads or max(os.cpu_count() // count, 1)
    disk = (args.disk_mib or 0) << 20 or shutil.disk_usage(args.dir).free * 9 // 10 // count
    shared = ["--credentials", args.credentials]
    shared += ["--state", args.state] if args.state else ["--etcd", etcd_addresses(args.hosts)]
    found = {}
    if args.index < ETCD_MEMBERS and not args.state:
        etcd = ["etcd", "--dir", (args.etcd_dir or args.dir) / "etcd", *shared]
        found["etcd"] = (
            [*etcd, "--advertise", f"{host}:{ETCD_PORT}", "--listen", args.listen],
            None,
        )
    first = generation(args.dir) * count
    for number in range(first, first + count):
        name, port = f"{host}-{number}", FIRST_NODE_PORT + number
        node = ["node", "--dir", args.dir / "nodes" / name, *shared, "--name", name, "--host", host]
        node += ["--advertise", f"{host}:{port}", "--listen", f"{args.listen}:{port}"]
        if args.bad_day and bad_day_role(args.index) == "slow link":
            node += ["--link-rate", faults.SLOW_LINK_RATE]
        node += ["--data-root", args.dir / "data", "--memory", memory, "--disk", disk]
        found[name] = ([*node, "--threads", threads, *shlex.split(args.node_options)], memory)
    return found


def run(args: argparse.Namespace) -> None:
    """Runs the nodes, and an etcd member on the first three machines, until it is terminated.

    Without --resume, it starts from empty folders but for the data. Like a service manager, it
    starts again any process that ends. Every second it records what the machine has used.
    """
    if not args.resume:
        # If a new, empty etcd met one of the old nodes, the cluster would wait to be recovered.
        if (args.dir / "runner.pid").exists():
            sys.exit("an earlier `run` has not been stopped; first use `stop` on every machine")
        for folder in (args.dir / "nodes", args.dir / "pids", (args.etcd_dir or args.dir) / "etcd"):
            shutil.rmtree(folder, ignore_errors=True)
    for folder in (args.logs, args.dir / "data", args.dir / "nodes", args.dir / "pids"):
        folder.mkdir(parents=True, exist_ok=True)
    if args.bad_day and bad_day_role(args.index) == "cut off":
        os.setgid(faults.CUT_OFF_GROUP)
    with stoppable(args.dir / "runner.pid"):
        supervise(args)


def supervise(args: argparse.Namespace) -> None:
    wanted, running, seen_generation = commands(args), {}, 0
    try:
        with (args.dir / USAGE_FILE).open("w", buffering=1) as samples:
            while True:
                if generation(args.dir) != seen_generation:
                    wanted, seen_generation = commands(args), seen_generation + 1
                for name, (command, memory) in wanted.items():
                    is_down = name not in running or running[name].poll() is not None
                    is_reclaimed = (args.dir / "reclaiming").exists()
                    if is_down and not is_reclaimed and generation(args.dir) == seen_generation:
                        running[name] = start(command, memory, args.logs / f"{name}.log")
                        # It is renamed into place, because a fault may read it at any moment.
                        (args.dir / "new.pid").write_text(str(running[name].pid))
                        (args.dir / "new.pid").rename(args.dir / "pids" / name)
                processes = {name: process.pid for name, process in running.items()}
                print(json.dumps(usage.sample(args.dir, processes)), file=samples)
                time.sleep(RESTART_SECONDS)
    finally:
        for process in running.values():
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def start(command: list[object], memory_bytes: int | None, log: Path) -> subprocess.Popen:
    def limit() -> None:
        if memory_bytes:
            resource.setrlimit(resource.RLIMIT_DATA, (memory_bytes, memory_bytes))

    with log.open("a") as out:
        return subprocess.Popen(
            ["rotamax", *map(str, command)],
            stdout=out,
            stderr=out,
            preexec_fn=limit,
            start_new_session=True,
        )


def report(args: argparse.Namespace) -> None:
    """Prints this machine's peaks and totals since `run` began, or since --since."""
    samples = usage.read(args.dir / USAGE_FILE, args.since)
    if args.every:
        print(*usage.timeline(samples, args.every), sep="\n")
    leaders = [log.stem for log in args.logs.glob("*.log") if "leading in term" in log.read_text()]
    print(usage.totals(samples, leaders))


def pack(args: argparse.Namespace) -> None:
    """Writes this machine's counters and logs to one small file, for phases.py."""
    usage.pack(usage.read(args.dir / USAGE_FILE, args.since), args.logs, args.out)


def node_names(args: argparse.Namespace) -> list[str]:
    return sorted(file.name for file in (args.dir / "pids").iterdir() if file.name != "etcd")


def pids(args: argparse.Namespace, names: list[str] | None = None) -> list[int]:
    """The processes of these nodes, or of all this machine's."""
    return [int((args.dir / "pids" / name).read_text()) for name in names or node_names(args)]


def log(event: str) -> None:
    print(f"{time.time():.1f} {event}", flush=True)


def watch(args: argparse.Namespace) -> Watch:
    return Watch(Rotamax(args.cluster), POLL_SECONDS)


def slow(args: argparse.Namespace) -> None:
    """Leaves this machine's nodes one part in --factor of their time, for --seconds."""
    with stoppable(args.dir / "faults.pid"), faults.slowed(pids(args), args.factor):
        time.sleep(args.seconds)


def harass(args: argparse.Namespace) -> None:
    """Kills or pauses a random node of this machine now and then. `run` restarts a killed one."""
    draws, end = random.Random(args.seed), time.monotonic() + args.seconds
    with stoppable(args.dir / "faults.pid"):
        while (gap := draws.expovariate(1 / args.mean_gap_seconds)) < end - time.monotonic():
            time.sleep(gap)
            victim, is_killed = draws.choice(node_names(args)), draws.random() < 0.5
            log(f"{'killed' if is_killed else 'paused'} {victim}")
            if is_killed:
                faults.send(pids(args, [victim]), signal.SIGKILL)
            else:
                faults.pause(pids(args, [victim]), args.pause_seconds)


def destroy(args: argparse.Namespace) -> None:
    """Freezes this machine's nodes for good and deletes their folders.

    Their connections stay open and fall silent, as those of a machine that has lost its power do.
    """
    faults.send(pids(args), signal.SIGSTOP)
    log(f"lost {' '.join(node_names(args))}")
    faults.delete_disk(args.dir / "nodes")


def lose(args: argparse.Namespace) -> None:
    """Loses this machine's nodes and their disks, once a job is training."""
    if watch(args).until(0):
        time.sleep(args.after_seconds)
        destroy(args)


def await_commit(args: argparse.Namespace) -> None:
    """Returns as soon as the running job has committed --epoch, so that a fault may follow."""
    if not watch(args).until_committed(args.epoch):
        sys.exit("the job has ended")
    log(f"epoch {args.epoch} is committed")


def reclaim(args: argparse.Namespace) -> None:
    """Takes this machine's nodes and their disks in one of three waves of the next job.

    Each wave takes an eighth of the machines, but none that runs etcd. `run` then starts empty
    nodes with new names and ports, as a new machine would. The machine keeps its input files.
    """
    wave = (args.index - ETCD_MEMBERS) % faults.RECLAIMED_ONE_IN
    if args.index < ETCD_MEMBERS or wave >= len(faults.RECLAIM_WAVES):
        return
    with stoppable(args.dir / "faults.pid"):
        if not watch(args).until_share(faults.RECLAIM_WAVES[wave]):
            sys.exit("the job ended before this machine was reclaimed")
        names, successor = node_names(args), generation(args.dir) + 1
        (args.dir / "reclaiming").touch()
        try:
            seconds = faults.reclaim(pids(args), args.notice_seconds)
            for name in names:
                faults.delete_disk(args.dir / "nodes" / name)
                (args.dir / "pids" / name).unlink()
            (args.dir / "nodes" / f"generation-{successor}").touch()
        finally:
            (args.dir / "reclaiming").unlink()
        log(f"reclaimed {' '.join(names)} in {seconds:.1f} s")


def bad_day(args: argparse.Namespace) -> None:
    """Injects this machine's faults of a bad day into the next job. Most machines have none."""
    job, role = watch(args), bad_day_role(args.index)
    if role == "slow":
        with faults.slowed(pids(args)):
            job.until(math.inf)
    elif role == "lost" and job.until_share(faults.LOSS.share):
        destroy(args)
    elif role == "paused" and job.until_share(faults.PAUSE.share):
        log("paused")
        faults.pause(pids(args), faults.PAUSE.seconds)
    elif role == "cut off" and not args.no_partition and job.until_share(faults.PARTITION.share):
        with faults.cut_off():
            log("cut off")
            time.sleep(faults.PARTITION.seconds)


def bad_day_role(index: int) -> str | None:
    """What happens to a machine on a bad day. Those that run etcd are spared."""
    roles = [None] * ETCD_MEMBERS + ["slow link"] + ["slow"] * faults.SLOW_NODES
    roles += ["lost"] * faults.LOSS.nodes + ["paused"] * faults.PAUSE.nodes
    roles += ["cut off"] * faults.PARTITION.nodes
    return roles[index] if index < len(roles) else None


@contextmanager
def stoppable(pid_file: Path) -> Iterator[None]:
    """Lets `stop` find this process."""
    pid_file.write_text(str(os.getpid()))
    try:
        yield
    finally:
        pid_file.unlink(missing_ok=True)


def stop(args: argparse.Namespace) -> None:
    """Ends `slow` or `harass`, and then `run` with its processes."""
    for name in ["faults.pid"] + ["runner.pid"] * (not args.only_faults):
        with suppress(ProcessLookupError, FileNotFoundError):
            os.kill(int((args.dir / name).read_text()), signal.SIGTERM)
            deadline = time.monotonic() + STOP_SECONDS
            while (args.dir / name).exists() and time.monotonic() < deadline:
                time.sleep(0.05)
        (args.dir / name).unlink(missing_ok=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    def command(function, *options: tuple[str, dict]) -> None:
        name, text = function.__name__.replace("_", "-"), function.__doc__
        subparser = subparsers.add_parser(name, help=text.splitlines()[0], description=text)
        subparser.set_defaults(function=function, only_faults=False)
        for name, settings in [("--dir", dict(type=Path, required=True)), *options]:
            subparser.add_argument(name, **settings)

    hosts = ("--hosts", dict(required=True, help="the machines' names, with {} for the number"))
    index = ("--index", dict(type=int, required=True, help="this machine's number, from 0"))
    logs = ("--logs", dict(type=Path, required=True, help="a folder for the processes' logs"))
    cluster = ("--cluster", dict(type=Path, required=True, help="the connection file"))
    seconds = ("--seconds", dict(type=float, required=True))
    since = ("--since", dict(type=float, default=0, help="a Unix time"))
    command(credentials, hosts)
    command(
        parts,
        ("--index", dict(index[1], nargs="+")),
        ("--workload", dict(type=workloads.parse, required=True, metavar="NAME[:ROWS]")),
        ("--machines", dict(type=int, required=True)),
        ("--archive", dict(type=Path, help="the zip file of `kernel`")),
    )
    command(
        run,
        *(hosts, index, logs),
        ("--credentials", dict(type=Path, required=True)),
        ("--etcd-dir", dict(type=Path, help="a folder on another disk, if there is one")),
        ("--state", dict(help="keep the records under this new prefix of a bucket, not in etcd")),
        ("--resume", dict(action="store_true", help="keep the folders, as after a loss of power")),
        ("--nodes", dict(type=int, default=1, help="on this machine")),
        ("--threads", dict(type=int, help="of each node [default: its share of the cores]")),
        ("--memory-mib", dict(type=int, help="of each node [default: its share of the memory]")),
        ("--disk-mib", dict(type=int, help="of each node [default: its share of the free disk]")),
        ("--listen", dict(default="0.0.0.0", help="the address to listen on")),
        ("--node-options", dict(default="", help="further options for `rotamax node`")),
        # It makes those two faults possible. It is off because calm runs do not need them. Turn it
        # on before a run with many faults, as in journal/full.md. Its gain was not measured.
        ("--bad-day", dict(action="store_true", help="prepare the slow link and the partition")),
    )
    command(
        report,
        logs,
        since,
        ("--every", dict(type=int, help="also print a line for each so many seconds")),
    )
    command(pack, logs, since, ("--out", dict(type=Path, required=True)))
    command(slow, seconds, ("--factor", dict(type=float, default=faults.SLOW_FACTOR)))
    command(
        harass,
        seconds,
        ("--seed", dict(type=int, required=True)),
        ("--mean-gap-seconds", dict(type=float, default=60)),
        ("--pause-seconds", dict(type=float, default=8)),
    )
    command(
        lose,
        cluster,
        ("--after-seconds", dict(type=float, default=1, help="from the start of training")),
    )
    command(await_commit, cluster, ("--epoch", dict(type=int, required=True)))
    command(
        reclaim,
        *(index, cluster),
        ("--notice-seconds", dict(type=float, default=faults.NOTICE_SECONDS, help="0 gives none")),
    )
    command(
        bad_day,
        *(index, cluster),
        # It avoids a second partition. It is off because the run would otherwise have none. Turn it
        # on if the launcher cuts the network. Its gain was not measured, and no journal entry
        # covers it.
        ("--no-partition", dict(action="store_true", help="the launcher will make it")),
    )
    # --only-faults saves starting the nodes again. It is off because `stop` should leave nothing
    # running. Turn it on between runs on one cluster. Its gain was not measured, and no journal
    # entry covers it.
    command(stop, ("--only-faults", dict(action="store_true", help="leave the nodes running")))
    args = parser.parse_args()
    # Unwind, so that no node is left running or paused.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    args.function(args)


if __name__ == "__main__":
    main()
