"""Ordinary tests that a job's input is fixed once, on machines that each have their own folders."""

import json
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from .clusters import MIB, PATIENT, LocalCluster, eventually, run, write_table

JOB = ["--epochs", 1, "--ngrams", 1]


class Machines:
    """A cluster in which each node has a folder of its own mounted at `data`."""

    def __init__(self, cluster: LocalCluster, clean_up: ExitStack, data: Path) -> None:
        self.cluster, self._clean_up, self.data = cluster, clean_up, data
        pids = {node: int(self._pid_file(node).read_text()) for node in cluster.nodes}
        self._commands = {
            node: Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
            for node, pid in pids.items()
        }
        cluster.kill(*cluster.nodes)
        self.start(*cluster.nodes)

    def _pid_file(self, node: str) -> Path:
        return self.cluster.folder / f"pids/{node}.pid"

    def start(self, *nodes: str) -> None:
        """A node's own folder has its name."""
        for node in nodes:
            Path(node).mkdir(exist_ok=True)
            script = 'mount --bind "$0" "$1" && shift && exec "$@"'
            command = ["unshare", "--mount", "sh", "-c", script, node, self.data]
            with open(f"{node}.log", "a") as log:
                process = subprocess.Popen(
                    [*command, *self._commands[node]],
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            self._clean_up.callback(process.wait)
            self._clean_up.callback(process.kill)
            self._pid_file(node).write_text(f"{process.pid}\n")

        def are_up() -> bool:
            members = self.cluster.ask("cluster", "status").get("nodes", [])
            return set(nodes) <= {it["name"] for it in members if it["state"] == "up"}

        eventually(f"{nodes} are up", are_up)

    def copy(self, folder: str, *nodes: str) -> None:
        for node in nodes or self.cluster.nodes:
            shutil.copytree(folder, Path(node, folder), dirs_exist_ok=True)


@pytest.fixture
def machines(local_cluster, clean_up, folder) -> Machines:
    for name in "mounted", "out":
        (folder / name).mkdir()
    roots = ["--data-root", folder / "mounted", "--output-root", folder / "out"]
    return Machines(
        local_cluster(nodes=3, options=[*roots, *PATIENT]), clean_up, folder / "mounted"
    )


def write_rows(path: str, rows: int = 300) -> list[str]:
    """Returns the labels, which the texts give away."""
    draw = random.Random(Path(path).name)
    labels = [f"k{draw.randrange(10)}" for _ in range(rows)]
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    write_table(path, "label,text", ((it, f"is{it} other{draw.randrange(50)}") for it in labels))
    return labels


def fingerprint(*data: str) -> str:
    return run("train", *data, *JOB, "--no-save")["fingerprint"]


def answers_in(folder: Path) -> list[str]:
    parts = sorted(folder.glob("part-*"))
    return [label for part in parts for label in pq.read_table(part)["label"].to_pylist()]


def test_copies_of_shared_files_must_have_the_same_names_and_bytes(machines):
    for part in range(4):
        write_rows(f"week/{part}.csv", rows=6000)
    machines.copy("week")
    week, cluster = [machines.data / "week", "--shared"], machines.cluster
    first = cluster.run("submit", *week, *JOB, "--wait")
    assert first["fingerprint"] == fingerprint("week")

    def assert_refused(words: str) -> None:
        for command in ["submit", *week, *JOB, "--wait"], ["evaluate", first["job"], *week]:
            outcome = cluster.attempt(*command)
            assert outcome.status == 2 and words in " ".join(outcome.error.split()), outcome

    # The change lies between the samples that a listing takes.
    text = Path("week/2.csv").read_text()
    stale = text[:9000] + text[9000:20000].replace("k1,", "k2,") + text[20000:]
    for node in cluster.nodes:
        Path(node, "week/2.csv").write_text(stale)
        assert_refused("do not see the same names and bytes")
        Path(node, "week/2.csv").unlink()
        assert_refused(f"sees 4 files, and {node} sees 3")
        machines.copy("week", node)


def test_a_node_that_has_not_mounted_the_files_is_left_out(machines):
    labels = [label for part in range(12) for label in write_rows(f"week/{part}.csv")]
    machines.copy("week", "node-0", "node-2")
    week, out = [machines.data / "week", "--shared"], Path("out/answers").resolve()
    job = machines.cluster.run("submit", *week, *JOB, "--wait")
    assert job["fingerprint"] == fingerprint("week")
    machines.cluster.run("predict", job["job"], *week, "--out", out)
    assert answers_in(out) == labels


def test_answers_keep_the_order_of_the_paths_on_whichever_machines_those_are(machines):
    labels = {month: write_rows(f"{month}/{month}.csv") for month in ("jan", "feb", "mar")}
    for month, node in zip(labels, machines.cluster.nodes, strict=True):
        machines.copy(month, node)
    paths = [machines.data / month for month in labels]
    job = machines.cluster.run("submit", *paths, "--local-parts", 3, *JOB, "--wait")
    assert job["fingerprint"] == fingerprint(*labels)

    def check(months: list[str], *how: object) -> None:
        out = Path("out", "-".join(months)).resolve()
        paths = [machines.data / month for month in months]
        machines.cluster.run("predict", job["job"], *paths, *how, "--out", out)
        assert answers_in(out) == [label for month in months for label in labels[month]]

    check(["mar", "jan", "feb"], "--local-parts", 3)
    for month in labels:
        machines.copy(month)
    check(["jan", "feb", "mar", "jan"], "--shared")


def test_an_admitted_job_keeps_its_input(machines):
    cluster, data = machines.cluster, machines.data
    for part, node in enumerate(cluster.nodes):
        write_rows(f"week/{part}.csv")
        write_rows(f"{node}/own/{part}.csv")
        write_deltalake("table", pyarrow.csv.read_csv(f"week/{part}.csv"), mode="append")
    machines.copy("week")
    machines.copy("table")
    sources = (
        [data / "week", "--shared"],
        [data / "table", "--shared"],
        [data / "own", "--local-parts", 3],
    )
    jobs = [
        cluster.run("submit", *source, *JOB, "--max-features", 20 + number, "--wait")
        for number, source in enumerate(sources)
    ]

    write_rows("week/3.csv")
    write_deltalake("table", pyarrow.csv.read_csv("week/3.csv"), mode="append")
    DeltaTable("table").optimize.compact()
    DeltaTable("table").create_checkpoint()
    machines.copy("week")
    machines.copy("table")
    shutil.copy("node-0/own/0.csv", "node-1/own")
    # With every object gone, a new leader must read each job's files again.
    cluster.kill(*cluster.nodes)
    objects = [it for it in cluster.folder.glob("nodes/*/objects/*") if len(it.name) >= 64]
    assert objects
    for file in objects:
        file.unlink()
    machines.start(*cluster.nodes)
    for job in jobs:
        exported = cluster.ask("export", job["job"], "--out", "model")
        assert exported["fingerprint"] == job["fingerprint"]


def test_deleted_rows_are_part_of_a_jobs_input(machines):
    cluster, log = machines.cluster, Path("table/_delta_log")
    write_rows("rows.csv")
    write_deltalake("table", pyarrow.csv.read_csv("rows.csv"))
    actions = map(json.loads, (log / f"{0:020}.json").read_text().splitlines())
    (file,) = (action["add"] for action in actions if "add" in action)

    def delete_two_rows(version, bitmap):
        vector = {"storageType": "i", "pathOrInlineDv": bitmap, "sizeInBytes": 36, "cardinality": 2}
        added = {"add": file | {"deletionVector": vector}}
        (log / f"{version:020}.json").write_text(json.dumps(added))

    delete_two_rows(1, "^Bg9^0rr910000000000iXQKl0rr91000315c8Xg0rrf3")
    machines.copy("table")
    words = "submit", machines.data / "table", "--shared", *JOB, "--wait"
    job = cluster.run(*words)
    delete_two_rows(2, "^Bg9^0rr910000000000iXQKl0rr91000315c8Xg0@@D7")
    for node in cluster.nodes[:2]:
        shutil.copy(log / f"{2:020}.json", node / log)
    assert "copies of the --shared files differ" in cluster.attempt(*words).error

    # With every object gone, a new leader must read the rows that the job had.
    cluster.kill(*cluster.nodes)
    for stored in cluster.folder.glob("nodes/*/objects/" + "?" * 64 + "*"):
        stored.unlink()
    machines.start(*cluster.nodes)
    assert cluster.ask("export", job["job"], "--out", "model")["fingerprint"] == job["fingerprint"]


@pytest.mark.parametrize("is_true_copy", [True, False])
def test_a_scoring_job_goes_on_with_a_true_copy_of_a_lost_machines_files(machines, is_true_copy):
    cluster, out = machines.cluster, Path("out/answers").resolve()
    leader = cluster.run("cluster", "status")["leader"]
    lost, other = (node for node in cluster.nodes if node != leader)
    labels = []
    for part in range(20):
        labels += write_rows(f"{[other, lost][part % 2]}/{part}.csv", rows=20)
    # The lost machine is still reading this file when it goes.
    labels += write_rows("rows.csv", rows=2000) * 1000
    header, rows = Path("rows.csv").read_text().split("\n", 1)
    Path(lost, "20.csv").write_text(f"{header}\n{rows * 1000}")
    job = cluster.run("submit", "rows.csv", *JOB, "--replicas", 3, "--wait")["job"]
    with ThreadPoolExecutor() as pool:
        words = "predict", job, machines.data, "--local-parts", 21, "--top", 1, "--out", out
        scoring = pool.submit(cluster.attempt, *words)
        eventually("the job has begun", lambda: out.is_dir() and any(out.iterdir()))
        cluster.kill(lost)
        assert not (out / "_SUCCESS").exists()
        if not is_true_copy:
            changed = rows.replace("k1,", "k2,")
            Path(lost, "20.csv").write_text(f"{header}\n{rows}{changed}{rows * 998}")
        shutil.copytree(lost, other, dirs_exist_ok=True)
        outcome = scoring.result()
    if is_true_copy:
        assert outcome.status == 0 and answers_in(out) == labels, outcome.error
    else:
        assert outcome.status == 2 and "have changed" in outcome.error


def test_no_number_of_files_makes_a_small_node_pass_its_memory(local_cluster, folder):
    cluster = local_cluster(nodes=3, memory="64MiB", options=PATIENT)
    write_rows("row.csv", rows=2)
    statuses = []
    for day in range(48):
        partition = folder / f"table/{'long name ' * 20}/day={day}"
        partition.mkdir(parents=True)
        first = shutil.copy("row.csv", partition)
        for part in range(2500):
            (partition / f"part-{part:05}-{'0' * 100}.csv").hardlink_to(first)
        # Every size up to the first refusal is tried, and then one far past it.
        if not any(statuses) or day == 47:
            outcome = cluster.attempt("submit", folder / "table", "--shared", *JOB, "--wait")
            assert outcome.status == 0 or "into fewer files" in " ".join(outcome.error.split())
            nodes = cluster.run("cluster", "status")["nodes"]
            assert all(it["state"] == "up" and it["peak_memory_bytes"] <= 64 * MIB for it in nodes)
            statuses.append(outcome.status)
    assert statuses[:2] == [0, 0] and statuses[-2:] == [2, 2]
    assert not any("out of memory" in log.read_text() for log in cluster.folder.glob("logs/node*"))
