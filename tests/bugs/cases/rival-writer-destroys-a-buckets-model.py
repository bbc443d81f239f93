"""Two writers replace a model in a store that honours `If-None-Match: *` on a write, but ignores
`If-Match`. The first one's write of the pointer is slow.

Right (MO9): the address holds one of the two models afterwards, as it does in a store that has
both conditions, or neither (the controls)."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from bed import attempt, bug, no_case, right, run, synth
from buckets_bed import Store, fingerprint_at

store, rows = Store(), synth()


def race(name, lacking):
    train = ["train", rows, "--epochs", 2, "--threads", 1, "--out", f"s3://shop/{name}", "--seed"]
    is_held, may_go = threading.Event(), threading.Event()

    def fault(request):
        for header in lacking if request.command == "PUT" else []:
            del request.headers[header]
        if request.command == "PUT" and "current.json" in request.key and not is_held.is_set():
            is_held.set(), may_go.wait(25)

    store.fault = lambda request: None
    run(*train, 1)
    store.fault = fault
    with ThreadPoolExecutor() as pool:
        first = pool.submit(attempt, *train, 2)
        is_held.wait(30) or no_case("the first writer did not reach the pointer")
        os.mkdir(name)  # Another machine has another $TMPDIR.
        second = attempt(*train, 3, env=os.environ | {"TMPDIR": os.path.abspath(name)})
        may_go.set()
    if not fingerprint_at(f"s3://shop/{name}"):
        said = attempt("predict", f"s3://shop/{name}", "data/test.svm").said
        return f"the writers ended with {first.result().status} and {second.status}, but: {said}"


if text := race("both", []) or race("neither", ["If-Match", "If-None-Match"]):
    no_case(f"control: {text}")
if text := race("case", ["If-Match"]):
    bug(text)
right("the address holds a model")
