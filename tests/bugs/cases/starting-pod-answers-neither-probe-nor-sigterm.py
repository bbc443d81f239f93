"""A machine of `run` starts while its bucket answers 503, which it waits out. Meanwhile `--health`
is closed, so job.yaml's probe has it killed after about 70 s. As a container's first process it
also ignores SIGTERM then, and ends with 137, which counts towards the Job's limit. Right: it
answers on `--health`, and exits with 143 after SIGTERM."""

import os
import signal
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from bed import ROTAMAX, bug, isolate, no_case, on_exit, right, synth, until
from google_bed import Google, error

isolate()
store = Google()
store.put_folder(synth(), "week")


def start(name, port):
    """Returns whether a pod answers within 15 s, and its status 20 s after SIGTERM."""
    words = [
        "unshare",
        "--pid",
        "--fork",
        "--kill-child",
        ROTAMAX,
        "run",
        "gs://shop/week",
        "--state",
        f"gs://shop/{name}",
        "--out",
        "gs://shop/model",
        "--nodes",
        "3",
        "--memory",
        "256MiB",
        "--threads",
        "1",
        "--listen",
        "127.0.0.1:0",
        "--health",
        f"127.0.0.1:{port}",
    ]
    pod = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    on_exit(pod.kill)

    def answers():
        with suppress(OSError):
            return (
                urllib.request.urlopen(f"http://127.0.0.1:{port}/health", timeout=5).status == 200
            )

    has_answered = until(answers, 15)
    time.sleep(3)
    children = [
        it.parent.name
        for it in Path("/proc").glob("[0-9]*/stat")
        if it.read_text().rsplit(")", 1)[1].split()[1] == str(pod.pid)
    ]
    os.kill(int(children[0]), signal.SIGTERM)
    until(lambda: pod.poll() is not None, 20)
    return bool(has_answered), pod.poll()


if (control := start("control", 7472)) != (True, 143):
    no_case(f"control: {control}")
store.trouble = lambda request: request.key.startswith("state") and error(503, "ServiceUnavailable")
has_answered, status = start("state", 7473)
if (has_answered, status) != (True, 143):
    bug(
        f"--health {'answers' if has_answered else 'is closed'}, and 20 s after SIGTERM "
        f"its status is {status}"
    )
right("it answered, and ended with 143")
