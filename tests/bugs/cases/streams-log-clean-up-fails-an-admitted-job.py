"""A --shared job is admitted on the folder of a running Spark stream, made here by hand. The stream
goes on for 130 batches, and the job then reads its files again, under a new leader. As Spark does,
the stream compacts its log at every tenth batch and, except in the control, deletes the entries
that a compaction of over 100 batches ago has replaced. No file of rows is touched.

Right: the job keeps its files, and finishes with the control's model."""

import json
import uuid

from bed import SCRATCH, ask, bug, no_case, right, run
from core_bed import DATA, Machines
from data_bed import texts, write

volume = SCRATCH / "volume"
volume.mkdir()
cluster = Machines(4, "--link-rate", "10Mbit", volume=volume)  # Storing then takes some seconds.


def add_batches(name, batches, rows):
    def file(batch):
        return f"{name}/part-00000-{uuid.UUID(int=batch, version=4)}-c000.csv"

    log = volume / name / "_spark_metadata"
    log.mkdir(parents=True, exist_ok=True)
    for batch in batches:
        write(f"volume/{file(batch)}", texts(rows, labels=range(8), seed=batch), ("label", "text"))
        is_compact = batch % 10 == 9
        listed = range(batch + 1) if is_compact else [batch]
        lines = [json.dumps({"path": f"file:{DATA}/{file(it)}", "action": "add"}) for it in listed]
        (log / f"{batch}{'.compact' * is_compact}").write_text("\n".join(["v1", *lines]))


def job_on(name, cleans_up):
    add_batches(name, range(4), 12000)
    leader = cluster.leader()
    job = ask("submit", DATA / name, "--shared", "--epochs", 1)["job"]
    cluster.kill(leader)
    add_batches(name, range(4, 134), 2)
    for entry in list((volume / name / "_spark_metadata").iterdir()):
        if cleans_up and int(entry.stem) < 29:
            entry.unlink()
    cluster.start(leader)
    status = cluster.ended(job, 60)
    run("delete", job)
    return status


if (control := job_on("first", False)).get("state") != "done":
    no_case(f"the control did not finish: {control.get('error')}")
if (status := job_on("second", True)).get("fingerprint") != control["fingerprint"]:
    bug(f"the admitted job is {status.get('state')}: {status.get('error')}")
right("the job kept its files")
