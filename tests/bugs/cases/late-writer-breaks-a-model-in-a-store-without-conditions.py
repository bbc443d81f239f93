"""A bucket ignores conditional writes. One `train --out` is slow with its last write, and two
others replace the model meanwhile.

Right: the address then has a whole model, as it has in a bucket that honours the conditions.
Refusing such a bucket is right too."""

import os
import subprocess
import threading

from bed import ROTAMAX, SCRATCH, attempt, bug, no_case, on_exit, right, synth
from buckets_bed import Store, fingerprint_at

bucket, rows = Store(), synth()


def play(name, has_conditions):
    words, is_held, may_go = (
        ["train", rows, "--threads", 1, "--out", f"s3://shop/{name}", "--epochs"],
        threading.Event(),
        threading.Event(),
    )

    def fault(request):
        if not has_conditions:
            del request.headers["If-None-Match"]
            if request.command == "PUT":
                del request.headers["If-Match"]
        if (
            request.command == "PUT"
            and request.key == f"{name}/current.json"
            and b"model-2" in request.body
            and not is_held.is_set()
        ):
            is_held.set()
            may_go.wait(25)

    bucket.fault = fault
    if attempt(*words, 1).status:
        return "refused", []
    (SCRATCH / f"{name}-tmp").mkdir()  # The slow writer is on another machine.
    slow = subprocess.Popen(
        [ROTAMAX, *map(str, words), "2"],
        env=os.environ | {"TMPDIR": f"{SCRATCH}/{name}-tmp"},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    on_exit(slow.kill)
    is_held.wait(30) or no_case("the slow writer never came to its last write")
    statuses = [attempt(*words, epochs).status for epochs in (3, 4)]
    may_go.set()
    statuses.append(slow.wait(100))
    return fingerprint_at(f"s3://shop/{name}"), statuses


if (control := play("control", True))[0] in (None, "refused") or any(control[1][:2]):
    no_case(f"with conditional writes: {control}")
found, statuses = play("case", False)
if not found:
    bug(
        f"the three writers end with {statuses}, and the address has no model: "
        f"{attempt('predict', 's3://shop/case', rows).said}"
    )
right(f"the address has a whole model, or was refused: {found}")
