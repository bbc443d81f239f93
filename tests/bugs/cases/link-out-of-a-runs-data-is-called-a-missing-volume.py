"""A run's DATA has a link to a folder elsewhere, and the user has forgotten `--data-root`. Right:
the machines exit with 2 and name that option, as in release 0.12.0 and in docs/run.md ("no machine
can use a path that you gave"), or they train the model."""

from bed import SCRATCH, bug, isolate, no_case, right, synth
from run_bed import have_ended, start

isolate()

data = SCRATCH / "rows"
data.mkdir()
synth("a").rename(data / "europe")
(data / "asia").symlink_to(synth("b", seed=2))


def words(name):
    return [data, "--epochs", 3, "--state", f"{name}-state", "--nodes", 3, "--out", name]


control = start(3, words("control"), "--data-root", SCRATCH)
if not have_ended(control, 60) or any(it.status for it in control):
    no_case(f"it fails with --data-root too: {control[0].said}")
machines = start(3, words("case"))
have_ended(machines, 75)
statuses, log = [it.status for it in machines], "".join(it.log for it in machines)
if statuses == [0] * 3 or (statuses == [2] * 3 and "--data-root" in log):
    right(f"the machines ended with {statuses}")
bug(
    f"after 75 s the statuses are {statuses}, and the logs "
    f"{'name' if '--data-root' in log else 'never name'} --data-root"
)
