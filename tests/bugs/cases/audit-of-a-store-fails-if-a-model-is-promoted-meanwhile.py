"""`audit STORE` is still reading its rows, from a pipe, when the next week's model is promoted.

Right: a command finds a store's live model once, so the audit of week 1's model passes. Its copy in
the store has not changed."""

import subprocess

from bed import ROTAMAX, bug, no_case, on_exit, right, run
from store_bed import train, week

train(f"{week(1, rows=8000)}/train", "model-1")
train(f"{week(2)}/train", "model-2")
rows = open("week-1/train/rows.csv").read()


def audit(store, is_promoted):
    run("promote", "model-1", store, "--test", "week-1/test.csv", "--first")
    process = subprocess.Popen(
        [ROTAMAX, "audit", store, "-", "--format", "csv", "--threads", "2"],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    on_exit(process.kill)
    # This is more than a pipe holds, so the audit has begun to read.
    process.stdin.write(rows[:-100])
    process.stdin.flush()
    if is_promoted:
        run("promote", "model-2", store, "--test", "week-2/test.csv", "--tolerance", 10)
    said = process.communicate(rows[-100:], 200)[1]
    return process.returncode, said[said.find("error:") :]


if (control := audit("control", False))[0]:
    no_case(f"without a promotion: {control}")
status, said = audit("models", True)
if status:
    bug(f"the audit ended with {status}: {said}")
right("the audit passed")
