"""Python waits for a store that answers 503, and gets Ctrl-C.

Right: the call ends within seconds, as a long `train` does (the control). With the bug it waits out
the two minutes."""

import signal
import subprocess
import sys
from pathlib import Path

from bed import bug, no_case, on_exit, right, run, synth, until
from buckets_bed import Store, error

store, rows = Store(), synth()
store.put_folder(rows, "week")
run("train", rows, "--out", "model")
store.put_folder("model", "model")


def is_ended(call, is_under_way):
    start = "import signal, rotamax; signal.signal(signal.SIGINT, signal.default_int_handler)"
    process = subprocess.Popen(
        [sys.executable, "-c", f"{start}; rotamax.{call}"], stderr=open("log", "w")
    )
    on_exit(process.kill)
    if not until(is_under_way, 60):
        no_case(f"{call} did not begin")
    process.send_signal(signal.SIGINT)
    has_ended = until(lambda: process.poll() is not None, 15)
    process.kill()
    return has_ended


def is_ended_in_an_outage(call):
    requests = []
    store.fault = lambda request: requests.append(request) or error(503, "SlowDown")
    return is_ended(call, lambda: len(requests) > 2)


if not is_ended(
    "train('s3://shop/week/', epochs=1000, progress=True)", lambda: Path("log").read_text()
):
    no_case("control: Ctrl-C did not end a training")
calls = (
    "train('s3://shop/week/')",
    "Model.load('s3://shop/model')",
    "Model.load('model').save('s3://shop/new')",
)
if deaf := [call for call in calls if not is_ended_in_an_outage(call)]:
    bug(f"still running 15 s after Ctrl-C: {', '.join(deaf)}")
right("Ctrl-C ended each call")
