"""Open bugs in which admission misjudges the memory or the disk that a job needs."""

import random

from . import known_issue, symptom
from .clusters import MIB, PATIENT, REFUSED, describe, size_in, write_table


def long_names(count: int, letters: int) -> list[str]:
    chance = random.Random(1)
    return ["x" + chance.randbytes(letters // 2).hex() for _ in range(count)]


@known_issue("advised-memory-is-refused-again")
def test_advised_memory_is_refused_again(local_cluster):
    labels = long_names(8000, letters=4000)
    write_table("table.csv", "label,text", ((it, f"w{n % 50}") for n, it in enumerate(labels)))
    cluster = local_cluster(memory="64MiB", options=PATIENT)
    submit = ["submit", "table.csv", "--shared", "--ngrams", 1, "--epochs", 1]
    refusal = cluster.attempt(*submit)
    assert refusal.status == REFUSED, refusal
    while refusal.status == REFUSED:
        advice = refusal.error
        cluster.restart("--memory", size_in("--memory {}", advice))
        refusal = cluster.attempt(*submit)
        is_refused_again = refusal.status == REFUSED and "least" not in advice
        symptom(is_refused_again, f"after `{advice}` came `{refusal.error}`")


@known_issue("long-feature-names-admitted-then-failed")
def test_long_feature_names_admitted_then_failed(local_cluster):
    addresses = long_names(5000, letters=8000)
    texts = (" ".join(f"w{row * 100 + word}" for word in range(100)) for row in range(5000))
    write_table("table.csv", "label,text,address", zip(range(5000), texts, addresses, strict=True))
    cluster = local_cluster(nodes=4, options=PATIENT)
    columns = ["--text-column", "text", "--ngrams", 1, "--category-column", "address"]
    job = cluster.begin_job("table.csv", "--shared", *columns, "--min-count", 1, "--epochs", 1)

    def lacks_memory(job):
        return job["admitted"] and cluster.logs().count("one step needs") >= 10

    job = cluster.follow(job, until=lacks_memory)
    symptom(lacks_memory(job), f"no node has the memory for a step, and {describe(job)}")


@known_issue("uneven-rows-admitted-then-stalled")
def test_uneven_rows_admitted_then_stalled(local_cluster):
    chance = random.Random(1)
    long_rows = set(chance.sample(range(4000), 7))
    with open("uneven.svm", "w") as file:
        for row in range(4000):
            indices = chance.sample(range(1, 200_000), 180_000 if row in long_rows else 10)
            print(row % 3, *(f"{it}:{it % 9 + 1}" for it in sorted(indices)), file=file)

    # It looks for the least memory with which the job is admitted.
    too_little, enough = 64 * MIB, 256 * MIB
    cluster = local_cluster(nodes=2, options=PATIENT)
    while enough - too_little > MIB // 2:
        memory = (too_little + enough) // 2
        cluster.restart("--memory", memory)
        job = cluster.begin_job("uneven.svm", "--shared", "--epochs", 1)
        job = cluster.follow(job, until=lambda job: "more nodes" in (job["waiting_for"] or ""))
        symptom(job["admitted"] and job["state"] != "done", f"it was admitted, but {describe(job)}")
        too_little, enough = (too_little, memory) if job["admitted"] else (memory, enough)
        cluster.run("delete", job["job"])
