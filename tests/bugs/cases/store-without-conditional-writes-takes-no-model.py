"""A store without conditional writes answers `501 NotImplemented` to one. It passes the trial
before the work, and `train --out s3://` then fails after its last epoch, every time.

Right: the model is published, as the documents say of such a store with one writer."""

from bed import bug, no_case, right
from buckets_bed import Store, error, fingerprint_at
from data_bed import texts, train, trained, write

store, rows = Store(), write("rows.csv", texts(400), ("label", "text"))
expected = trained(rows, "--out", "s3://shop/control")["fingerprint"]
if fingerprint_at("s3://shop/control") != expected:
    no_case("a store with conditional writes does not keep the model")


def is_conditional(request):
    return request.command == "PUT" and (
        "If-Match" in request.headers or "If-None-Match" in request.headers
    )


store.fault = lambda request: is_conditional(request) and error(501, "NotImplemented")
call = train(rows, "--out", "s3://shop/model")
if call.status != 0 or fingerprint_at("s3://shop/model") != expected:
    bug(
        f"train ended with {call.status}, and left {len(store.keys('model/'))} objects but no"
        f" model: {call.said}"
    )
right("the model was published")
