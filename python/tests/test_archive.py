"""A cluster's archive of finished models."""

import glob
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import COMMAND, Catalogue, command, eventually, files
from object_store import ObjectStore

from rotamax import Client, Model
from rotamax.errors import NotFoundError, RotamaxError

JOB = "--epochs", 3, "-C", 5


@pytest.fixture
def up(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Callable[..., None]]:
    """Starts a cluster that the test's commands use."""
    monkeypatch.chdir(tmp_path)

    def start(*options: object) -> None:
        command("cluster", "up", "--dir", "cluster", "--nodes", 4, "--memory", "128MiB", *options)
        monkeypatch.setenv("ROTAMAX_CLUSTER", str(tmp_path / "cluster"))

    yield start
    command("cluster", "down", "--cluster", tmp_path / "cluster")


def status_once(job: int, holds: Callable[[dict[str, Any]], object]) -> dict[str, Any]:
    return eventually(lambda: holds(status := command("status", job)) and status)


def start_wait(job: int) -> subprocess.Popen[bytes]:
    return subprocess.Popen([COMMAND, "wait", str(job)], stdout=subprocess.PIPE)


def of_process(file: Path) -> bytes:
    """A file in /proc, which is empty if its process or thread has ended."""
    try:
        return file.read_bytes()
    except OSError:
        return b""


def command_line(process: int) -> bytes:
    return of_process(Path(f"/proc/{process}/cmdline"))


def writers() -> dict[str, int]:
    """The process that writes a model, on each node that has one. Other children write notes."""
    return {
        node["name"]: child
        for node in command("cluster", "status")["nodes"]
        for children in glob.glob(f"/proc/{node['pid']}/task/*/children")
        for child in map(int, of_process(Path(children)).split())
        if b"write-to-archive" in command_line(child)
    }


def test_a_model_outlives_its_job_and_its_cluster(
    up: Callable[..., None], catalogue: Catalogue, tmp_path: Path
) -> None:
    up("--archive", "archive")
    assert command("policy")["archive"] == str(tmp_path / "archive")
    job = command("submit", catalogue.train, *JOB, "--name", "weekly", "--wait")
    model = Path(job["archive_address"])
    assert model.parent == tmp_path / "archive/weekly"
    assert files(model) == files(catalogue.model)
    odd = Client("cluster").submit(catalogue.test, name="../odd name")
    odd = Client("cluster").wait(odd.id)
    assert Path(odd.archive_address).resolve().parent.parent == tmp_path / "archive"
    command("delete", job["job"])
    command("cluster", "down")
    assert command("audit", model, catalogue.train)["passed"]
    assert Model.load(odd.archive_address).fingerprint == odd.fingerprint


def test_a_new_archive_gets_the_models_of_the_former_one(
    up: Callable[..., None], catalogue: Catalogue, tmp_path: Path
) -> None:
    up("--archive", "archive-old")
    job = command("submit", catalogue.train, *JOB, "--name", "weekly", "--wait")
    command("policy", "--archive", "archive")
    moved = Path(command("wait", job["job"])["archive_address"])
    assert moved.parent == tmp_path / "archive/weekly"
    assert files(moved) == files(Path(job["archive_address"])) == files(catalogue.model)


