"""From the first commit on, each request to the bucket of a run's state takes 2.5 seconds. The
leader keeps its term, and the job ends. Right: the model is written to --out, which is a quick
folder, as it is if a request takes 1.5 seconds."""

import re
import time

from bed import ask, bug, isolate, no_case, right, synth, until
from buckets_bed import Store
from run_bed import epoch, have_trained, leader, start

isolate()

store, rows, delays = Store(), synth(), {}
expected = ask("train", rows, "--epochs", 3, "--no-save", "--threads", 1)["fingerprint"]
store.fault = lambda it: time.sleep(
    delays.get((it.key or it.query.get("prefix", "")).partition("/")[0], 0)
)


def fleet(name, seconds):
    machines = start(
        2, [rows, "--epochs", 3, "--nodes", 2, "--state", f"s3://shop/{name}", "--out", name]
    )
    if not until(lambda: any("committed epoch" in it.log for it in machines), 60, every=0.005):
        no_case(f"the job did not begin: {machines[0].said}")
    delays[name] = seconds
    return machines


machines, control = fleet("slower", 2.5), fleet("slow", 1.5)
began = time.time()
if not have_trained(control, expected, 150):
    no_case(f"the control failed: {control[0].said}")
seconds = time.time() - began
if not have_trained(machines, expected, 3 * seconds):
    bug(
        f"the control took {seconds:.0f} s. After {4 * seconds:.0f} s the job has "
        f"{epoch(machines)} of 3 epochs, and has begun to write its model "
        f"{sum(it.log.count('writing the model') for it in machines)} times: "
        f"{re.findall('WARN (.*)', leader(machines).log)[-1:]}"
    )
right("the model is written")
