"""The archive's bucket drops connections for 20 s while a model is being written. A later attempt
succeeds.

Right: the address then has only the model's files, as with no outage (the control). With the bug,
the first attempt's files stay there for good."""

import time

from bed import Cluster, bug, no_case, right, synth, until
from buckets_bed import HANG_UP, Store
from operator_bed import archived_job

store, rows, began = Store(), synth(classes=100), []
Cluster(2, "--archive", "s3://shop/archive")


def outage(request):
    if not began and request.command == "PUT" and "weights" in request.key:
        began.append(time.time())
    return HANG_UP if began and time.time() < began[0] + 20 else None


archived_job(rows, "--name", "control")
whole = len(store.keys("archive/control/"))
store.fault = outage
archived_job(rows, "--name", "case")
if not began:
    no_case("the outage did not begin")
if not until(lambda: len(store.keys("archive/case/")) == whole, 30):
    bug(f"the address has {len(store.keys('archive/case/'))} objects, and the model {whole}")
right("only the model's files are there")
