"""A team has served a compact file at `gs://shop/live`, and now makes a store of models at that
address. `promote --first` ends with 0, but `predict` of the address still answers with the old
file, whatever is promoted. On a disk the promotion fails. Right: it is refused, or its model
answers."""

from bed import ask, attempt, bug, isolate, no_case, right, run, synth
from buckets_bed import fingerprint_at
from google_bed import Google

isolate()
store, data = Google(), synth()
old, new = (
    ask("train", data, "--seed", seed, "--threads", 1, "--out", f"model-{seed}")["fingerprint"]
    for seed in (1, 2)
)
run("promote", "model-2", "gs://shop/control", "--test", "data/test.svm", "--first")
if fingerprint_at("gs://shop/control") != new:
    no_case("control: a new address does not give the promoted model")
for address in "live", "gs://shop/live", "s3://shop/other":
    run("compact", "model-1", "--out", address)
    if (
        attempt("promote", "model-2", address, "--test", "data/test.svm", "--first").status == 0
        and fingerprint_at(address) != new
    ):
        bug(
            f"promote ends with 0, and {address} answers with the "
            f"{'old' if fingerprint_at(address) == old else 'wrong'} model"
        )
right("no promotion was hidden")
