"""All machines of `rotamax run` get SIGTERM, and the bucket needs about half a minute to take
the last committed epoch.

Right: they finish that copying before they exit, so that new machines repeat no epoch."""

import re
import signal
import threading
import time

from bed import ask, bug, isolate, no_case, right, synth
from buckets_bed import Store
from run_bed import await_epoch, epoch, have_ended, have_trained, start

isolate()


store, rows = Store(), synth(rows=6000, features=100_000, classes=100)
expected = ask("train", rows, "--epochs", 30, "--no-save", "--threads", 1)["fingerprint"]
link, rates, on_their_way = threading.Lock(), {"fast": 300e3, "slow": 25e3}, set()


def take_backups_slowly(request):
    """The copying never stalls: each part takes a few seconds at most."""
    if request.command == "PUT" and "/backups/" in request.key:
        on_their_way.add(request)
        with link:
            time.sleep(len(request.body) / rates[request.key.partition("/")[0]])
        on_their_way.remove(request)


def play(name):
    words = [rows, "--epochs", 30, "--nodes", 3, "--state", f"s3://shop/{name}", "--out", name]
    store.fault = take_backups_slowly
    old = start(3, words, "--link-rate", "100Mbit")
    await_epoch(old, 8)
    began = time.time()
    for machine in old:
        machine.signal(signal.SIGTERM)
    if not have_ended(old, 240) or any(it.status != 143 for it in old):
        no_case(f"after SIGTERM the statuses are {[it.status for it in old]}")
    seconds, cut_off = time.time() - began, len(on_their_way)
    for machine in old:
        machine.lose()
    store.fault = lambda request: None
    if not have_trained(new := start(3, words), expected, 120):
        no_case(f"the new machines failed: {new[0].said}")
    repeated = {
        epoch
        for it in new
        for epoch in re.findall(r"rebuilding \d+ class blocks of epoch (\d+)", it.log)
    }
    return seconds, cut_off, len(repeated), epoch(old)


if play("fast")[2]:
    no_case("the control repeats epochs too")
seconds, cut_off, repeated, committed = play("slow")
if cut_off and repeated:
    bug(
        f"the machines exit {seconds:.0f} s after SIGTERM, in the middle of the copying, and the "
        f"new ones train {repeated} of "
        f"the {committed} committed epochs again"
    )
right(f"the machines exit after {seconds:.0f} s, and the new ones repeat {repeated} epochs")
