"""A Python process has used a bucket, and then sets new AWS keys, as a notebook must when its old
ones expire. rotamax goes on sending the old keys until the process ends. A new AWS_ENDPOINT_URL is
ignored too, so `save` writes to the old store without a word.

Right: each call uses the variables as they are."""

import os

import rotamax
from bed import bug, no_case, right
from buckets_bed import Store, fingerprint_at
from data_bed import texts, trained, write

trained(write("rows.csv", texts(400), ("label", "text")), "--out", "model")
model, old_store, signatures = rotamax.Model.load("model"), Store(), []
model.save("s3://shop/first")
new_store = Store()
os.environ["AWS_ACCESS_KEY_ID"] = "renewed"
trained("rows.csv", "--out", "s3://shop/control")
if not (old_store.keys("first/") and new_store.keys("control/")):
    no_case("a new process does not follow the variables either")
old_store.fault = new_store.fault = lambda request: signatures.append(
    request.headers["Authorization"]
)
model.save("s3://shop/second")
has_new_keys = all("renewed" in it for it in signatures)
if not (has_new_keys and fingerprint_at("s3://shop/second")):
    bug(
        f"save used the {'new' if has_new_keys else 'old'} keys, and wrote to the"
        f" {'old' if old_store.keys('second/') else 'new'} store"
    )
right("save used the new keys and the new store")
