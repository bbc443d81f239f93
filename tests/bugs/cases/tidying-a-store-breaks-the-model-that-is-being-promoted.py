"""docs/model-format.md allows deleting a store's models that are not live. A nightly job does that
in a bucket while a promotion is copying its model.

Right: the store still answers, with the old model or the new, and `promote` ends with 0 only if the
new one does."""

import threading

from bed import attempt, bug, isolate, no_case, right, run
from buckets_bed import Store
from store_bed import live, train, week

isolate()
bucket = Store()
train(f"{week(1)}/train", "A")
train(f"{week(2, rows=6000)}/train", "B")


def promote_and_tidy(name, is_during):
    store = f"s3://shop/{name}"
    run("promote", "A", store, "--test", "week-1/test.csv", "--first")
    kept, done = f"{name}/models/{live(store)['id']}/", threading.Event()

    def tidy():
        for key in bucket.keys(f"{name}/models/"):
            if not key.startswith(kept):
                del bucket.objects[key]
        done.set()

    bucket.fault = lambda request: (
        tidy()
        if request.command == "PUT" and "/reports/" in request.key and not done.is_set()
        else None
    )
    if not is_during:
        tidy()
    promote = ["promote", "B", store, "--test", "week-2/test.csv"]
    call = attempt(*promote)
    bucket.fault = lambda request: None
    if not done.is_set():
        no_case("the promotion wrote no report")
    return call, attempt("evaluate", store, "week-2/test.csv"), attempt(*promote)


if any(call.status for call in promote_and_tidy("control", False)):
    no_case("the control failed")
call, reading, again = promote_and_tidy("models", True)
if reading.status:
    bug(
        f"promote ended with {call.status}, the store then gives `{reading.said}`, and "
        f"promoting again ends with {again.status}"
    )
right(f"promote ended with {call.status}, and the store answers")
