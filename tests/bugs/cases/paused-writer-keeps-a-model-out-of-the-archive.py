"""One of four machines is paused while it writes a model to the archive's folder.

Right: another node writes the model and `wait` returns, as it does if that machine is killed (the
control)."""

# May not show: the pause must come while the model is being written.

from bed import (
    SCRATCH,
    Cluster,
    ask,
    attempt,
    bug,
    isolate,
    no_case,
    os,
    right,
    run,
    sh,
    synth,
    until,
)

isolate()
rows = synth(rows=10000, features=20000, classes=200)


def waited(name, fault):
    cluster, archive = Cluster(4, "--link-rate", "24Mbit", folder=name), SCRATCH / f"{name}-archive"
    job = ask("submit", rows, "--shared", "--epochs", 1, "--exact", "--wait")["job"]
    run("policy", "--archive", archive)
    until(lambda: list(archive.glob("*/.*partial*")), 20, every=0.02) or no_case(
        "no model was begun"
    )
    # This script has its own process namespace.
    group = os.getpgid(int(sh("pgrep", "-f", "write-to-archive").split()[0]))
    fault(cluster, next(node for node in cluster.nodes if cluster.pid(node) == group))
    call = attempt("wait", job, timeout=60)
    awaited = cluster.job(job).get("waiting_for")
    cluster.down()
    return call.status, awaited


if (control := waited("control", Cluster.kill))[0] != 0:
    no_case(f"control: {control}")
status, awaited = waited("case", Cluster.pause)
if status != 0:
    bug(f"after 60 s `wait` has status {status}, and the job waits for {awaited}")
right("another node wrote the model")
