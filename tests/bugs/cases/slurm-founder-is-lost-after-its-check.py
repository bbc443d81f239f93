"""deploy/retrain.sbatch has found its first three hosts up. The second is lost a moment later,
before its member of etcd has started.

Right: the script begins again without that host."""

from bed import attempt, bug, isolate, no_case, right, synth
from upgrades_bed import MOCK_SLURM, Allocation

isolate()
LOSS = '[[ $* == *"--nodelist=n1 rotamax"* ]] && touch "$MOCK/down-n1"\n'
MOCK_SLURM["srun"] = LOSS + MOCK_SLURM["srun"]
allocation = Allocation("archive", synth(), "--epochs", 2)
status, last_line = allocation.end(300)
if not all((allocation.folder / it).exists() for it in ("steps-n1", "down-n1")):
    no_case("the host was not lost between its check and its member's start")
if status != 0 or attempt("evaluate", last_line, "data/test.svm").status != 0:
    bug(f"with three of four nodes, the script ended with {status}: {last_line}")
right("the model was trained and archived without the node")
