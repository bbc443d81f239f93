"""A name keeps its meaning through expiry, other users, other clusters and a missing archive."""

import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import Catalogue, command, eventually
from object_store import ObjectStore

from rotamax import Client, Job
from rotamax.errors import NotFoundError, UnavailableError

Up = Callable[[str, str], Client]
Train = Callable[..., Job]


@pytest.fixture
def up(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Up]:
    """Gives a function that starts a cluster, given its folder and its archive."""
    monkeypatch.chdir(tmp_path)
    folders = set()

    def start(folder: str, archive: str) -> Client:
        folders.add(tmp_path / folder)
        nodes = "--nodes", 2, "--memory", "128MiB", "--threads", 1
        command("cluster", "up", "--dir", folder, *nodes, "--archive", archive)
        return Client(folder)

    yield start
    for folder in folders:
        command("cluster", "down", "--dir", folder)


@pytest.fixture
def train(catalogue: Catalogue) -> Train:
    """Gives a function that trains a new model called `weekly`."""
    seeds = iter(range(100))
    return lambda client, **more: client.submit(
        catalogue.test, name="weekly", epochs=1, seed=next(seeds), wait=True, **more
    )


def expire_all_but(client: Client, *kept: Job) -> None:
    for job in kept:
        command("keep", job.id, "--cluster", client.path)
    command("policy", "--expire-after", "1s", "--cluster", client.path)
    eventually(lambda: len(client.jobs()) == len(kept))


@pytest.mark.parametrize("archive", ["archive", "s3://shop/histories"])
def test_only_its_owner_changes_what_a_name_means(
    store: ObjectStore, up: Up, train: Train, archive: str
) -> None:
    first = up("first", archive)
    old, good, bad = (train(first) for _ in range(3))
    first.delete(bad)
    anothers = train(first, user="bob")
    expire_all_but(first, old, anothers)
    assert first.model("weekly").fingerprint == good.fingerprint
    with pytest.raises(NotFoundError, match=f"job {good.id}, which has expired"):
        first.submit(data_of="weekly")

    second = up("second", archive)
    second.delete(train(second))
    trial = up("trial", archive)
    tried = train(trial)
    expire_all_but(trial)
    for client, meant in (first, good), (second, good), (trial, tried):
        assert client.model("weekly").fingerprint == meant.fingerprint


def test_an_archive_that_may_have_the_answer_must_be_read(up: Up, train: Train) -> None:
    client = up("cluster", "archive")
    own = train(client)
    train(client, user="bob")
    Path("archive").rename("away")
    assert client.model("weekly").fingerprint == own.fingerprint
    Path("away").rename("archive")
    client.delete(own)
    assert client.model("weekly").fingerprint == own.fingerprint
    Path("archive").rename("away")
    with pytest.raises(UnavailableError, match="not mounted"):
        client.model("weekly")


def test_models_of_earlier_releases_are_found_without_notes(up: Up, train: Train) -> None:
    first = up("first", "archive")
    newest = [train(first) for _ in range(2)][-1]
    command("cluster", "down", "--dir", "first")
    shutil.rmtree("archive/weekly/.history")
    Path("archive/.rotamax-clusters").unlink()
    assert up("second", "archive").model("weekly").fingerprint == newest.fingerprint


def test_a_job_answers_from_an_archive_that_has_moved(up: Up, train: Train) -> None:
    job = train(up("cluster", "archive"), shared=True)
    command("cluster", "down", "--dir", "cluster")
    for objects in list(Path("cluster").rglob("objects")):
        shutil.rmtree(objects)
    client = up("cluster", "archive")
    eventually(lambda: command("status", job.id, "--cluster", "cluster")["only_in_archive"])
    Path("archive").rename("moved")
    with pytest.raises(UnavailableError, match="must be read from the archive"):
        client.model(job)
    command("policy", "--archive", "moved", "--cluster", "cluster")
    assert client.model("weekly").fingerprint == job.fingerprint
