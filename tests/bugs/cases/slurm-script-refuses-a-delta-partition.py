"""deploy/retrain.sbatch is given this week's partition of a Delta table, which `train` reads. The
script makes that folder the nodes' only data root, so they may not see the table's log above it,
and the job fails. The script has no option for a wider root.

Right: it archives the model that `train` gives."""

import deltalake
import pyarrow as pa

from bed import ask, bug, isolate, no_case, right
from upgrades_bed import Allocation

isolate()
rows = range(2000)
table = {
    "label": [f"c{it % 7}" for it in rows],
    "text": [f"w{it % 7} x{it % 31}" for it in rows],
    "week": [it % 2 for it in rows],
}
deltalake.write_deltalake("listings", pa.table(table), partition_by=["week"])
expected = ask("train", "listings/week=1", "--no-save", "--threads", 1)["fingerprint"]
if (ended := Allocation("archive", "listings").end(170))[0] != 0:
    no_case(f"the control, with the whole table, fails too: {ended}")
allocation = Allocation("archive", "listings/week=1")
status, address = allocation.end(170)
if status != 0 or ask("evaluate", address, "listings")["fingerprint"] != expected:
    bug(f"the script ended with {status}: {allocation.output().partition('error:')[2][:300]}")
right("the script archived the model that `train` gives")
