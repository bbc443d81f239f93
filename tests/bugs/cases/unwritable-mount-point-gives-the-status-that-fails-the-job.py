"""A machine that joins a healthy run, but lacks the mount of --state or of --label-map, does not
exit with 2, for which a scheduler stops every machine. Its empty mount point is not writable, as
for any user but root."""

from pathlib import Path

from bed import SCRATCH, bug, isolate, no_case, right, synth
from run_bed import Machine, have_ended, leader, start

isolate()

rows = synth()
for name in ("runs", "maps"):
    Path(name).mkdir()
Path("maps/map.csv").write_text("old,new\n1,2\n")
words = [
    rows,
    "--epochs",
    3,
    "--label-map",
    SCRATCH / "maps/map.csv",
    "--state",
    SCRATCH / "runs/41",
    "--nodes",
    5,
    "--out",
    "model",
]
sound = start(2, words)
leader(sound)


def without(name):
    return [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'mount -t tmpfs -o ro,mode=755 none {SCRATCH / name} && exec "$@"',
        "sh",
    ]


odd = {
    "--state": Machine(words, prefix=without("runs")),
    "--label-map": Machine(words, prefix=without("maps")),
}
have_ended(odd.values(), 20)
sound += start(1, words)
if not have_ended(sound, 90) or any(it.status for it in sound):
    no_case(f"the others did not train: {sound[0].said}")
found = [
    f"without the mount of {name}, status {it.status}: {it.said}"
    for name, it in odd.items()
    if it.status in (2, 3)
]
bug("; ".join(found)) if found else right(f"the statuses are {[it.status for it in odd.values()]}")
