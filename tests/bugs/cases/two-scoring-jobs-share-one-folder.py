"""Two scoring jobs are given one `--out` in a bucket, as when a scheduler repeats a task whose job
still runs. Both are admitted. The store's copies take 1 s for one and 4 s for the other. The first
ends with 0 and `_SUCCESS`, and the other's parts then appear beside its own, so a reader gets rows
twice. If the copies take equally long, both fail. Right: one job is refused, and the folder only
ever has the other's parts."""

import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

from bed import Cluster, attempt, bug, isolate, no_case, right, run, synth
from google_bed import Google, error, xml

isolate()
store = Google()
store.put_folder(synth(rows=6000), "week")
Cluster(3, "--set", "failure-timeout=10s", threads=2)
run("submit", "gs://shop/week", "--shared", "--wait")


def score(out, jobs, seconds):
    """Returns the statuses, and the most jobs whose parts were seen beside `_SUCCESS`."""
    tags, most = [], 0

    def slow_copy(request):
        if (source := request.headers["x-goog-copy-source"]) and "/part-" in request.key:
            if not (found := store.objects.get(unquote(source).removeprefix("shop/"))):
                return error(404, "NoSuchKey")
            with store.lock:
                tags.extend({request.key[-24:]} - {*tags})
            time.sleep(seconds[tags.index(request.key[-24:])])
            return xml(
                f"<CopyObjectResult><ETag>{store.put(request.key, found[0])}"
                f"</ETag></CopyObjectResult>"
            )
        time.sleep(0.03)

    store.trouble = slow_copy
    with ThreadPoolExecutor() as pool:
        calls = [
            pool.submit(
                attempt,
                "predict",
                1,
                "gs://shop/week",
                "--shared",
                "--out",
                f"gs://shop/{out}",
                timeout=100,
            )
            for _ in range(jobs)
        ]
        while not all(it.done() for it in calls):
            keys = store.keys(f"{out}/")
            most = max(
                most,
                (f"{out}/_SUCCESS" in keys) * len({key[-24:] for key in keys if "/part-" in key}),
            )
            time.sleep(0.01)
    return sorted(it.result().status for it in calls), most


if score("control", 1, [4])[0] != [0]:
    no_case("control: one job alone failed")
problems = set()
for number, seconds in enumerate([[1, 4], [2, 2], [1, 8], [2, 2], [1, 4]]):
    statuses, most = score(f"answers-{number}", 2, seconds)
    if most > 1:
        problems.add(
            f"with statuses {statuses}, the parts of both jobs were in the folder beside _SUCCESS"
        )
    if 0 not in statuses:
        problems.add(f"both jobs failed, with {statuses}")
bug("; ".join(sorted(problems))) if problems else right("one job won each time")
