"""An admitted `--shared` job reads `gs://`. One request gets Google's answer to an expired token
(401 AuthenticationRequired), or for one second the machine's token service answers 404 or 403, as
GKE's does while an identity is being bound. The job fails for good, as bad input. Right: it
finishes once the fault has ended, as it does after S3's ExpiredToken."""

import time

from admission_bed import describe, follow, patient_cluster, queue_behind_another
from bed import bug, isolate, no_case, right, run, synth
from google_bed import Google, error

isolate()
store, data = Google(), synth(rows=4000, features=5000, classes=4000)
store.token_seconds = 1  # So that every request needs a new token, as one does each hour.
store.put_folder(data, "week")
cluster = patient_cluster(4, "--disk", "67MiB", "--set", "node-3:disk=153MiB")


def after(prefix, fault, seconds):
    store.trouble = lambda request: None
    running, job = queue_behind_another(cluster, data, "gs://shop/week/")
    met = []
    time.sleep(2)

    def trouble(request):
        with store.lock:
            if request.key.startswith(prefix) and (not met or time.time() < met[0] + seconds):
                return met.append(time.time()) or fault

    store.trouble = trouble
    run("delete", running)
    end = follow(cluster, job)
    run("delete", job)
    return end if met else no_case("the job met no fault")


if (control := after("week/part", error(400, "ExpiredToken"), 1))["state"] != "done":
    no_case(f"control: after a second of S3's ExpiredToken, the job is {describe(control)}")
faults = {
    "401": ("week/part", error(401, "AuthenticationRequired", "Authentication required."), 1),
    "the token service's 404": (
        "computeMetadata",
        (404, b"Unable to generate access token; IAM returned 404 Not Found", {}),
        1,
    ),
    "the token service's 403": (
        "computeMetadata",
        (403, b"Unable to generate access token; IAM returned 403 Forbidden", {}),
        1,
    ),
}
ends = {name: after(*fault) for name, fault in faults.items()}
problems = [
    f"after a second of {name} it is {describe(end)}"
    for name, end in ends.items()
    if end.get("fingerprint") != control["fingerprint"]
]
bug("; ".join(problems)) if problems else right("it finished each time")
