"""The first machine of a run sees only part of DATA: a volume below it is not mounted, or its copy
lacks files. The other three see it all. The run gives the model of all the data, or fails. It does
not exit with 0 for a model of that part."""

from bed import SCRATCH, ask, bug, isolate, no_case, right, synth, sys
from run_bed import Machine, have_ended, leader, start

isolate()

data = SCRATCH / "rows"
data.mkdir()
synth("a").rename(data / "europe"), synth("b", seed=2).rename(data / "asia")
fingerprint = ask("train", data, "--epochs", 3, "--out", "reference", "--threads", 1)["fingerprint"]
without_asia = [
    "unshare",
    "--mount",
    "sh",
    "-c",
    f'mount -t tmpfs none {data}/asia && exec "$@"',
    "sh",
]


def wrong(name, prefix):
    words = [data, "--epochs", 3, "--state", f"{name}-state", "--nodes", 4, "--out", name]
    machines = [Machine(words, prefix=prefix)]
    leader(machines)
    machines += start(3, words)
    if not have_ended(machines, 120):
        no_case(f"the run did not end: {machines[0].said}")
    print(name, [it.status for it in machines], machines[1].said, file=sys.stderr)
    return [it for it in machines if it.status == 0 and it.fingerprint != fingerprint]


if wrong("control", ()):
    no_case("the model differs without the fault")
if found := wrong("case", without_asia):
    bug(
        f"{len(found)} of 4 machines exited with 0 and the fingerprint "
        f"{found[0].fingerprint[:12]}, where `train` gives {fingerprint[:12]}"
    )
right("no machine reported a model of part of the data")
