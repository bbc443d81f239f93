"""The shared folder of a run's --state has ample room for its records, but not for the copies of
its weights, which only save time. Right: the run writes its model without those copies, or ends
with an error. It does not stand still for ever."""

from bed import SCRATCH, ask, bug, isolate, no_case, on_exit, right, sh, synth
from run_bed import epoch, have_ended, have_trained, start

isolate()

rows = synth(rows=6000, features=400_000, classes=400)
expected = ask("train", rows, "--epochs", 6, "--no-save", "--threads", 1)["fingerprint"]


def fleet(name, size):
    (folder := SCRATCH / name).mkdir()
    sh("mount", "-t", "tmpfs", "-o", f"size={size},mode=755", "none", folder)
    on_exit(lambda: sh("umount", "--lazy", folder))
    return start(
        3,
        [
            rows,
            "--epochs",
            6,
            "--nodes",
            3,
            "--state",
            folder / "state",
            "--out",
            f"model-{name}",
            "--link-rate",
            "20Mbit",
        ],
    )


def kib(name, *folders):
    return sum(int(sh("du", "-sk", f"{name}/state/records/{it}").split()[0]) for it in folders)


control, machines = fleet("roomy", "64m"), fleet("small", "1m")
if not have_trained(control, expected, 90):
    no_case(f"the control failed: {control[0].said}")
if not have_ended(machines, 70):
    bug(
        f"70 s after the control, whose records took "
        f"{kib('roomy', 'log', 'snapshots', 'leases')} KiB, the run stands at epoch "
        f"{epoch(machines)} of 6. "
        f"Its backups have taken {kib('small', 'backups')} of the 1,024 KiB, so no "
        f"record can be written"
    )
right(f"the machines exit with {[it.status for it in machines]}")
