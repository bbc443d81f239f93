"""The store begins to refuse requests just as a compact file or a file of answers is sent: the
token has expired, or a gateway answers 404 while the store behind it restarts. Nothing is written.

Right: the command fails, or the new object is there. With the bug it ends with 0, and last week's
object stays."""

from pathlib import Path

from bed import attempt, bug, no_case, right, run, synth
from buckets_bed import Store, error

store, rows = Store(), synth()
run("train", rows, "--out", "model")
run("train", rows, "--out", "old", "--seed", 1)
run("compact", "old", "--out", "old.rmx")
OLD = {"model.rmx": Path("old.rmx").read_bytes(), "answers.csv": b"label,probability\n"}
COMMANDS = {"model.rmx": ("compact", "model"), "answers.csv": ("predict", "model", rows)}
FAULTS = {
    "an expired token": error(400, "ExpiredToken", "The provided token has expired."),
    "a revoked key": error(403, "InvalidAccessKeyId"),
    "a false 404": error(404, "NoSuchKey"),
}


def write(key, answer):
    """Returns the exit status, and whether the object is new. From the first PUT on, the store
    gives `answer`."""
    store.put(key, OLD[key])
    seen = set()
    store.fault = lambda request: seen.add(request.command) or ("PUT" in seen and answer)
    call = attempt(*COMMANDS[key], "--out", f"s3://shop/{key}")
    return call.status, store.objects[key][0] != OLD[key]


if any(write(key, None) != (0, True) for key in COMMANDS):
    no_case("control: without a fault, nothing was written")
lost = [
    f"{key} with {name}"
    for key in COMMANDS
    for name, answer in FAULTS.items()
    if write(key, answer) == (0, False)
]
if lost:
    bug(f"the command ended with 0, but the old object is still there: {', '.join(lost)}")
right("no command claimed a write that the store had refused")
