"""The state of `rotamax run` is in a bucket that takes 50 ms a request, refuses some requests, and
carries others out without a reply. Right: every machine ends with `train`'s model. And a store that
ignores conditions is refused."""

import json
import random
import subprocess
import time

from bed import ROTAMAX, ask, attempt, bug, on_exit, right, synth
from buckets_bed import HANG_UP, Store, error

store, rows, chance = Store(), synth(), random.Random(1)
expected = ask("train", rows, "--epochs", 8, "--no-save")["fingerprint"]
WORDS = ["run", rows, "--epochs", 8, "--nodes", 3, "--out", "model", "--dir", "disk", "--json"]
WORDS += ["--listen", "127.0.0.1:0", "--memory", "128MiB", "--threads", 1]


def ignore_conditions(request):
    del request.headers["If-None-Match"]


def lose_some(request):
    time.sleep(0.05)
    draw = chance.random()
    if draw < 0.1:
        request.apply()
        return HANG_UP
    return error(503, "SlowDown") if draw < 0.15 else None


store.fault = ignore_conditions
refused = attempt(*WORDS, "--state", "s3://shop/careless", timeout=60)
if refused.status != 2 or "condition" not in refused.said:
    bug(f"a store that ignores conditions gives status {refused.status}: {refused.said}")

store.fault = lose_some
command = [ROTAMAX, *map(str, WORDS), "--state", "s3://shop/state"]
machines = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(3)]
for machine in machines:
    on_exit(machine.kill)
for machine in machines:
    printed = json.loads(machine.communicate(timeout=600)[0] or "{}")
    if machine.returncode or printed["fingerprint"] != expected:
        bug(f"a machine ended with status {machine.returncode} and {printed}")
right("every machine ended with the model of `train`")
