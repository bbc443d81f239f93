"""The machines have Google's roles Storage Object Creator and Viewer. Without the right to delete,
Google also refuses to overwrite, so the leader's lease cannot be renewed. The state is accepted, a
new leader comes every 6 s, and a model whose writing takes longer is never written. Right: the
state is refused at the start with status 2, or the run ends with `train`'s model, as it does in S3
without the right to delete."""

import subprocess
import time

from bed import ROTAMAX, bug, isolate, no_case, on_exit, right, synth, until
from google_bed import Google, error

isolate()
store, data = Google(), synth()
store.put_folder(data, "week")


def run_at(name, may_overwrite):
    def trouble(request):
        overwrites = (
            request.command == "PUT"
            and request.key in store.objects
            and request.headers["x-goog-if-generation-match"] != "0"
        )
        if "uploadId" not in request.query and (
            request.command == "DELETE" or (overwrites and not may_overwrite)
        ):
            return error(403, "AccessDenied", "does not have storage.objects.delete access")
        if request.key.startswith(f"{name}/model/model-"):
            time.sleep(4)  # As for a model of some size.

    store.trouble = trouble
    words = [
        ROTAMAX,
        "run",
        "gs://shop/week",
        "--state",
        f"gs://shop/{name}/state",
        "--out",
        f"gs://shop/{name}/model",
        "--nodes",
        "3",
        "--memory",
        "256MiB",
        "--threads",
        "1",
        "--listen",
        "127.0.0.1:0",
    ]
    log, began = open(f"{name}.log", "a"), time.time()
    machines = [subprocess.Popen(words, stdout=log, stderr=log) for _ in range(3)]
    on_exit(lambda: [it.kill() for it in machines])
    until(lambda: all(it.poll() is not None for it in machines), 120)
    return (
        [it.poll() for it in machines],
        time.time() - began,
        open(f"{name}.log").read().count("leading in term"),
    )


statuses, seconds, _ = run_at("control", True)
if statuses != [0] * 3:
    no_case(f"control: the machines ended with {statuses}")
statuses, _, terms = run_at("week-1", False)
if None in statuses:
    bug(
        f"after 120 s and {terms} terms the machines' statuses are {statuses}; the "
        f"control took {seconds:.0f} s"
    )
right(f"the machines ended with {statuses}") if len(set(statuses)) == 1 and statuses[0] in (
    0,
    2,
) else bug(f"the machines ended with {statuses}")
