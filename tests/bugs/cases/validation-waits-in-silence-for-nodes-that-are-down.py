"""A job with `--validation` trains. The two nodes that have its held-out rows are killed, and the
job trains to its end on the other four. It is then `done`, with its validation `pending` and
nothing in `waiting_for`, and `wait` neither ends nor says why. The control starts the two nodes
again, and the validation ends. Right: within 30 s the validation has ended, or the status says what
it is waiting for."""

# May not show: the nodes must be killed while the job trains.

from bed import Cluster, ask, attempt, bug, isolate, no_case, right, synth, until

isolate()
data, cluster = synth(rows=20000, classes=100), Cluster(6, "--link-rate", "20Mbit", memory="128MiB")
job = ask("submit", data, "--shared", "--epochs", 100, "--validation", "data/test.svm")["job"]
until(lambda: cluster.job(job).get("committed_epoch"), 60) or no_case("the job did not start")
holders = [
    name for name in cluster.nodes if any((cluster.dir(name) / "objects").glob("*.upload-*"))
]
cluster.kill(*holders)
until(lambda: cluster.job(job).get("state") == "done", 120) or no_case(
    f"the job did not end: {cluster.job(job).get('waiting_for')}"
)
if len(holders) != 2 or cluster.job(job)["validation"] != "pending":
    no_case(f"{holders} had the rows, and the validation is {cluster.job(job)['validation']}")
waited = attempt("wait", job, timeout=30)
status = cluster.job(job)
if status["validation"] != "pending" or status["waiting_for"] or status["error"]:
    right(
        f"the validation is {status['validation']}, and the job waits for {status['waiting_for']}"
    )
cluster.up()
until(lambda: cluster.job(job).get("validation", "pending") != "pending", 60) or no_case(
    "the control did not end"
)
bug(
    f"30 s after its last epoch the job is {status['state']}, with its validation pending, and "
    f"waits for nothing that it names; `wait` had not ended, and said `{waited.said}`"
)
