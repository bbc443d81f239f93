"""Each of four machines has a Delta table of its own at one path. A --local-parts job is admitted,
one table is compacted, and the leader is restarted. Every admitted file is still there.

Right: the job keeps its files, and finishes with the model that it gives with no compaction."""

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

from bed import ask, bug, no_case, right, run
from core_bed import DATA, Machines
from data_bed import texts

cluster = Machines(4, "--link-rate", "10Mbit")  # Storing the data then takes some seconds.
for number, node in enumerate(2 * cluster.nodes):
    rows = [{"label": str(a), "text": b} for a, b in texts(15000, labels=range(8), seed=number)]
    write_deltalake(cluster.own(node) / "table", pa.Table.from_pylist(rows), mode="append")


def job_with_a_new_leader(meanwhile):
    leader = cluster.leader()
    job = ask("submit", DATA / "table", "--local-parts", 8, "--epochs", 1)["job"]
    cluster.kill(leader)
    meanwhile()
    cluster.start(leader)
    status = cluster.ended(job, 60)
    run("delete", job)
    return status


if (control := job_with_a_new_leader(lambda: None)).get("state") != "done":
    no_case(f"the control did not finish: {control.get('error')}")
table = DeltaTable(cluster.own(cluster.nodes[0]) / "table")
status = job_with_a_new_leader(table.optimize.compact)
if status.get("fingerprint") != control["fingerprint"]:
    bug(f"the admitted job is {status.get('state')}: {status.get('error')}")
right("the job kept its files")
