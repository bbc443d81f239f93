"""The fixtures. Each test has an empty working folder, and its clusters end with it."""

import itertools
from contextlib import ExitStack
from pathlib import Path

import pytest

from .clusters import LocalCluster, PlainCluster, synth

_serials = itertools.count()


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    """The working folder. It is emptied afterwards, except for the logs."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("ROTAMAX_CLUSTER", raising=False)
    yield tmp_path
    for path in list(tmp_path.rglob("*")):
        if path.is_file() and path.suffix != ".log":
            path.unlink()


@pytest.fixture
def clean_up(folder):
    """A stack of what to close when the test ends."""
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def rows(folder) -> Path:
    """A small data set. Its held-out rows are beside it, in test.svm."""
    return synth("data", rows=500, features=100, classes=10)


@pytest.fixture
def local_cluster(folder, clean_up):
    """Starts a `LocalCluster` when it is called. `options` are for `cluster up`."""

    def start(nodes=2, memory="128MiB", options=()) -> LocalCluster:
        return LocalCluster(clean_up, folder / f"cluster-{next(_serials)}", nodes, memory, options)

    return start


@pytest.fixture
def plain_cluster(folder, clean_up):
    """Starts a `PlainCluster` when it is called."""

    def start(nodes=2) -> PlainCluster:
        where = folder / f"cluster-{next(_serials)}"
        return PlainCluster(clean_up, where, nodes)

    return start
