import json
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from object_store import ObjectStore
from sklearn.datasets import load_svmlight_files
from threadpoolctl import threadpool_limits

DOCS = Path(__file__).parents[2] / "docs"
COMMAND = Path(sys.executable).with_name("rotamax")


def command(*arguments, **options):
    """Runs the command that the package installed, and returns what it printed as JSON."""
    words = [COMMAND, "--json", *map(str, arguments)]
    return json.loads(subprocess.run(words, check=True, stdout=subprocess.PIPE, **options).stdout)


def examples(document):
    """A document's blocks of Python, by the heading that they stand under."""
    sections = re.split(r"^## (.*)\n", (DOCS / document).read_text(), flags=re.MULTILINE)
    code = ("".join(re.findall(r"```python\n(.*?)```", text, re.DOTALL)) for text in sections[2::2])
    return {title: block for title, block in zip(sections[1::2], code, strict=True) if block}


class Catalogue:
    """A small made-up data set as files and as matrices, and the command's model of it."""

    OPTIONS = {"epochs": 3, "C": 5.0}

    def __init__(self, folder):
        shape = "--rows", 6000, "--features", 900, "--classes", 70, "--nnz", 12
        command("synth", *shape, "--out", folder)
        self.train, self.test, self.model = folder / "train", folder / "test.svm", folder / "model"
        [part] = self.train.iterdir()
        files = load_svmlight_files([part, self.test], zero_based=True)
        self.X, self.y, self.X_test, self.y_test = files
        job = "--epochs", 3, "-C", 5, "--reference"
        self.fingerprint = command("train", self.train, *job, "--out", self.model)["fingerprint"]


@pytest.fixture(scope="session")
def catalogue(tmp_path_factory):
    return Catalogue(tmp_path_factory.mktemp("catalogue"))


def files(folder):
    """The bytes of each file, but for the sources that a model's manifest records."""
    found = {p.relative_to(folder): p.read_bytes() for p in folder.rglob("*") if p.is_file()}
    sources = {"manifest.json": rb'(?s)"sources": \[.*?\]', "checksums.b3": rb".*manifest.json"}
    for path in [path for path in found if path.name in sources]:
        found[path] = re.sub(sources[path.name], b"", found[path])
    return found


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """The folder of a real cluster, started by the command that the package installed."""
    folder = tmp_path_factory.mktemp("cluster")
    try:
        command(
            "cluster", "up", "--dir", folder, "--nodes", 3, "--memory", "128MiB", "--threads", 1
        )
        yield folder
    finally:
        command("cluster", "down", "--cluster", folder)


@pytest.fixture
def tidy_cluster(cluster: Path) -> Iterator[Path]:
    """The same cluster, from which the test's jobs are deleted afterwards."""
    yield cluster
    for job in command("jobs", "--cluster", cluster)["jobs"]:
        command("delete", job["job"], "--cluster", cluster)


@pytest.fixture(scope="session")
def store_server(tmp_path_factory):
    server = ObjectStore(tmp_path_factory.mktemp("store"))
    yield server
    server.stop()


@pytest.fixture
def store(store_server, monkeypatch):
    """An S3 server, to which this process and its children are led."""
    for name, value in store_server.variables.items():
        monkeypatch.setenv(name, value)
    return store_server


def eventually(look, seconds=120):
    """What `look` returns, once that is true."""
    deadline = time.monotonic() + seconds
    while not (found := look()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return found


@pytest.fixture(scope="session", autouse=True)
def ctrl_c_is_heard():
    """A shell starts a background job with Ctrl-C ignored, and its children inherit that."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session", autouse=True)
def one_thread_for_blas():
    """scikit-learn's fits here are tiny, and a BLAS thread on each core would only spin."""
    with threadpool_limits(1):
        yield
