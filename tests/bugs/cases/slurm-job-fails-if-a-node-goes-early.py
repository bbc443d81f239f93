"""deploy/retrain.sbatch runs on five nodes, with stand-ins for Slurm's commands. The second node is
lost before its processes have started. The other two members of etcd wait for it for ever, so the
script fails after two minutes, with four healthy nodes and no model.

Right: it goes on without that node, as it does if the node is lost a few seconds later."""

from bed import attempt, bug, isolate, no_case, right, synth, until
from upgrades_bed import Allocation

isolate()
data = synth(rows=20000, features=2000, classes=200)
control = Allocation("archive", data, "--epochs", 40, nodes=5)
until(lambda: "epoch" in control.output(), 100, 0.02)
control.take_away("n1")
if (ended := control.end(120))[0] != 0:
    no_case(f"the control, which loses the node later, fails too: {ended}")
status, last_line = Allocation("archive", data, "--epochs", 2, nodes=5, down=["n1"]).end(400)
if status != 0 or attempt("evaluate", last_line, "data/test.svm").status != 0:
    bug(f"with four of five nodes, the script ended with {status}: {last_line}")
right("the model was trained and archived without the node")
