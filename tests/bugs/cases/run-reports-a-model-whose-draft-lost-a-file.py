"""The weights of a run's draft are deleted after they have been read back, as when somebody clears
--out of last week's model.

Right: the model is written again. With the bug, all machines exit with 0 for one without them."""

import threading

from bed import ask, attempt, bug, isolate, no_case, right, synth
from buckets_bed import Store
from run_bed import have_trained, start

isolate()

store, rows, first = Store(), synth(), threading.Lock()
expected = ask("train", rows, "--epochs", 2, "--no-save", "--threads", 1)["fingerprint"]


def clear(request):
    is_last = request.command == "PUT" and request.key.endswith("/manifest.json")
    if is_last and first.acquire(blocking=False):
        with store.lock:
            for key in (it for it in store.keys("out/") if "/weights/" in it):
                del store.objects[key]


store.fault = clear
words = [rows, "--epochs", 2, "--nodes", 3, "--state", "state", "--out", "s3://shop/out"]
if not have_trained(machines := start(3, words), expected, 200):
    bug(f"the run did not go on: {[(it.status, it.said) for it in machines]}")
if not first.locked():
    no_case("nothing was deleted")
if (audit := attempt("audit", "s3://shop/out", rows)).status:
    bug(f"all machines exited with 0, but {audit.said}")
right("the model was written again")
