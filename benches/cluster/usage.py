"""Samples Linux's counters of one machine, and packs them with its logs for phases.py."""

import json
import lzma
import os
import re
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime, timezone
from itertools import pairwise
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
# Adding up so many numbers takes about half a millisecond. Its time shows how fast a core is.
PROBE_NUMBERS = 50_000


def sample(folder: Path, pids: dict[str, int]) -> dict:
    """The counters since the machine started. `folder` is on the disk that is measured."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, idle, iowait, irq, softirq, stolen = ticks
    pages = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    memory = dict(re.findall(r"(\w+):\s+(\d+)", Path("/proc/meminfo").read_text()))
    names, counts = re.findall(r"^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    return {
        "time": round(time.time(), 3),
        "cores": os.cpu_count(),
        "user_seconds": (user + nice) / TICKS,
        "kernel_seconds": (system + irq + softirq) / TICKS,
        "stolen_seconds": stolen / TICKS,
        "idle_seconds": idle / TICKS,
        "iowait_seconds": iowait / TICKS,
        "probe_microseconds": probe_microseconds(),
        "links": link_bytes(),
        "resent_packets": int(counts.split()[names.split().index("RetransSegs")]),
        "read_bytes": int(pages["pgpgin"]) << 10,
        "written_bytes": int(pages["pgpgout"]) << 10,
        "disk_busy_seconds": disk_busy_seconds(folder),
        "memory_bytes": int(memory["MemTotal"]) - int(memory["MemAvailable"]) << 10,
        "disk_bytes": shutil.disk_usage(folder).used,
        "processes": dict(process_counters(pids)),
    }


def probe_microseconds() -> int:
    began = time.thread_time_ns()
    sum(range(PROBE_NUMBERS))
    return (time.thread_time_ns() - began) // 1000


def link_bytes() -> dict[str, list[int]]:
    """The bytes that each network interface has received and sent."""
    lines = Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]
    return {name: [int(rest[0]), int(rest[8])] for name, *rest in map(str.split, lines)}


def disk_busy_seconds(folder: Path) -> float:
    """For how long the folder's disk has had a request to serve. It is 0 for a folder in memory."""
    device = folder.stat().st_dev
    for major, minor, *fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(major), int(minor)) == device:
            return int(fields[10]) / 1000
    return 0


def process_counters(pids: dict[str, int]) -> Iterator[tuple[str, list[float]]]:
    """Each living process's seconds in its own code and in the kernel, and its peak memory."""
    for name, pid in pids.items():
        with suppress(OSError, IndexError, TypeError):
            # The etcd server is the only child of `rotamax etcd`.
            process = Path(f"/proc/{children(pid)[0] if name == 'etcd' else pid}")
            user, kernel = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
            peak = re.search(r"VmHWM:\s+(\d+)", (process / "status").read_text())[1]
            yield name, [int(user) / TICKS, int(kernel) / TICKS, int(peak) << 10]


def children(pid: int) -> list[int]:
    return [
        int(child)
        for task in Path(f"/proc/{pid}/task").iterdir()
        for child in (task / "children").read_text().split()
    ]


def read(path: Path, since: float) -> list[dict]:
    """The samples from that Unix time on, but for the last line, which may be half written."""
    lines = path.read_text().splitlines()[:-1]
    return [each for each in map(json.loads, lines) if each["time"] >= since]


def lines_between(log: str, start: float, end: float) -> str:
    """The lines of a log between two Unix times, and any that have no time, such as a panic's."""
    first, last = (datetime.fromtimestamp(it, timezone.utc).isoformat() for it in (start, end))
    return "\n".join(it for it in log.splitlines() if first <= it <= last or not it[:1].isdigit())


def pack(samples: list[dict], logs: Path, out: Path) -> None:
    """Writes the samples, and the lines of the logs from the first sample on."""
    times = samples[0]["time"], time.time()
    texts = {log.stem: lines_between(log.read_text(), *times) for log in logs.glob("*.log")}
    out.write_bytes(
        lzma.compress(json.dumps({"samples": samples, "logs": texts}).encode(), preset=2)
    )


def unpack(path: Path) -> tuple[list[dict], dict[str, str]]:
    """A machine's samples, and its logs by their processes' names."""
    packed = json.loads(lzma.decompress(path.read_bytes()))
    return packed["samples"], packed["logs"]


def busy_seconds(each: dict) -> float:
    return each["user_seconds"] + each["kernel_seconds"]


def timeline(samples: list[dict], every: int) -> Iterator[str]:
    """A line for each `every` samples."""
    for before, after in pairwise(samples[::every]):
        seconds = after["time"] - before["time"]
        iowait, read_bytes, written_bytes = (
            (after[key] - before[key]) / seconds
            for key in ("iowait_seconds", "read_bytes", "written_bytes")
        )
        yield (
            f"{after['time'] - samples[0]['time']:4.0f} s: "
            f"{(busy_seconds(after) - busy_seconds(before)) / seconds:.1f} cores, "
            f"{iowait:.1f} waiting for the disk, "
            f"read {read_bytes / 1e6:.0f} and wrote {written_bytes / 1e6:.0f} MB/s, "
            f"memory {after['memory_bytes'] / 1e9:.1f} GB, disk {after['disk_bytes'] / 1e9:.1f} GB"
        )


def totals(samples: list[dict], leaders: list[str]) -> str:
    """The machine's peaks and totals, and those of its largest node, its leaders and etcd."""

    def seen(name: str) -> list[list[float]]:
        return [each["processes"][name] for each in samples if name in each["processes"]]

    def peak(name: str) -> float:
        return max(peak for *_, peak in seen(name))

    def used(name: str) -> str:
        # A process that was started again counts from zero.
        steps = (sum(after[:2]) - sum(before[:2]) for before, after in pairwise(seen(name)))
        return f"{name} {sum(max(it, 0) for it in steps):.0f} s and {peak(name) / 2**20:.0f} MiB"

    nodes = {name for each in samples for name in each["processes"]} - {"etcd"}
    figures = [
        f"peak memory {max(each['memory_bytes'] for each in samples) / 1e9:.1f} GB",
        f"peak disk {max(each['disk_bytes'] for each in samples) / 1e9:.1f} GB",
        f"disk at first {samples[0]['disk_bytes'] / 1e9:.1f} GB",
        f"busy {busy_seconds(samples[-1]) - busy_seconds(samples[0]):.0f} core-s",
        f"largest node {used(max(nodes, key=peak))}",
        *(f"LEADER {used(name)}" for name in leaders if name in nodes),
        *([used("etcd")] if seen("etcd") else []),
    ]
    return "; ".join(figures)
