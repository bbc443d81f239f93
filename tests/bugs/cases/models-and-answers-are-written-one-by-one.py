"""A cluster exports a model and the answers of a scoring job to a bucket.

Right: their files are written, read back and moved into sight several at a time."""

from bed import Cluster, ask, bug, isolate, right, synth
from buckets_bed import Store, count_traffic, fingerprint_at

isolate()
store, rows = Store(), synth(rows=100_000, classes=200)
Cluster(2, memory="1GiB")
job = ask("submit", rows, "--epochs", 1, "--wait")
traffic = count_traffic(store)
ask("export", job["job"], "--out", "s3://shop/model")
found = {f"the model's {verb}": traffic.most_at_once[verb] for verb in ("PUT", "GET")}
if fingerprint_at("s3://shop/model") != job["fingerprint"]:
    bug("the model does not open")
traffic = count_traffic(store)
ask("predict", job["job"], rows, "--shared", "--out", "s3://shop/answers")
# Two nodes stage at most four parts at a time.
found["the answers' PUT"] = traffic.most_at_once["PUT"]
(right if min(found.values()) > 4 else bug)(f"at once: {found}")
