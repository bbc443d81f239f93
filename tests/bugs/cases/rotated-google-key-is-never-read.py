"""A service account's key is rotated as usual: the new one is written to the file of
GOOGLE_APPLICATION_CREDENTIALS, and the old one is then deleted. A running server and running nodes
never read the file again. Right: as with the keys of AWS_PROFILE, they take the new key, so the
server follows a roll-back, and the nodes read, and archive."""

import json
import subprocess
import urllib.request

from bed import (
    ROTAMAX,
    Cluster,
    ask,
    attempt,
    bug,
    isolate,
    no_case,
    on_exit,
    right,
    run,
    synth,
    until,
)
from google_bed import Google

isolate()
store, data = Google(), synth()
store.write_key("january")
store.put_folder(data, "week")
models = [
    ask("train", data, "--seed", seed, "--threads", 1, "--out", f"model-{seed}")["fingerprint"]
    for seed in (1, 2)
]
run("promote", "model-1", "gs://shop/models", "--test", "data/test.svm", "--first")
server = subprocess.Popen(
    [ROTAMAX, "serve", "gs://shop/models", "--listen", "127.0.0.1:0", "--threads", "1", "--json"],
    stdout=subprocess.PIPE,
    stderr=open("log", "w"),
)
on_exit(server.kill)
url, cluster = (
    json.loads(server.stdout.readline())["url"],
    Cluster(2, "--archive", "gs://shop/archive"),
)


def served():
    return json.load(urllib.request.urlopen(f"{url}/model"))["fingerprint"]


run("submit", "gs://shop/week", "--shared", "--epochs", 3, "--wait")

store.write_key("february")  # The control: the old key is still in force.
run("promote", "model-2", "gs://shop/models", "--test", "data/test.svm", "--tolerance", 0.2)
if not until(lambda: served() == models[1], 30):
    no_case("control: the server did not follow the promotion")
run("submit", "gs://shop/week", "--shared", "--epochs", 1, "--wait")

store.keys_in_force.remove("january")
run("rollback", "gs://shop/models")
job, problems = (
    attempt("submit", "gs://shop/week", "--shared", "--epochs", 2, "--wait", timeout=40),
    [],
)
if job.status != 0:
    problems.append(f"a --shared job ends with {job.status}: {job.said}")
if not until(lambda: served() == models[0], 40):
    health = urllib.request.urlopen(f"{url}/health").status
    problems.append(
        f"40 s after the roll-back the server still has the rolled-back model, and "
        f"/health gives {health}"
    )
bug("; ".join(problems)) if problems else right("all took the new key")
