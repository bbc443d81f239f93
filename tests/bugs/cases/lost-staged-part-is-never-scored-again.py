"""One of a scoring job's unfinished parts is removed from the bucket, and its note is not, as when
a removal of the folder is under way or is interrupted.

Right (SJ2; CHANGELOG.md, scoring jobs outlast "the removal of their unfinished answers"): the part
is scored again, as all are if all the files are removed (the control)."""

import re

from bed import Cluster, ask, attempt, bug, no_case, right, synth
from buckets_bed import Store

store, rows = Store(), synth(classes=100)
cluster = Cluster(3)
model = ask("submit", rows, "--epochs", 2, "--wait")["job"]


def trouble(out, removed):
    def fault(request):
        if "x-amz-copy-source" in request.headers:
            store.fault = lambda request: None
            for key in store.keys(out):
                if re.search(removed, key):
                    store.objects.pop(key)

    store.fault = fault
    call = attempt("predict", model, rows, "--shared", "--out", f"s3://shop/{out}", timeout=40)
    if call.status != 0:
        return f"status {call.status}, {len(store.keys(f'{out}/part-'))} parts visible: {call.said}"


if text := trouble("control", ""):
    no_case(f"control: {text}")
if text := trouble("case", "/2$"):
    bug(text)
right("the part was scored again")
