"""Each request of a training from a bucket into a bucket, of a query, and of a scoring job gets
each kind of passing fault in turn.

Right: every command succeeds, with the result and the objects that it gives with no fault."""

import io
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count, product

import pyarrow.parquet as pq

from bed import Cluster, ask, attempt, bug, no_case, right, until
from buckets_bed import HANG_UP, Store, error
from data_bed import texts, write


def cut_short(request):
    status, body, headers = request.apply()
    if request.command == "HEAD" or not body:
        return HANG_UP
    return status, body[: len(body) // 2], headers | {"Content-Length": len(body)}


FAULTS = {
    "503": lambda request: error(503, "SlowDown"),
    "a timeout after the work": lambda request: request.apply() and error(504, "GatewayTimeout"),
    "a reset before the work": lambda request: HANG_UP,
    "a reset after the work": lambda request: request.apply() and HANG_UP,
    "half an answer": cut_short,
    "an expired token": lambda request: error(400, "ExpiredToken"),
}
store, rows = Store(), write("rows.csv", texts(200), ("label", "text"))
requests, plans, numbers, lock = {}, {}, count(), threading.Lock()


def spoil(request):
    """Each run has a folder of its own, by which its requests are counted."""
    folder = (request.key or request.query.get("prefix", "")).partition("/")[0]
    if folder not in plans:
        return None
    with lock:
        requests[folder].append(f"{request.command} {request.path}")
        number, fault = plans[folder]
        is_due = len(requests[folder]) == number
    return is_due and FAULTS[fault](request)


def train(folder):
    words = "train", f"s3://shop/{folder}/rows/", "--epochs", 1, "--threads", 1, "--json"
    call = attempt(*words, "--out", f"s3://shop/{folder}/out")
    return call, call.status == 0 and call.json["fingerprint"]


def query(folder):
    for key in store.keys("model/"):
        store.put(f"{folder}/{key}", store.objects[key][0])
    words = f"s3://shop/{folder}/model", f"s3://shop/{folder}/rows/all.csv", "--threads", 1
    call = attempt("predict", *words)
    return call, call.out


def score(folder):
    words = job, f"s3://shop/{folder}/rows/", "--shared", "--out", f"s3://shop/{folder}/out"
    call = attempt("predict", *words)
    parts = [store.objects[key][0] for key in store.keys(f"{folder}/out/part-")]
    return call, [pq.read_table(io.BytesIO(part)).to_pylist() for part in parts]


def run(work, number=0, fault=None):
    """Returns the call, its requests, its result and a function that names its objects."""
    folder = f"run-{next(numbers)}"
    requests[folder], plans[folder] = [], (number, fault)
    store.put(f"{folder}/rows/all.csv", rows.read_bytes())
    call, result = work(folder)

    def names():
        return [re.sub(r"^run-\d+|[0-9a-f]{16}", "", key) for key in store.keys(f"{folder}/")]

    return call, requests[folder], result, names


def troubles(work):
    control, made, expected, names = run(work)
    if control.status != 0:
        no_case(f"control: {work.__name__} ended with {control.status}: {control.said}")

    def trouble(plan):
        call, asked, result, left = run(work, *plan)
        if call.status != 0 or result != expected or not until(lambda: left() == names(), 10):
            return f"{plan[1]} at {asked[plan[0] - 1]}: {call.status}, {left()}, {call.said}"

    with ThreadPoolExecutor(6) as pool:
        return list(pool.map(trouble, product(range(1, len(made) + 1), FAULTS)))


Cluster(3)
job = ask("submit", rows, "--epochs", 1, "--wait")["job"]
ask("export", job, "--out", "s3://shop/model")
store.fault = spoil
outcomes = [it for work in (train, query, score) for it in troubles(work)]
if failed := [it for it in outcomes if it]:
    bug(f"{len(failed)} of {len(outcomes)} runs went wrong: {' | '.join(failed[:10])}")
right(f"all {len(outcomes)} runs gave the result of no fault")