def test_training_goes_on_and_nothing_expires_while_the_archive_is_away(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up()
    earlier = command("submit", catalogue.train, *JOB, "--wait")
    assert earlier["archive_address"] is None
    Path("mount").touch()
    command("policy", "--archive", "mount/archive", "--expire-after", "1s")
    job = command("submit", catalogue.train, *JOB, "--seed", 1)["job"]
    wait = start_wait(job)
    status = status_once(job, lambda it: it["archive_error"])
    assert (status["state"], status["archive_address"]) == ("done", None)
    assert "archive" in status["waiting_for"] and "mount/archive" in status["waiting_for"]
    Path("mount").unlink()
    time.sleep(3)
    assert not Path("mount").exists() and wait.poll() is None
    # An empty folder may be a mount point with nothing mounted on it.
    Path("mount/archive").mkdir(parents=True)
    time.sleep(8)
    assert not any(Path("mount/archive").iterdir()) and wait.poll() is None
    assert command("evaluate", earlier["job"], catalogue.test)["rows"]
    command("keep", job)
    Path("mount/archive/.rotamax-archive").touch()
    assert wait.wait(120) == 0
    assert (
        Model.load(command("status", job)["archive_address"]).fingerprint == status["fingerprint"]
    )
    eventually(lambda: len(Client("cluster").jobs()) == 1)
    [model] = Path("mount/archive").glob("*/*-job1-*")
    assert files(model) == files(catalogue.model)


def test_a_wait_ends_when_the_archive_is_given_up(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "archive")
    Path("archive").rename("unmounted")
    tuned = "--validation", catalogue.test, "--epochs", 1, "-C", 1, "--out", "tuned"
    command("tune", catalogue.train, *tuned, timeout=120)
    job = command("submit", catalogue.test)["job"]
    wait = start_wait(job)
    status_once(job, lambda it: it["archive_error"])
    for bad in "hdfs://shop/archive", "s3://":
        assert subprocess.run([COMMAND, "policy", "--archive", bad]).returncode == 2
    assert command("policy", "--archive", "none")["archive"] is None
    assert wait.wait(60) == 0


def test_a_bucket_gets_the_model_although_the_writer_and_the_leader_are_lost(
    store: ObjectStore, up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "s3://shop/archive/")
    # A store that is paused keeps each writer in the middle of its work.
    store.process.send_signal(signal.SIGSTOP)
    try:
        job = command("submit", catalogue.train, *JOB, "--replicas", 3)["job"]
        wait = start_wait(job)
        for victim in "writer", "leader":
            node, writer = eventually(writers).popitem()
            cluster = command("cluster", "status")
            node = node if victim == "writer" else cluster["leader"]
            os.kill(
                next(it["pid"] for it in cluster["nodes"] if it["name"] == node), signal.SIGKILL
            )
            eventually(lambda writer=writer: not command_line(writer), seconds=25)
        eventually(writers)
        assert wait.poll() is None
    finally:
        store.process.send_signal(signal.SIGCONT)
    assert wait.wait(120) == 0
    address = command("status", job)["archive_address"]
    command("delete", job)
    command("cluster", "down")
    Model.load(address).save("copy")
    assert files(Path("copy")) == files(catalogue.model)
    assert len({key.split("/")[2] for key in store.keys("archive/") if "/." not in key}) == 1


@pytest.mark.parametrize("in_bucket", [False, True])
def test_a_new_cluster_finds_models_by_name(
    store: ObjectStore, up: Callable[..., None], catalogue: Catalogue, in_bucket: bool
) -> None:
    archive = "s3://shop/by-name" if in_bucket else "archive"
    up("--archive", archive)
    command("submit", catalogue.test, "--name", "weekly", "--wait")
    command("submit", catalogue.train, *JOB, "--name", "weekly", "--wait")
    command("cluster", "down")
    shutil.rmtree("cluster")
    up("--archive", archive)
    check_answers("weekly", catalogue)
    with pytest.raises(NotFoundError, match="only the last epoch"):
        Client("cluster").model("weekly@2")
    with pytest.raises(NotFoundError, match="no job called"):
        Client("cluster").model("daily")

    warm = catalogue.train, "--epochs", 1, "--warm-start"
    submit = "submit", *warm, "weekly", "--name", "weekly", "--key", "week 2", "--wait"
    child = command(*submit)
    expected = command("train", *warm, catalogue.model, "--no-save")["fingerprint"]
    assert Client("cluster").model("weekly").fingerprint == expected
    assert command(*submit)["job"] == child["job"]
    assert command("audit", "weekly", catalogue.train)["passed"]
    assert command("delete", child["job"])["archive_address"] == child["archive_address"]
    command("cluster", "down")
    assert command("audit", child["archive_address"], catalogue.train)["passed"]


def check_answers(job: int | str, catalogue: Catalogue) -> None:
    """Checks that every use of a job's model gives what the catalogue's own model gives."""
    expected = command("evaluate", catalogue.model, catalogue.test)
    for options in [], ["--shared"]:
        assert command("evaluate", f"{job}@3", catalogue.test, *options) == expected
        found = command("compare", catalogue.model, job, catalogue.test, *options)
        assert found["test"]["changed"]["value"] == 0
    rows = catalogue.test
    assert command("predict", job, rows) == command("predict", catalogue.model, rows)
    assert command("compact", job, "--out", "model.rmx")["fingerprint"] == catalogue.fingerprint
    assert command("audit", job, catalogue.train)["passed"]
    command("export", job, "--out", "exported")
    client = Client("cluster")
    client.export(job, "from-python")
    assert files(Path("exported")) == files(Path("from-python")) == files(catalogue.model)
    assert client.evaluate(job, rows) == Model.load(catalogue.model).evaluate(rows)
    child = client.submit(rows, warm_start=job, new_rows="add", epochs=1, wait=True)
    assert client.model(child).config["parent"] == catalogue.fingerprint


def test_a_job_answers_from_the_archive_once_its_nodes_are_lost(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "archive")
    job = command("submit", catalogue.train, *JOB, "--wait")["job"]
    command("cluster", "down")
    stores = list(Path("cluster").rglob("objects"))
    assert len(stores) == 4
    for objects in stores:
        shutil.rmtree(objects)
    up()
    Path("archive").rename("away")
    with pytest.raises(RotamaxError, match="must be read from the archive"):
        Client("cluster").model(job)
    Path("away").rename("archive")
    check_answers(job, catalogue)


def test_a_parent_is_not_deleted_before_it_is_archived(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "archive")
    Path("archive").rename("away")
    client = Client("cluster")
    parent = client.submit(catalogue.test)
    status_once(parent.id, lambda it: it["archive_error"])
    child = client.submit(catalogue.train, warm_start=parent, epochs=1)
    with pytest.raises(RotamaxError, match=f"audit of job {child.id} needs"):
        client.delete(parent)
    Path("away").rename("archive")
    client.delete(client.wait(parent))
    assert command("audit", client.wait(child).id, catalogue.train)["passed"]


def jobs() -> list[int]:
    return [job.id for job in Client("cluster").jobs()]


def test_an_archive_in_a_folder_above_the_former_one_gets_its_models(
    up: Callable[..., None], catalogue: Catalogue, tmp_path: Path
) -> None:
    up("--archive", "models/a/b")
    job = command("submit", catalogue.train, *JOB, "--name", "weekly", "--wait")["job"]
    for folder in "models/a", "models":
        command("policy", "--archive", folder)
        address = eventually(lambda folder=folder: list(Path(folder).glob("weekly/2*")))[0]
        assert command("wait", job)["archive_address"] == str(tmp_path / address)


def test_only_the_first_choice_of_a_folder_marks_it(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "archive")
    Path("archive").rename("volume")
    Path("archive").mkdir()
    up("--archive", "archive")
    command("policy", "--archive", "archive/", "--expire-after", "1s")
    job = command("submit", catalogue.train, *JOB, "--name", "weekly")["job"]
    status_once(job, lambda it: it["archive_error"])
    assert not any(Path("archive").iterdir())

    # Another archive at that path is used only once `policy` has chosen it.
    Path("archive/.rotamax-archive").touch()
    up("--archive", "archive")
    status_once(job, lambda it: "another archive" in it["waiting_for"])
    command("policy", "--archive", "archive")
    eventually(lambda: not jobs())
    assert Client("cluster").model("weekly").fingerprint == catalogue.fingerprint


def test_a_model_does_not_count_if_the_volume_goes_while_it_is_written(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up()
    names = [f"model-{seed}" for seed in range(8)]
    for name in names:
        command("submit", catalogue.train, *JOB, "--name", name, "--wait")
    command("policy", "--archive", "archive")
    while not any(Path("archive").glob("model-*")):
        pass
    Path("archive").rename("volume")
    Path("archive").mkdir(exist_ok=True)
    for job, name in enumerate(names, 1):
        status = status_once(job, lambda it: it["archive_address"] or it["archive_error"])
        assert not status["archive_address"] or any(Path("volume", name).glob("2*/checksums.b3"))


def test_a_damaged_model_is_written_again_before_its_job_goes(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "archive")
    for removal in ["delete", 1], ["policy", "--expire-after", "1s"]:
        model = Path(command("submit", catalogue.train, *JOB, "--wait")["archive_address"])
        next(it for it in model.rglob("*") if "weights" in str(it) and it.is_file()).write_text("?")
        command(*removal)
        eventually(lambda: not jobs())
        assert files(model) == files(catalogue.model)


def test_only_force_deletes_a_model_that_cannot_be_archived(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "archive")
    Path("archive").rename("unmounted")
    client = Client("cluster")
    for job in [client.submit(catalogue.test, seed=seed) for seed in (1, 2)]:
        status_once(job.id, lambda it: it["archive_error"])
    with pytest.raises(RotamaxError, match="only copy"):
        client.delete(1)
    client.delete(1, force=True)
    assert command("delete", 2, "--force") == {"deleted": 2}
    assert not jobs()


def test_every_kind_of_parent_lasts_as_long_as_its_child(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up()
    rows = catalogue.test
    done = command("submit", rows, "--epochs", 3, "--keep-epochs", "--wait")["job"]
    cancelled = command("submit", catalogue.train, "--epochs", 1000)["job"]
    status_once(cancelled, lambda it: it["committed_epoch"])
    command("cancel", cancelled)
    parents = done, f"{done}@1", cancelled, catalogue.model
    children = [
        command("submit", rows, "--new-rows", "add", "--warm-start", it, "--wait")["job"]
        for it in parents
    ]
    for job in done, cancelled:
        command("delete", job)
    assert all(command("audit", job, rows)["passed"] for job in children)

    command("policy", "--archive", "archive")
    models = [command("delete", job)["archive_address"] for job in children]
    command("submit", rows, "--new-rows", "add", "--warm-start", models[0], "--wait")
    command("cluster", "down")
    assert all(command("audit", model, rows)["passed"] for model in models)
    assert len(list(Path("archive/@parents").iterdir())) <= len(parents)


def test_a_sweep_keeps_its_jobs_while_it_runs_and_no_longer(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "archive")
    command("policy", "--expire-after", "1s")
    seeds = "seed=" + ",".join(map(str, range(8)))
    sweep = "--shared", "--epochs", 40, "--try", seeds, "--parallel", 1, "--out", "tuned"
    command("tune", catalogue.train, "--validation", catalogue.test, *sweep, timeout=300)
    eventually(lambda: not jobs())


def test_a_model_is_written_again_whatever_is_left_of_it(
    up: Callable[..., None], catalogue: Catalogue
) -> None:
    up("--archive", "archive")
    model = Path(command("submit", catalogue.train, *JOB, "--wait")["archive_address"])
    checksums = model / "checksums.b3"
    lines = checksums.read_text().splitlines(keepends=True)
    for lost in lines:
        checksums.write_text("".join(it for it in lines if it != lost))
        (model / lost.split()[1]).unlink()
        command("wait", 1)
        assert files(model) == files(catalogue.model), lost
    checksums.rename(model / "notes.txt")
    command("delete", 1)
    assert files(model) == files(catalogue.model)
    assert any(model.parent.glob("*.damaged*/notes.txt"))
