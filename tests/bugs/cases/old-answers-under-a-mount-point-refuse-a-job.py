"""One machine has not mounted the volume of answers, and under its mount point are old answers of
the name that a `--shared` scoring job is given.

Right (SJ2): the other machines answer every row, whichever machine it is."""

import pyarrow.parquet as pq

from bed import SCRATCH, ask, attempt, bug, right, sh, synth
from core_bed import DATA, Machines

rows, root = synth("volume"), SCRATCH / "answers"
root.mkdir()
cluster = Machines(3, "--output-root", root, volume=SCRATCH / "volume")
ask("submit", rows, "--epochs", 1, "--wait")

for node in cluster.nodes:
    (old := SCRATCH / "bare" / node).mkdir(parents=True)
    (old / "_SUCCESS").touch(), (old / "part-00000-0123456789abcdef.parquet").touch()
    on_node = "nsenter", "--mount", "--target", cluster.pid(node)
    sh(*on_node, "mount", "--bind", SCRATCH / "bare", root)
    call = attempt("predict", 1, DATA / "train", "--shared", "--out", root / node)
    if call.status != 0 or pq.read_table(root / node).num_rows != 2000:
        bug(f"without the mount of {node}, the status is {call.status}: {call.said}")
    sh(*on_node, "umount", "-l", root)
right("no job was refused")
