"""The nodes may read, list and write in a bucket, but not delete. A scoring job writes all its
answers and `_SUCCESS`, and then tries for ever to remove its staging objects, so `predict` never
returns.

Right: it ends, with 0 and its answers, or with a refusal and no `_SUCCESS`."""

import re

from bed import Cluster, ask, attempt, bug, right
from buckets_bed import Store, error, xml
from data_bed import texts, write

store, rows = Store(), write("rows.csv", texts(400), ("label", "text"))
store.put("week/rows.csv", rows.read_bytes())
Cluster(3)
command = (
    "predict",
    ask("submit", rows, "--epochs", 2, "--wait")["job"],
    "s3://shop/week/",
    "--shared",
    "--out",
)
ask(*command, "s3://shop/control")


def deny_deletes(request):
    """A request to delete several objects succeeds, and has an error for each."""
    if "delete" in request.query:
        keys = re.findall("<Key>.*?</Key>", request.body.decode())
        errors = "".join(
            f"<Error>{key}<Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
            for key in keys
        )
        return xml(f"<DeleteResult>{errors}</DeleteResult>")
    return (
        request.command == "DELETE"
        and "uploadId" not in request.query
        and error(403, "AccessDenied")
    )


store.fault = deny_deletes
call = attempt(*command, "s3://shop/answers", timeout=140)
is_marked = "answers/_SUCCESS" in store.objects
if call.status is None or is_marked != (call.status == 0):
    bug(
        "predict"
        f" {'had not ended after 140 s' if call.status is None else f'ended with {call.status}'},"
        f" with{'' if is_marked else 'out'} _SUCCESS: {call.said}"
    )
right(f"predict ended with {call.status}")
