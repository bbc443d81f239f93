"""Simulates machines. Each has a network namespace, an ext4 disk and a supervised process.

They are all inside the namespaces that `runner` gives a scenario, and so vanish when it ends.
"""

import fcntl
import itertools
import os
import re
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from .record import Recorder, spawn, wait_for

HEAD_START = 5  # How much less nice the harness is than the processes that it starts.
_EXT4_IOC_SHUTDOWN, _NO_LOG_FLUSH = 0x8004587D, 2


def run(*command, stdin: str | None = None) -> str:
    done = subprocess.run(list(map(str, command)), input=stdin, capture_output=True, text=True)
    assert done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout


class Network:
    """Routes between the hosts. Clients run in the router's namespace, so no cut affects them."""

    def __init__(self):
        run("ip", "link", "set", "lo", "up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        Path("/run/netns").mkdir(exist_ok=True)
        run("mount", "-t", "tmpfs", "namespaces", "/run/netns")
        self._numbers = itertools.count(1)
        rules = """table ip faults {
            set cut { type ipv4_addr . ipv4_addr; }
            set unpowered { type ipv4_addr; }
            counter corrupted { }
            chain arriving { type filter hook prerouting priority 0; ip saddr @unpowered drop; }
            chain crossing { type filter hook forward priority 0; ip saddr . ip daddr @cut drop; }
            chain noise { type filter hook postrouting priority 0; }
        }"""
        run("nft", "-f", "-", stdin=rules)

    def attach(self, name: str) -> str:
        """Makes a namespace with a link to the router, and returns its address."""
        subnet = f"10.201.{next(self._numbers)}"
        outside = f"""netns add {name}
            link add {name} type veth peer name eth0 netns {name}
            address add {subnet}.1/24 dev {name}
            link set {name} up\n"""
        inside = f"""link set lo up
            address add {subnet}.2/24 dev eth0
            link set eth0 up
            route add default via {subnet}.1\n"""
        run("ip", "-batch", "-", stdin=outside)
        run("ip", "-netns", name, "-batch", "-", stdin=inside)
        return f"{subnet}.2"

    def cut(self, senders, receivers):
        pairs = ", ".join(f"{a.address} . {b.address}" for a in senders for b in receivers)
        run("nft", f"add element ip faults cut {{ {pairs} }}")

    def heal(self):
        run("nft", "flush set ip faults cut; flush chain ip faults noise")

    def set_unpowered(self, host, unpowered: bool):
        run(
            "nft",
            f"{'add' if unpowered else 'delete'} element ip faults unpowered {{ {host.address} }}",
        )

    def corrupt(self, host, one_in: int):
        """Alters a bit of some large packets. A veth skips TCP's checksum, so they arrive."""
        for end in ("saddr", "daddr"):
            chosen = f"ip {end} {host.address} ip length > 400 numgen random mod {one_in} 0"
            run("nft", f"add rule ip faults noise {chosen} counter name corrupted @th,2055,1 set 1")

    def corrupted_packet_count(self) -> int:
        return int(re.search(r"packets (\d+)", run("nft", "list counter ip faults corrupted"))[1])


class Disk:
    """An ext4 file system on a loop device."""

    def __init__(self, folder: Path, name: str):
        self.path, self._image = folder / name, folder / f"{name}.img"
        self.path.mkdir()
        self._format()
        self._mount()

    def _format(self):
        self._image.unlink(missing_ok=True)
        run("mkfs.ext4", "-q", "-m0", "-b4096", "-Jsize=8", "-N20000", self._image, "768M")

    def _mount(self):
        # Nothing reaches the image for minutes unless it is fsynced.
        options = "loop,discard,noatime,commit=600,noauto_da_alloc"
        run("mount", "-t", "ext4", "-o", options, self._image, self.path)

    def _unmount(self):
        def unmounted():
            return subprocess.run(["umount", self.path], capture_output=True).returncode == 0

        assert wait_for(unmounted, 30), f"{self.path} stays busy"

    def cut_power(self):
        """Drops whatever was not fsynced. Nothing can be read until `power_on`."""
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, _EXT4_IOC_SHUTDOWN, struct.pack("I", _NO_LOG_FLUSH))
        os.close(folder)

    def power_on(self):
        self._unmount()
        self._mount()

    def wipe(self):
        self._unmount()
        self._format()
        self._mount()

    def snapshot(self) -> Path:
        """Copies the device, as a snapshot of a cloud volume does."""
        copy = self._image.with_suffix(".old")
        run("fsfreeze", "--freeze", self.path)
        run("cp", "--sparse=always", self._image, copy)
        run("fsfreeze", "--unfreeze", self.path)
        return copy

    def restore(self, snapshot: Path):
        self._unmount()
        snapshot.replace(self._image)
        self._mount()

    def fill(self):
        with open(self.path / "filler", "ab") as filler:
            for step in (1 << 26, 1 << 20, 1 << 12):
                try:
                    while True:
                        os.posix_fallocate(filler.fileno(), filler.seek(0, os.SEEK_END), step)
                except OSError:
                    pass

    def unfill(self):
        (self.path / "filler").unlink(missing_ok=True)


