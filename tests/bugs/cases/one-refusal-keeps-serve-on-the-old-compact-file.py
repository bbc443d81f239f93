"""`serve` follows a compact file in a bucket. The file is replaced, and the store refuses one
request of the download.

Right: the server tries again within seconds, as it does for a model's folder (the control). With
the bug it answers from the old model for five minutes."""

import json
import re
import subprocess
import urllib.request
from pathlib import Path

from bed import ROTAMAX, ask, bug, no_case, on_exit, right, run, synth, until
from buckets_bed import Store, error

store, rows, weeks = Store(), synth(), []
for seed in 0, 1:
    fingerprint = ask("train", rows, "--seed", seed, "--out", "s3://shop/folder")["fingerprint"]
    run("compact", "s3://shop/folder", "--out", "s3://shop/model.rmx")
    weeks.append(dict(store.objects))


def switches(model):
    store.objects, store.fault = weeks[0], lambda request: None
    command = [ROTAMAX, "serve", f"s3://shop/{model}", "--listen", "127.0.0.1:0", "--threads", "1"]
    server = subprocess.Popen(command, stdout=open("log", "w"), stderr=subprocess.STDOUT)
    on_exit(server.kill)
    address = until(lambda: re.search(r"http://127.0.0.1:\d+", Path("log").read_text()), 30)[0]
    faults = [error(403, "AccessDenied")]

    def fault(request):
        with store.lock:
            return (
                request.command == "GET"
                and re.search("weights|rmx", request.key)
                and faults
                and faults.pop()
            )

    store.fault, store.objects = fault, weeks[1]
    is_new = until(
        lambda: json.load(urllib.request.urlopen(f"{address}/model"))["fingerprint"] == fingerprint,
        60,
    )
    server.kill()
    return no_case("no request was refused") if faults else is_new


if not switches("folder"):
    no_case("control: the folder was not loaded either")
if not switches("model.rmx"):
    bug("a minute after one refused request, the old compact file is still served")
right("the new compact file is served")
