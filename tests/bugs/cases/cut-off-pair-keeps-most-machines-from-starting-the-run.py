"""The first two of the seven machines of `rotamax run` reach each other and the state, but not the
other five. Right: those five are more than half, so they train the model, as they do if only the
first machine is cut off."""

import re
import subprocess

from bed import ask, bug, isolate, no_case, on_exit, right, synth, until
from run_bed import epoch, have_trained, leader, start

isolate()

rows = synth(rows=3000, features=500, classes=100)
expected = ask("train", rows, "--epochs", 3, "--no-save", "--threads", 1)["fingerprint"]


def fleet(name, cut_off):
    words = [rows, "--epochs", 3, "--nodes", 7, "--state", f"state-{name}", "--out", name]
    network = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep 900"],
        stdout=subprocess.PIPE,
    )
    on_exit(network.kill)
    network.stdout.readline()
    first = start(cut_off, words, prefix=["nsenter", "--target", network.pid, "--net"])
    if not until(lambda: all("following" in it.log for it in first), 60):
        no_case(f"the first machines did not meet: {first[0].said}")
    return first, start(5, words)


(_, control), (first, machines) = fleet("one", 1), fleet("two", 2)
if not have_trained(control, expected, 90):
    no_case(f"the control failed: {control[0].said}")
if not have_trained(machines, expected, 80):
    bug(
        f"80 s after the control had finished, the five have statuses "
        f"{[it.status for it in machines]} and {epoch(machines)} epochs. "
        f"The leader is still one of the two, and says: "
        f"{re.findall('[0-9] of 7 nodes.*', leader(first).log)[-1:]}"
    )
right("the five wrote the model")
