"""A table is uploaded with `gcloud storage cp -Z` (or `gsutil cp -z csv`), so it is stored with
`Content-Encoding: gzip`. Google unpacks it for a client that does not send `Accept-Encoding: gzip`,
and ignores `Range` (cloud.google.com/storage/docs/transcoding). Its answers then have a weak ETag,
or none (apache/arrow-rs-object-store#774). Right: the model of the plain file, as the same object
gives through `s3://`-style ranges."""

from pathlib import Path

from bed import Cluster, ask, attempt, bug, isolate, no_case, right, run
from google_bed import Google

isolate()
store = Google()
run("synth", "--listings", "--rows", 3000, "--classes", 30, "--out", "data")
options = "--label-column", "category", "--text-column", "title", "--epochs", 2
expected = ask("train", "data/train", *options, "--threads", 1, "--no-save")["fingerprint"]
store.put_gzipped("week/rows.csv", Path("data/train/part-00000.csv").read_bytes())
store.put("control/rows.csv", store.objects["week/rows.csv"][0])
if (
    ask("train", "gs://shop/control", *options, "--threads", 1, "--no-save")["fingerprint"]
    != expected
):
    no_case("control: the same bytes without the encoding give another model")
cluster, problems = Cluster(2), []


def without_tag(request):
    if request.key in store.gzipped and "gzip" not in request.headers.get("Accept-Encoding", ""):
        status, body, headers = store.carry_out(request)
        return status, body, {name: value for name, value in headers.items() if name != "ETag"}


for name, trouble in ("with a weak ETag", store.trouble), ("without an ETag", without_tag):
    store.trouble = trouble
    for words in ("train", "--threads", 1, "--no-save"), ("submit", "--shared", "--wait"):
        call = attempt(words[0], "gs://shop/week", *words[1:], *options, "--json", timeout=60)
        if call.status is None:
            job = ask("jobs")["jobs"][-1]
            problems.append(
                f"{name}, {words[0]} has not ended after 60 s: {job['state']}, waiting for "
                f"{job['waiting_for']}"
            )
        elif call.status != 0 or call.json["fingerprint"] != expected:
            problems.append(f"{name}, {words[0]} ends with {call.status}: {call.said[-130:]}")
bug("; ".join(problems)) if problems else right("the object was read")
