"""A scoring job has answered its rows, and its bucket is slow to show the first part. `cancel`
comes too late, changes nothing, and ends with 0 without a word of that. All the parts and
`_SUCCESS` appear afterwards, so a script that trusts the status leaves unwanted answers to be read.

Right: `cancel` stops the job, or fails or warns because it could not."""

import threading
from concurrent.futures import ThreadPoolExecutor

from bed import Cluster, ask, attempt, bug, no_case, right
from buckets_bed import Store
from data_bed import texts, write

store, rows = Store(), write("rows.csv", texts(400), ("label", "text"))
store.put("week/rows.csv", rows.read_bytes())
Cluster(3)
model = ask("submit", rows, "--epochs", 2, "--wait")["job"]


def cancel_during(job, is_slow):
    """Returns the call of `cancel`, and whether the answers appeared."""
    has_come, may_go = threading.Event(), threading.Event()

    def hold(request):
        if is_slow(request):
            has_come.set(), may_go.wait(20)

    store.fault = hold
    with ThreadPoolExecutor() as pool:
        pool.submit(
            attempt,
            "predict",
            model,
            "s3://shop/week/",
            "--shared",
            "--out",
            f"s3://shop/answers-{job}",
            timeout=80,
        )
        has_come.wait(60) or no_case("the job made no such request")
        call = attempt("cancel", job, timeout=60)
        may_go.set()
    return call, f"answers-{job}/_SUCCESS" in store.objects


call, has_answers = cancel_during(
    model + 1, lambda request: request.command == "PUT" and request.key.endswith("/0")
)
if call.status != 0 or has_answers:
    no_case(f"control: an earlier `cancel` ended with {call.status}, and did not stop the job")
call, has_answers = cancel_during(model + 2, lambda request: "x-amz-copy-source" in request.headers)
if call.status == 0 and has_answers and not call.err.strip():
    bug("`cancel` ended with 0 and no warning, and the job then published all its answers")
right(f"`cancel` ended with {call.status}: {call.said}")
