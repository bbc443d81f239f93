"""DATA is a shared volume, which the first of the four machines of `rotamax run` has not
mounted. Its mount point is empty.

Right: the other three write the model."""

from bed import SCRATCH, ask, bug, isolate, no_case, on_exit, right, sh, synth, until
from run_bed import Machine, have_trained, start

isolate()


rows = synth(rows=3000, features=500, classes=100)
expected = ask("train", rows, "--epochs", 2, "--no-save", "--threads", 1)["fingerprint"]
volume = SCRATCH / "shared"
volume.mkdir()
sh("mount", "-t", "tmpfs", "none", volume)
on_exit(lambda: sh("umount", "--lazy", volume))
sh("cp", *rows.iterdir(), volume)


def play(name, first_step):
    words = [volume, "--epochs", 2, "--nodes", 4, "--state", f"state-{name}", "--out", name]
    first = Machine(
        words,
        prefix=[
            "unshare",
            "--mount",
            "--propagation",
            "private",
            "sh",
            "-c",
            f'{first_step}; exec "$@"',
            "sh",
        ],
    )
    until(lambda: "leading in term" in first.log or first.status is not None, 30)
    return start(3, words)


if not have_trained(machines := play("control", "true"), expected, 60):
    no_case(f"the control failed: {machines[0].said}")
if not have_trained(machines := play("unmounted", f"umount {volume}"), expected, 90):
    bug(
        f"the three machines that have the data exit with {[it.status for it in machines]}: "
        f"{machines[0].said}"
    )
right("the machines that have the data wrote the model")
