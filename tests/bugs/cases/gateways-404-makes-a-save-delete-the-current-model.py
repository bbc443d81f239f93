"""A model in a bucket is replaced. The store writes `current.json`, but the gateway answers 502,
and then 404 to some reads for two seconds.

Right: the address still has a model, old or new, as it does after the 502 alone (the control)."""

import time

from bed import attempt, bug, no_case, right, run, synth
from buckets_bed import Store, fingerprint_at

store, rows = Store(), synth(rows=300)


def replace(name, text, is_hit):
    """Returns the exit status, and whether a model is left."""
    address, ends = f"s3://shop/{name}", []
    run("train", rows, "--out", address, "--epochs", 2, "--threads", 1)

    def fault(request):
        if not ends and (request.command, request.key) == ("PUT", f"{name}/current.json"):
            ends.append(time.time() + 2)
            request.apply()
            return 502, b"Bad Gateway", {}
        is_read = request.command in ("GET", "HEAD")
        return (
            ends and time.time() < ends[0] and is_read and is_hit(request.key) and (404, text, {})
        )

    store.fault = fault
    call = attempt("train", rows, "--out", address, "--epochs", 1, "--threads", 1)
    store.fault = lambda request: None
    return call.status, bool(fingerprint_at(address))


if replace("control", b"", lambda key: False) != (0, True):
    no_case("the control has failed")
outcomes = {
    "a text for current.json": replace("a", b"404 page not found", lambda it: "current.json" in it),
    "no text for any read": replace("b", b"", lambda key: True),
}
if lost := [f"{name} (status {it[0]})" for name, it in outcomes.items() if not it[1]]:
    bug(f"no model can be loaded after a 404 with {', or '.join(lost)}")
right("a model is left")
