"""The bucket is in another region than the nodes' AWS_REGION, so S3 answers `301
PermanentRedirect`. `train` fails at once, but `submit --shared` takes that for a passing fault and
never returns, even without `--wait`.

Right: the job is refused."""

from bed import Cluster, ask, attempt, bug, no_case, right
from buckets_bed import Store, error
from data_bed import texts, write

store = Store()
store.put("week/rows.csv", write("rows.csv", texts(400), ("label", "text")).read_bytes())
Cluster(3)
command = "submit", "s3://shop/week/", "--shared", "--epochs", 2
ask(*command, "--wait")
store.fault = lambda request: error(404, "NoSuchBucket")
if not attempt(*command, timeout=30).status:
    no_case("a missing bucket is not refused either")
store.fault = lambda request: error(301, "PermanentRedirect")
call = attempt(*command, timeout=140)
if not call.status:
    bug(
        f"submit {'had not ended after 140 s' if call.status is None else 'ended with 0'}:"
        f" {call.said}"
    )
right(f"refused: {call.said}")
