"""S3 refuses the nodes for two seconds, after a scoring job has made its first part visible. The
job fails, tries once to remove its files, and gives up. That part stays for good, where any reader
of the folder finds it, and the same command is then refused.

Right: once the store is back, the job has either succeeded or removed its parts."""

import time

from bed import Cluster, ask, attempt, bug, no_case, right, until
from buckets_bed import Store, error
from data_bed import texts, write

store, copies = Store(), []
for seed in range(3):
    store.put(
        f"week/{seed}.csv", write("rows.csv", texts(400, seed=seed), ("label", "text")).read_bytes()
    )
Cluster(3)
command = (
    "predict",
    ask("submit", "rows.csv", "--epochs", 2, "--wait")["job"],
    "s3://shop/week/",
    "--shared",
    "--out",
)
ask(*command, "s3://shop/control")
all_parts = len(store.keys("control/part-"))


def refuse_briefly(request):
    if "x-amz-copy-source" in request.headers:
        copies.append(time.time())
    return len(copies) > 1 and time.time() < copies[1] + 2 and error(403, "AccessDenied")


store.fault = refuse_briefly
call = attempt(*command, "s3://shop/answers", timeout=90)
if len(copies) < 2:
    no_case("the job did not copy two parts")
if not until(
    lambda: len(store.keys("answers/part-")) == (all_parts if call.status == 0 else 0), 45
):
    left, again = (
        len(store.keys("answers/part-")),
        attempt(*command, "s3://shop/answers", timeout=30),
    )
    bug(
        f"predict ended with {call.status}, and 45 s later {left} of its {all_parts} parts are"
        f" visible. A second run says: {again.said}"
    )
right(f"predict ended with {call.status}, and the folder agrees")
