"""`tune` is paused just after it has submitted a trial, until a later job has expired. The leader's
reply either waits for it or is lost.

Right: `tune` finishes in both cases."""

import re
import signal
import socket
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

from bed import ROTAMAX, Cluster, ask, bug, no_case, on_exit, right, run, synth, until

cluster, rows = Cluster(2), synth()
run("policy", "--expire-after", "1s")
text = (cluster.folder / "connection.toml").read_text()
port = int(re.search(r"127\.0\.0\.1:(\d+)", text)[1])


def submissions() -> int:
    return sum(it["action"] == "submit" for it in ask("events")["events"])


def outlive_a_later_job() -> bool:
    """Waits until all jobs are done, and one that was submitted after them has expired."""
    until(lambda: all(it["state"] == "done" for it in ask("jobs")["jobs"]), 120)
    later = ask("submit", rows, "--epochs", 1)["job"]
    return bool(until(lambda: all(it["job"] != later for it in ask("jobs")["jobs"]), 120))


def paused_sweep(is_reply_lost: bool) -> None:
    proxy = socket.create_server(("127.0.0.1", 0))
    nodes = f'nodes = ["127.0.0.1:{proxy.getsockname()[1]}"]'
    Path("proxy.toml").write_text(re.sub(r"nodes = \[[^]]*\]", nodes, text))
    turn, has_expired, earlier = threading.Lock(), threading.Event(), submissions()

    def relay(source: socket.socket, target: socket.socket, is_reply: bool) -> None:
        with suppress(OSError), target:
            while data := source.recv(1 << 16):
                with turn:
                    must_pause = is_reply and not has_expired.is_set() and submissions() > earlier
                    if must_pause:
                        sweep.send_signal(signal.SIGSTOP)
                    if must_pause and is_reply_lost:
                        target.shutdown(socket.SHUT_RDWR)
                    else:
                        target.sendall(data)
                    if must_pause and outlive_a_later_job():
                        has_expired.set()
                        sweep.send_signal(signal.SIGCONT)

    def accept() -> None:
        while True:
            client, node = proxy.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in (client, node, False), (node, client, True):
                threading.Thread(target=relay, args=ends, daemon=True).start()

    words = [rows, "--shared", "--epochs", "1", "--parallel", "1", "--try", "seed=1,2"]
    words += ["--validation", "data/test.svm", "--cluster", "proxy.toml"]
    words += ["--out", f"best-{is_reply_lost}"]
    sweep = subprocess.Popen(
        [ROTAMAX, "tune", *words], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    on_exit(sweep.kill)
    threading.Thread(target=accept, daemon=True).start()
    has_expired.wait(300) or no_case("control: the later job did not expire")
    said = sweep.communicate(timeout=300)[1]
    if sweep.returncode != 0:
        bug(f"the sweep ended with {sweep.returncode}, {is_reply_lost=}: {said[-300:]}")


paused_sweep(is_reply_lost=False)
paused_sweep(is_reply_lost=True)
right("both sweeps finished")
