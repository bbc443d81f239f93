"""After a `rotamax run`, the files of its model's weights are removed from --out, as by an
interrupted clean-up. The command is run again.

Right: it does not report success while --out has no model that can answer."""

import shutil

from bed import bug, isolate, no_case, right, synth
from buckets_bed import Store, fingerprint_at
from run_bed import have_ended, have_trained, start

isolate()


store, rows, wrong = Store(), synth(), []


def remove_weights():
    shutil.rmtree("model/weights", ignore_errors=True)
    for key in store.keys("model/"):
        if "/weights/" in key:
            del store.objects[key]


for number, out in enumerate(["model", "s3://shop/model"]):
    words = [rows, "--epochs", 2, "--nodes", 2, "--state", f"state-{number}", "--out", out]
    have_ended(machines := start(2, words), 60)
    if not (fingerprint := fingerprint_at(out)) or not have_trained(
        start(1, words), fingerprint, 30
    ):
        no_case(f"the control failed: {machines[0].said}")
    remove_weights()
    have_ended(again := start(2, words), 60)
    if any(it.status == 0 for it in again) and fingerprint_at(out) != fingerprint:
        wrong.append(out)
if wrong:
    bug(
        "the repeated command exits with 0 and prints the fingerprint for "
        f"{' and '.join(wrong)}, where `predict` finds no weights"
    )
right("the repeated command does not report a model that is gone")
