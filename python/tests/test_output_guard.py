"""No output goes into a model, an archive, a job's answers, a node's folder or a job's input."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import COMMAND, Catalogue, command
from object_store import ObjectStore

from rotamax import Client, Model
from rotamax.errors import BadInputError
from rotamax.mlflow import save_model


@pytest.fixture(params=["disk", "bucket"])
def root(
    request: pytest.FixtureRequest,
    store: ObjectStore,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> Iterator[str]:
    """Starts a cluster, and gives a place where its nodes may write and where its archive is."""
    monkeypatch.chdir(tmp_path)
    root = str(tmp_path / "root") if request.param == "disk" else "s3://shop/guarded"
    nodes = "--nodes", 2, "--memory", "128MiB", "--threads", 1
    try:
        command("cluster", "up", "--dir", "cluster", *nodes, "--archive", f"{root}/archive")
        monkeypatch.setenv("ROTAMAX_CLUSTER", str(tmp_path / "cluster"))
        yield root
    finally:
        command("cluster", "down", "--dir", "cluster")


def check_refused(*words: object) -> None:
    call = subprocess.run([COMMAND, *map(str, words)], capture_output=True, text=True)
    assert call.returncode == 2 and "it is inside" in call.stderr, (words, call.stderr)


def test_no_output_goes_into_what_is_kept(
    root: str, store: ObjectStore, catalogue: Catalogue
) -> None:
    rows, is_on_disk = catalogue.test, root.startswith("/")
    job = command("submit", catalogue.train, "--shared", "--name", "weekly", "--wait")
    command("export", "weekly", "--out", f"{root}/model")
    command("predict", "weekly", rows, "--shared", "--out", f"{root}/answers")
    kept = [job["archive_address"], *(f"{root}/{it}" for it in ("archive", "model", "answers"))]
    kept.append(f"{root}/running")
    # Spark's mark, and a user's own checksums, keep nothing out.
    marks = "running/_staging-00000000000000ff/open", "spark/_SUCCESS", "spark/checksums.b3"
    for mark in marks:
        store.put(f"guarded/{mark}", b"open")
        Path("root", mark).parent.mkdir(parents=True, exist_ok=True)
        Path("root", mark).write_text("open")
    if is_on_disk:
        Path("link").symlink_to("root/answers")
        kept += [str(Path("link").absolute()), str(next(Path.cwd().rglob("objects")).parent)]

    def contents() -> object:
        return sorted(Path("root").rglob("*")), store.keys("guarded/")

    before = contents()
    for folder in kept:
        out = f"{folder}/new/output"
        check_refused("predict", "weekly", rows, "--shared", "--out", out)
        check_refused("predict", "weekly", rows, "--out", f"{folder}/answers.csv")
        check_refused("compare", "weekly", "weekly", "--html", f"{folder}/page.html")
        check_refused("compact", "weekly", "--out", f"{folder}/model.rmx")
        check_refused("export", "weekly", "--out", out)
        check_refused("train", rows, "--out", out)
        check_refused("train", rows, "--out", "model", "--keep-epochs", folder)
        if is_on_disk:
            check_refused("credentials", "--out", out, "--etcd=127.0.0.1:1", "--nodes=127.0.0.1:2")
            check_refused("user", "add", "ann", "--credentials=cluster", "--out", f"{folder}/ann")
            with pytest.raises(BadInputError, match="it is inside"):
                save_model(Model.load(catalogue.model), out)
        for model in Model.load(catalogue.model), Client().model("weekly"):
            with pytest.raises(BadInputError, match="it is inside"):
                model.save(out)
    check_refused("predict", "weekly", rows, "--shared", "--out", catalogue.train / "answers")
    assert contents() == before
    command("predict", "weekly", rows, "--shared", "--out", f"{root}/spark/answers")
    command("export", "weekly", "--out", f"{root}/model")
