"""The data's bucket is in us-east-1 and the models' in eu-west-1. S3 names a bucket's region when
it is asked in another, and AWS's clients follow that. Each bucket works alone, but no AWS_REGION
suits a command that uses both.

Right: the model is saved."""

import os
from urllib.parse import urlsplit

from bed import bug, right
from buckets_bed import Store, error
from data_bed import texts, train, trained, write


def by_region(request):
    region = "us-east-1" if urlsplit(request.path).path.startswith("/shop") else "eu-west-1"
    if f"/{region}/" not in request.headers["Authorization"]:
        return 301, error(301, "PermanentRedirect")[1], {"x-amz-bucket-region": region}
    if "list-type" in request.query and region == "eu-west-1":
        return 200, b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>", {}


store = Store()
store.put("week/rows.csv", write("rows.csv", texts(400), ("label", "text")).read_bytes())
store.fault, calls = by_region, []
for os.environ["AWS_REGION"], alone in (
    ("us-east-1", ["s3://shop/week/"]),
    ("eu-west-1", ["rows.csv", "--out", "s3://models/control"]),
):
    trained(*alone)
    calls.append(train("s3://shop/week/", "--out", "s3://models/week"))
if all(call.status != 0 for call in calls):
    bug(" / ".join(call.said for call in calls))
right("the model was saved")
