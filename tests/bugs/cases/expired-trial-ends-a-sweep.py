"""`tune` is paused after it has submitted a trial, and before it can hold it. The trial expires.

Right: `tune` submits it again, and finishes."""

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
proxy = socket.create_server(("127.0.0.1", 0))
nodes = f'nodes = ["127.0.0.1:{proxy.getsockname()[1]}"]'
Path("proxy.toml").write_text(re.sub(r"nodes = \[[^]]*\]", nodes, text))
turn, has_expired = threading.Lock(), threading.Event()


def has_event(action):
    return any(it["action"] == action for it in ask("events")["events"])


def relay(source, target, is_reply):
    with suppress(OSError), target:
        while data := source.recv(1 << 16):
            with turn:
                must_pause = is_reply and not has_expired.is_set() and has_event("submit")
                if must_pause:
                    sweep.send_signal(signal.SIGSTOP)
                target.sendall(data)
                if must_pause and until(lambda: has_event("expire"), 120):
                    has_expired.set()
                    sweep.send_signal(signal.SIGCONT)


def accept():
    while True:
        client, node = proxy.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (client, node, False), (node, client, True):
            threading.Thread(target=relay, args=ends, daemon=True).start()


words = [rows, "--shared", "--epochs", "1", "--parallel", "1", "--try", "seed=1,2"]
words += ["--validation", "data/test.svm", "--out", "best", "--cluster", "proxy.toml"]
sweep = subprocess.Popen(
    [ROTAMAX, "tune", *words], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
)
on_exit(sweep.kill)
threading.Thread(target=accept, daemon=True).start()
has_expired.wait(300) or no_case("the first trial did not expire")
said = sweep.communicate(timeout=300)[1]
if sweep.returncode != 0:
    bug(f"the sweep ended with {sweep.returncode}: {said[-300:]}")
right("the sweep submitted its trial again")
