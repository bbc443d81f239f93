"""A `--shared` job on a bucket is admitted, and waits in the queue. When its turn comes, the store
answers a single request with `ExpiredToken`, as it may while a role's keys are renewed. The job
fails for good, as bad input, though the next request would have succeeded.

Right: an admitted job finishes by itself once the fault has ended, as it does after a 503."""

from admission_bed import describe, follow, patient_cluster, queue_behind_another
from bed import bug, no_case, right, run, synth
from buckets_bed import Store, error

store, data = Store(), synth(rows=4000, features=5000, classes=4000)
store.put_folder(data, "week")
cluster = patient_cluster(4, "--disk", "67MiB", "--set", "node-3:disk=153MiB")


def after_one(*faults):
    faults = list(faults)
    running, job = queue_behind_another(cluster, data, "s3://shop/week/")

    def fault(request):
        with store.lock:
            return (
                request.command == "GET"
                and request.key.startswith("week/part")
                and faults
                and faults.pop()
            )

    store.fault = fault
    run("delete", running)
    end = follow(cluster, job)
    run("delete", job)
    return no_case("the job read nothing after its wait") if faults else end


if (control := after_one(error(503, "SlowDown")))["state"] != "done":
    no_case(f"control: after one 503, the job is {describe(control)}")
end = after_one(error(400, "ExpiredToken", "The provided token has expired."))
if end.get("fingerprint") != control["fingerprint"]:
    bug(f"the admitted job is {describe(end)}")
right("it finished, with the same model")
