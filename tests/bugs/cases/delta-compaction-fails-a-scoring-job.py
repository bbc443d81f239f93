"""A Delta table is compacted while a job scores it, which changes no row and removes no file. If
the leader then dies, the next one lists the newest version, and fails the job because "the files
have changed".

Right: the job answers every row, whatever fails."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake

from bed import Cluster, ask, attempt, bug, no_case, right
from buckets_bed import Store
from data_bed import texts
from exports_bed import COLUMNS, HEADER, write_parquet

store, cluster = Store(), Cluster(4)
job = ask("submit", write_parquet("rows.parquet", texts(400)), *COLUMNS, "--epochs", 2, "--wait")[
    "job"
]


def score_through_a_new_leader(table, compacts):
    for seed in range(3):
        write_deltalake(
            table,
            pa.table(dict(zip(HEADER, zip(*texts(200, seed=seed), strict=False), strict=False))),
            mode="append",
        )
    store.put_folder(table, table)
    is_scoring, may_go_on = threading.Event(), threading.Event()

    def hold_answers(request):
        if (
            request.command == "PUT"
            and request.key.startswith(f"answers-{table}/")
            and request.body.startswith(b"PAR1")
        ):
            is_scoring.set()
            may_go_on.wait(60)

    store.fault = hold_answers
    call = ThreadPoolExecutor().submit(
        attempt,
        "predict",
        job,
        f"s3://shop/{table}/",
        "--shared",
        "--out",
        f"s3://shop/answers-{table}",
        timeout=80,
    )
    if not is_scoring.wait(60):
        no_case("no part was scored")
    if compacts:
        DeltaTable(table).optimize.compact()
        store.put_folder(table, table)
    cluster.kill(cluster.status()["leader"])
    may_go_on.set()
    return call.result()


if (control := score_through_a_new_leader("quiet", compacts=False)).status != 0:
    no_case(f"a new leader alone fails the job: {control.said}")
cluster.up()
if (call := score_through_a_new_leader("busy", compacts=True)).status != 0:
    bug(f"predict ended with {call.status}: {call.said}")
if (rows := json.loads(store.objects["answers-busy/_SUCCESS"][0])["rows"]) != 600:
    bug(f"it answered {rows} rows of 600")
right("every row was answered")