class Host:
    """One machine. Like the documented systemd unit, it restarts a process that ends by itself."""

    def __init__(self, name: str, network: Network, disks: Path, logs: Path, recorder: Recorder):
        self.name, self.address = name, network.attach(name)
        self.disk = Disk(disks, name)
        self.home = disks / f"{name}-home"
        self.home.mkdir()
        self.log = logs / f"{name}.log"
        self.command = []
        self._recorder = recorder
        self._process = None
        self._has_notice = False
        self._lock = threading.RLock()
        spawn(self._supervise)

    def __repr__(self):
        return self.name

    @property
    def pid(self) -> int | None:
        return self._process and self._process.pid

    def start(self):
        with self._lock, open(self.log, "a") as log:
            if self._process is None:
                print(f"=== started at {time.time():.3f}", file=log, flush=True)
                command = ["nice", f"-n{HEAD_START}", "nsenter", f"--net=/run/netns/{self.name}"]
                command += map(str, self.command)
                self._process = subprocess.Popen(
                    command, stdout=log, stderr=log, cwd=self.home, start_new_session=True
                )

    def _supervise(self):
        while True:
            time.sleep(1)
            with self._lock:
                if self._process and self._process.poll() is not None and not self._has_notice:
                    self._recorder.add("exit", host=self.name, status=self._process.returncode)
                    self.signal(signal.SIGKILL)
                    self._process = None
                    self.start()

    def signal(self, number: int):
        try:
            if process := self._process:
                os.killpg(process.pid, number)
        except ProcessLookupError:
            pass

    def give_notice(self) -> None:
        """Sends SIGTERM. The process may then end with status 0, and is not restarted."""
        with self._lock:
            self._has_notice = True
            self.signal(signal.SIGTERM)

    def has_ended(self) -> bool:
        with self._lock:
            return self._process is None or self._process.poll() is not None

    def kill(self):
        with self._lock:
            if self._process:
                status, peak = self._process.poll(), self._peak_memory_bytes()
                if self._has_notice and status == 0:
                    status = None
                self._has_notice = False
                self.signal(signal.SIGKILL)
                self._process.wait()
                self._process = None
                self._recorder.add("exit", host=self.name, status=status, peak_memory_bytes=peak)

    def _peak_memory_bytes(self) -> int:
        try:
            status = Path(f"/proc/{self._process.pid}/status").read_text()
            return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024
        except (OSError, TypeError):
            return 0

    def inject_into_fsync(self, how: str) -> "FsyncFault":
        return FsyncFault(self.pid, how, self.log.with_suffix(".strace"))

    def rejections(self) -> list[str]:
        return re.findall(r"\brejected\b.*", self.log.read_text(errors="replace"))


class FsyncFault:
    """Makes a process's fsyncs fail or wait. `how` has the form of strace's `--inject`."""

    def __init__(self, pid: int, how: str, log: Path):
        calls = "fsync,fdatasync,syncfs"
        self._log = log
        log.write_text("")
        command = ["strace", "-fqq", f"-p{pid}", f"-o{log}", f"--trace={calls}"]
        self._strace = subprocess.Popen(
            [*command, f"--inject={calls}:{how}"], stderr=subprocess.DEVNULL
        )

    def calls(self) -> int:
        return len(re.findall(r"sync\w*\(", self._log.read_text()))

    def end(self):
        self._strace.kill()
        self._strace.wait()
