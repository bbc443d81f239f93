"""To a reader that may get objects but not list them, S3 answers 403 for a key that does not exist.
rotamax first asks for a `checksums.b3` that its own models never have there, so such a reader is
denied a model whose every object it may read.

Right: the model answers."""

from bed import attempt, bug, no_case, right, run
from buckets_bed import Store, error, fingerprint_at
from data_bed import texts, trained, write

store = Store()
expected = trained(write("rows.csv", texts(400), ("label", "text")), "--out", "s3://shop/model")[
    "fingerprint"
]
run("compact", "s3://shop/model", "--out", "s3://shop/model.rmx")
store.fault = lambda request: (
    (request.command not in ("GET", "HEAD") or request.key not in store.objects)
    and error(403, "AccessDenied")
)
if fingerprint_at("s3://shop/model.rmx") != expected:
    no_case("such a reader cannot use a compact file either")
call = attempt("predict", "s3://shop/model", "-", "--json", stdin="red mug\n")
if call.status != 0 or call.json["fingerprint"] != expected:
    bug(f"predict ended with {call.status}: {call.said}")
right("the model answers")
