"""A server starts on a store in a slow bucket. Model B is promoted between two of its first
requests, and is rolled back while the server still downloads it.

Right: the server soon serves A, which is live. It does so if B was promoted just before it
started."""

import threading

from bed import bug, isolate, no_case, right, run, until
from buckets_bed import Store
from store_bed import Server, live, train, week

isolate()
bucket = Store()
a, b = train(f"{week(1)}/train", "A"), train(f"{week(2, rows=6000)}/train", "B")


def served_after(name, is_promoted_early):
    store, is_ours, steps = f"s3://shop/{name}", threading.Event(), []

    def do(step, *words):
        is_ours.set()
        steps.append(step)
        run(*words)
        is_ours.clear()

    def slowly(request):
        if is_ours.is_set():
            return None
        if "promote" not in steps and request.key.endswith("log/00000001.json"):
            answer = request.apply()
            do("promote", "promote", "B", store, "--test", "week-2/test.csv")
            return answer
        if steps == ["promote"] and b[:12] in request.key and request.key.endswith("checksums.b3"):
            do("rollback", "rollback", store)

    do("first", "promote", "A", store, "--test", "week-1/test.csv", "--first")
    steps.clear()
    if is_promoted_early:
        do("promote", "promote", "B", store, "--test", "week-2/test.csv")
    bucket.fault = slowly
    server = Server(store)
    until(lambda: "rollback" in steps and not is_ours.is_set(), 30)
    bucket.fault = lambda request: None
    if steps != ["promote", "rollback"] or live(store)["fingerprint"] != a:
        no_case(f"only these steps were made: {steps}")
    until(lambda: server.fingerprint() == a, 45)
    found = server.fingerprint()
    server.stop()
    return found


if served_after("control", True) != a:
    no_case("the server missed the roll-back in the control too")
if served_after("models", False) != a:
    bug("45 s after the roll-back the server still serves the model that was rolled back")
right("the server followed the roll-back")
