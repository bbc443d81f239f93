"""Open bugs in which the leader lets a job wait, although it could run."""

import math
import tempfile
from pathlib import Path

from . import known_issue, symptom
from .clusters import PATIENT, describe


@known_issue("many-shared-files-never-finish-ingest")
def test_many_shared_files_never_finish_ingest(local_cluster):
    cluster = local_cluster(memory="1GiB", options=PATIENT)
    processes = [Path(f"/proc/{cluster.pid(node)}/stat") for node in cluster.nodes]

    def ticks() -> int:
        """The processor time that the nodes have used, which a busy machine hardly changes."""
        return sum(int(path.read_text().rsplit(")")[-1].split()[11]) for path in processes)

    def ticks_for_a_file(count: int, limit=math.inf) -> float:
        folder = Path(tempfile.mkdtemp(dir="."))
        for number in range(count):
            (folder / f"{number}.svm").write_text(f"{number % 10} {number % 10 + 1}:1\n")
        start = ticks()
        job = cluster.begin_job(folder, "--shared", "--epochs", 1)
        job = cluster.follow(job, until=lambda _: ticks() - start > limit * count)
        assert job["state"] != "failed", describe(job)
        return (ticks() - start) / count

    few = min(ticks_for_a_file(200) for _ in range(3))
    many = ticks_for_a_file(4000, limit=3 * few)
    symptom(many > 3 * few, "each of 4,000 files takes over three times as long as each of 200")
