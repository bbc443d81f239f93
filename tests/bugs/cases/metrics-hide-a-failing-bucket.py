"""A job reads a bucket that throttles three requests, and its archive then refuses every write.
Another job fails on a bad file.

Right: the metrics show each of these, and the archive's failure ends when the model is there."""

import re
import threading
from urllib.request import urlopen

from bed import Cluster, ask, attempt, bug, isolate, right, synth, until
from buckets_bed import Store, error

isolate()
store, is_refusing, throttled = Store(), threading.Event(), iter(range(3))
store.put_folder(synth(rows=2000), "rows")
store.put("bad/rows.svm", b"1 2:3\n1 two\n")


def fault(request):
    if request.key.startswith("rows/") and next(throttled, None) is not None:
        return error(503, "SlowDown")
    if request.command == "PUT" and is_refusing.is_set():
        return error(403, "AccessDenied")
    return None


def metric(name):
    """The sum of the samples whose name and labels begin with `name`."""
    text = urlopen(cluster.status()["nodes"][0]["web"].rstrip("/") + "/metrics").read().decode()
    return sum(map(float, re.findall(rf"(?m)^rotamax_{re.escape(name)}\S* (\S+)$", text)))


def expect(name, value):
    until(lambda: metric(name) == value, 90) or bug(f"{name} is {metric(name)}, and not {value}")


store.fault = fault
cluster = Cluster(2, "--archive", "s3://shop/models", "--set", "failure-timeout=10s")
is_refusing.set()
ask("submit", "s3://shop/rows/", "--shared", "--epochs", 1)
expect('job_archive_failed{job_id="1"}', 1)
expect('job_rows{job_id="1"}', 2000)
expect("node_bucket_failures_total", 3)
expect(
    'job_ingest_step_seconds{job_id="1",step="parse"}',
    dict(cluster.job(1)["ingest_steps"])["parse"],
)
if metric("node_bucket_requests_total") <= 3 or metric("node_bucket_wait_seconds_total") <= 0:
    bug("the requests that succeeded were not counted")
is_refusing.clear()
expect("job_archive_failed", 0)
expect("job_awaits_archive", 0)
expect("job_failed_at_seconds", 0)
attempt("submit", "s3://shop/bad/", "--shared", "--wait")
until(lambda: cluster.job(2).get("ended_at"), 30)
expect("job_failed_at_seconds", cluster.job(2)["ended_at"])
right("the metrics showed the throttling, the archive's failure and the failed job")
