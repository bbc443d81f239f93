"""The shared volume that has the --out of `rotamax run` is unmounted on one machine, the leader,
while the job trains.

Right: no machine exits with 0 unless the model is on the shared volume."""

from bed import SCRATCH, ask, attempt, bug, isolate, no_case, on_exit, right, run, sh, synth
from run_bed import await_epoch, epoch, have_ended, have_trained, leader, start

isolate()


rows = synth(rows=3000, features=500, classes=100)
expected = ask("train", rows, "--epochs", 150, "--no-save", "--threads", 1)["fingerprint"]
volume = SCRATCH / "shared"
volume.mkdir()
sh("mount", "-t", "tmpfs", "none", volume)
on_exit(lambda: sh("umount", "--lazy", volume))
(volume / "models").mkdir()
run("train", rows, "--epochs", 1, "--out", volume / "models/last-week")


def fingerprint_at(model):
    call = attempt("evaluate", model, "data/test.svm", "--json", "--threads", 1)
    return call.json["fingerprint"] if call.status == 0 else None


def play(name, loses_the_mount):
    out = volume / "models" / name
    sh("cp", "-a", volume / "models/last-week", out)
    words = [
        rows,
        "--epochs",
        150,
        "--nodes",
        3,
        "--state",
        f"state-{name}",
        "--out",
        out,
        "--link-rate",
        "40Mbit",
    ]
    # Each machine has a table of mounts of its own.
    machines = start(3, words, prefix=["unshare", "--mount", "--propagation", "private"])
    await_epoch(machines, 3)
    if loses_the_mount:
        sh(
            "nsenter",
            "--target",
            leader(machines).process.pid,
            "--mount",
            "umount",
            "--lazy",
            volume,
        )
        if epoch(machines) >= 140:
            no_case("the job ended too soon")
    have_ended(machines, 100)
    return machines, fingerprint_at(out)


machines, found = play("control", False)
if not have_trained(machines, expected, 0) or found != expected:
    no_case(f"the control failed: {machines[0].said}")
machines, found = play("week-41", True)
statuses = [it.status for it in machines]
if 0 in statuses and found != expected:
    bug(
        f"the machines exit with {statuses} and print model {expected[:12]}, but the shared "
        "--out still has last week's, "
        f"{str(found)[:12]}. The new one is only on the leader's own disk, under the mount point"
    )
right(
    f"the machines' statuses are {statuses}, and --out has "
    f"{'the new' if found == expected else 'the old'} model"
)
