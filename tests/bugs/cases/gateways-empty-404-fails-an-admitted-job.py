"""A scoring job reads and writes a bucket. Just as it has made its parts visible, the gateway has
no route for 8 s, and answers 404 with no text, as Envoy does.

Right (SJ2, SJ3): the job finishes, as it does if the 404 has a text (the control)."""

import time

from bed import Cluster, ask, attempt, bug, no_case, right, synth
from buckets_bed import Store

store, rows = Store(), synth(rows=400)
for copy in range(4):
    store.put_folder(rows, f"week/{copy}")
Cluster(2)
ask("submit", rows, "--epochs", 1, "--wait")


def score(out, text):
    ends = []

    def fault(request):
        if request.command == "PUT" and request.key.endswith("_SUCCESS"):
            ends.append(time.time() + 8)
        return ends and time.time() < ends[0] and (404, text, {})

    store.fault = fault
    call = attempt("predict", 1, "s3://shop/week/", "--shared", "--out", f"s3://shop/{out}")
    return call if ends else no_case(f"no part was published: {call.said}")


if (control := score("control", b"404 page not found\n")).status != 0:
    no_case(f"control: {control.said}")
if (call := score("case", b"")).status != 0:
    time.sleep(20)
    bug(f"status {call.status}, {call.said}; {len(store.keys('case/part-'))} parts stay visible")
right("the job finished")
