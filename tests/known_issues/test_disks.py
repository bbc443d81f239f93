"""Open bugs in which a job makes files that have no reservation, or that fit on no one disk."""

import json
import random
from pathlib import Path

from . import known_issue, symptom
from .clusters import KIB, PATIENT, REFUSED, describe, size_in, write_table


def write_a_row_for_each_class(classes: int, features: int, nonzeros: int) -> str:
    """Writes many files, since one would not fit on a disk either. Returns their folder."""
    chance = random.Random(1)
    Path("parts").mkdir()
    for label in range(classes):
        indices = sorted(chance.sample(range(1, features + 1), nonzeros))
        with open(f"parts/{label % 64}.svm", "a") as file:
            print(label, *(f"{index}:1" for index in indices), file=file)
    return "parts"


def start_on_least_disk(local_cluster, nodes: int, *arguments):
    """Enlarges the disks as each refusal advises. Returns the cluster and the admitted job."""
    disk_bytes = 200 * KIB
    cluster = local_cluster(nodes, "256MiB", [*PATIENT, "--disk", disk_bytes])
    while (outcome := cluster.attempt("submit", *arguments, "--json")).status == REFUSED:
        disk_bytes += size_in("would fit with {} more", outcome.error) // nodes + 4 * KIB
        cluster.restart("--disk", disk_bytes)
    assert outcome.status == 0, outcome.error
    return cluster, json.loads(outcome.output)["job"]


def show_endless_retries(cluster, job: int, failure: str):
    """It is the symptom if the admitted job meets this failure again and again."""

    def keeps_failing(status: dict) -> bool:
        return status["state"] != "done" and cluster.logs().count(failure) - before >= 60

    before = cluster.logs().count(failure)
    status = cluster.follow(job, until=keeps_failing)
    symptom(keeps_failing(status), f"{failure}, again and again: {describe(status)}")


@known_issue("lap-batch-fits-on-no-small-disk")
def test_lap_batch_fits_on_no_small_disk(local_cluster):
    data = write_a_row_for_each_class(classes=768, features=4000, nonzeros=40)
    arguments = [data, "--shared", "--exact", "-C", 100_000, "--block-width", 1, "--epochs", 12]
    arguments += ["--replicas-per-slice", 1]
    trial = local_cluster(memory="256MiB", options=PATIENT).run("submit", *arguments, "--wait")
    model_bytes = max(epoch["work"]["model_bytes"] for epoch in trial["epochs"])
    arguments += ["--max-model-size", int(1.02 * model_bytes)]

    # Whenever the leader gives so small a job to one node, that node saves it in 12 batches. The
    # disks hold four copies of the model, so there must be many for each to be less than a batch.
    cluster, job = start_on_least_disk(local_cluster, 96, *arguments)
    for _ in range(5):
        show_endless_retries(cluster, job, "no node has room on its disk")
        cluster.run("delete", job)
        job = cluster.run("submit", *arguments)["job"]


@known_issue("profiles-fit-on-no-small-disk")
def test_profiles_fit_on_no_small_disk(local_cluster):
    data = write_a_row_for_each_class(classes=2000, features=120, nonzeros=120)
    cluster, job = start_on_least_disk(local_cluster, 48, data, "--shared", "--epochs", 1)
    show_endless_retries(cluster, job, "would exceed the node's --disk")


def write_numbers(files: int, rows: int, columns: int) -> list:
    """Writes tables of this many rows each, and returns the arguments that read them."""
    chance, names = random.Random(1), [f"x{column}" for column in range(columns)]
    Path("parts").mkdir()
    for part in range(files):
        table = ([row % 20, *(f"{chance.random():.3f}" for _ in names)] for row in range(rows))
        write_table(f"parts/{part}.csv", ",".join(["label", *names]), table)
    return ["parts", "--shared", *(f"--number-column={name}" for name in names)]


@known_issue("summaries-fill-the-disks")
def test_summaries_fill_the_disks(local_cluster):
    # The files take only 1.7 MB.
    arguments = write_numbers(files=1000, rows=25, columns=10)
    outcome = local_cluster(options=["--disk", "16MiB"]).attempt(
        "submit", *arguments, "--epochs", 1
    )
    has_advice = "would fit with" in outcome.error
    symptom(outcome.status == REFUSED and not has_advice, f"no advice: {outcome.error[-200:]}")


@known_issue("tight-disks-stall-jobs")
def test_tight_disks_stall_jobs(local_cluster):
    # The summary takes 4 MiB. Slow links make the job last.
    arguments = write_numbers(files=1, rows=1000, columns=100)
    cluster = local_cluster(nodes=24, options=["--link-rate", "50Mbit"])
    job = cluster.run("submit", *arguments, "--epochs", 500)["job"]
    cluster.follow(job, until=lambda job: job["committed_epoch"] > 0)

    # The job must read its file again, on disks that together hold more than it has reserved.
    cluster.kill(*cluster.nodes)
    for path in cluster.folder.glob("nodes/*/objects/*.saved"):
        path.unlink()
    cluster.up("--disk", "3MiB")
    show_endless_retries(cluster, job, "an ingest step failed")
