"""A run's job reads the pinned files, "whatever is added later". So does it if that is a link whose
target is not there yet."""

from pathlib import Path

from bed import ask, bug, no_case, right, synth, until
from run_bed import have_trained, start

rows = synth()
fingerprint = ask("train", rows, "--epochs", 3, "--out", "reference", "--threads", 1)["fingerprint"]
words = [rows, "--epochs", 3, "--state", "state", "--nodes", 2, "--out", "model"]
machines = start(1, words)
until(Path("state/inputs.json").exists, 60) or no_case("the inputs were not pinned")
(rows / "latest.svm").symlink_to("part-of-tomorrow.svm")
machines += start(1, words)
if not have_trained(machines, fingerprint, 80):
    bug(f"statuses {[it.status for it in machines]}: {machines[0].said}")
right("the run read the pinned files")
