"""A run's model is so large that its files are divided, and written while the job trains. Meanwhile
one of them is deleted, another model is put at --out, or their writer or the leader is lost.

Right: --out ends with the files that `train` writes, and no others. A calm run sends each once."""

import json
import re
import threading
from pathlib import Path

from bed import ask, bug, isolate, no_case, right, run, synth
from buckets_bed import Store
from run_bed import have_ended, have_trained, leader, start

isolate()

store, small, late = Store(), synth(), []


def train(name, row_count, epochs):
    """Returns the job, with the fingerprint and the files that `train` gives."""
    with open(f"{name}.svm", "w") as rows:
        rows.writelines(f"{row % 3} {row % 1_100_000}:1\n" for row in range(row_count))
    job = [f"{name}.svm", "--epochs", epochs, "--min-count", 1]
    fingerprint = ask("train", *job, "--out", name, "--threads", 2)["fingerprint"]
    files = {str(it.relative_to(name)): it.read_bytes() for it in Path(name).rglob("*.*")}
    return job, fingerprint, files


def play(name, model, disturb):
    """`disturb` is called once, as a file that has been written ahead is read back."""
    (job, expected, files), machines, sent, first = model, [], [], threading.Lock()

    def watch(request):
        if request.command == "PUT" and request.query.get("partNumber", "1") == "1":
            sent.append(request.key)
        is_read_back = request.command == "GET" and "/epoch-0001" in request.key
        if is_read_back and first.acquire(blocking=False):
            answer = request.apply()
            if any("writing the model" in it.log for it in machines):
                late.append(name)
            disturb(machines, request.key)
            return answer

    store.fault = watch
    words = [*job, "--nodes", 3, "--state", f"state-{name}", "--out", f"s3://shop/{name}"]
    # Slow links make the job outlast the writing of its first files.
    machines += start(3, words, "--link-rate", "400Mbit", memory="2GiB")
    have_ended(machines, 400)
    if late:
        bug(f"{name}: the job ended before any file was written")
    if not have_trained([it for it in machines if it.status != -9], expected, 0):
        bug(f"{name}: {[(it.status, it.said) for it in machines]}")
    folder = json.loads(store.objects[f"{name}/current.json"][0])["folder"]
    keys = set(store.keys(f"{name}/")) - {f"{name}/current.json"}
    if {it.removeprefix(f"{name}/{folder}/"): store.objects[it][0] for it in keys} != files:
        bug(f"{name}: --out has {sorted(keys)}")
    if name == "calm" and len(sent) != len(files) + 1:
        bug(f"a calm run sent {sent}")


def lose_a_writer(machines, _):
    next(it for it in machines if re.search(r"writing ahead \d+", it.log)).lose()


long, wide = train("long", 4_300_000, 3), train("wide", 1_100_000, 6)
if "normalizers/epoch-0003-001.bin" not in long[2]:
    no_case(f"the normalizers are not divided: {sorted(long[2])}")
play("calm", long, lambda *_: None)
run("audit", "s3://shop/calm", "long.svm", "--blocks", "all", "--threads", 2)
play("deleted", wide, lambda _, key: store.objects.pop(key))
play("other", wide, lambda *_: run("train", small, "--epochs", 1, "--out", "s3://shop/other"))
play("writer", wide, lose_a_writer)
play("leader", wide, lambda machines, _: leader(machines).lose())
right("each run has left the model of `train`")
