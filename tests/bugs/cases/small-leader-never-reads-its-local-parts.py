"""The smallest of three nodes leads, and the records of an earlier job take a little of its memory.
A --local-parts job has small files on that machine, and two with large pages on another, where one
step is short of memory once. From then on the leader's own pieces ask for all of its node's memory,
including what the records take. They never start, and the job waits for nothing.

Right: the job finishes, as the same job does in seconds before those records exist."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bed import attempt, bug, no_case, right, run, synth, until
from core_bed import DATA, Machines

draw = np.random.default_rng(1)


def write(path, rows, **options):
    vectors = pa.FixedSizeListArray.from_arrays(draw.standard_normal(rows * 256, dtype="f4"), 256)
    pq.write_table(
        pa.table({"label": draw.integers(0, 20, rows), "photo": vectors}),
        path,
        use_dictionary=False,
        **options,
    )


cluster = Machines(
    3, "--set", "node-1:memory=224MiB", "--set", "node-2:memory=224MiB", memory="96MiB"
)
for number in range(30):
    write(cluster.own("node-0") / f"a{number}.parquet", 6000)
write(
    cluster.own("node-1") / "b.parquet",
    45000,
    data_page_size=200 << 20,
    write_batch_size=1 << 26,
    max_rows_per_page=10**6,
)
shutil.copy(cluster.own("node-1") / "b.parquet", cluster.own("node-1") / "c.parquet")
cluster.kill("node-1", "node-2")
until(lambda: cluster.status().get("leader") == "node-0", 60) or no_case(
    "the small node did not take the lead"
)
cluster.start("node-1")
cluster.start("node-2")
cluster.wait_for(*cluster.nodes)


def submit(name):
    return attempt(
        "submit",
        DATA,
        "--local-parts",
        32,
        "--vector-column",
        "photo",
        "--epochs",
        2,
        "--name",
        name,
        "--wait",
        "--json",
        timeout=75,
    )


control = submit("control")
if control.status != 0:
    no_case(
        f"the control, on a cluster without records, ended with {control.status}: {control.said}"
    )
run("delete", "control")
run(
    "submit",
    synth("many", rows=30000, features=300, classes=3000),
    "--block-width",
    1,
    "--epochs",
    12,
    "--keep-epochs",
    "--wait",
)
if cluster.leader() != "node-0":
    no_case("the small node no longer leads")
call = submit("photos")
if call.status is None:
    status = cluster.job("photos")
    run("delete", 2)
    bug(
        f"after 75 s the job is {status.get('state')}, and waits for {status.get('waiting_for')}. "
        f"Once the earlier job is deleted, it is {cluster.ended('photos', 20).get('state')}"
    )
if call.status != 0 or call.json["fingerprint"] != control.json["fingerprint"]:
    bug(f"the job ended with status {call.status}, and without the control's model: {call.said}")
right("the job finished")
