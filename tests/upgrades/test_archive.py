"""Each release's second cluster, which has an archive, vectors and a dense matrix."""

import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from known_issues.clusters import attempt, eventually, run

from .release import (
    RELEASE,
    OldCluster,
    check_exports,
    check_predictions,
    predictions,
    recorded,
    releases_from,
    skip_unless_the_recipe_has_changed,
    take_place,
)

pytestmark = releases_from("0.4.0")


def rows_of(job: str, part: str) -> str:
    return f"data/{part}-{'vectors.jsonl' if job == 'vectors' else 'dense.svm'}"


@pytest.fixture
def archive(models: None, clean_up: ExitStack) -> Path:
    return take_place("archive", clean_up)


@pytest.fixture
def cluster(archive: Path, clean_up: ExitStack) -> OldCluster:
    """The upgraded cluster."""
    cluster = OldCluster(clean_up, "archive.tar.xz")
    shutil.move("archive", archive)
    cluster.upgrade()
    return cluster


def test_the_archived_models_answer_by_name_once_their_jobs_are_gone(cluster: OldCluster) -> None:
    check_exports(cluster, "archived-exports.json")
    for name in recorded("archived-exports.json"):
        cluster.run("delete", name)
    for name in [*recorded("archived-exports.json"), "gone"]:
        found = predictions(name, rows_of(name, "test"), "--cluster", cluster.folder)
        check_predictions(found, (RELEASE / f"answers/archived-{name}.predicted").read_text())


def test_a_new_archive_gets_the_old_ones_models_and_names(
    cluster: OldCluster, archive: Path
) -> None:
    names = [*recorded("archived-exports.json"), "gone"]
    for name in names[:-1]:
        cluster.run("delete", name)
    cluster.run("policy", "--archive", Path("new-archive").resolve())
    eventually("the move ends", lambda: not cluster.run("policy")["former_archives"])
    shutil.rmtree(archive)
    for name in names:
        found = predictions(name, rows_of(name, "test"), "--cluster", cluster.folder)
        check_predictions(found, (RELEASE / f"answers/archived-{name}.predicted").read_text())


def test_new_models_of_old_data_open_and_are_not_called_forged(cluster: OldCluster) -> None:
    skip_unless_the_recipe_has_changed()
    for name in recorded("archived-exports.json").keys() - {"exact"}:
        job, rows = cluster.run("submit", "--data-of", name, "--wait"), rows_of(name, "test")
        assert any("an earlier release stored" in it for it in job["warnings"])
        cluster.run("export", job["job"], "--out", "new")
        expected = predictions(job["job"], rows, "--cluster", cluster.folder)
        assert predictions("new", rows) == predictions(job["archive_address"], rows) == expected
        assert run("evaluate", "new", rows)["top5"] > 0.8

        outcome = attempt("audit", "new", rows_of(name, "train"))
        cannot_check = outcome.status == 2 and "an earlier release" in outcome.error
        assert outcome.status == 0 or cannot_check, outcome.error


def test_an_uploaded_old_folder_is_archived_with_its_child(
    cluster: OldCluster, archive: Path
) -> None:
    for name, kind in ("libsvm", "svm"), ("text", "txt"), ("csv", "csv"):
        old, rows, test = f"models/{name}", f"data/later.{kind}", f"data/test.{kind}"
        options = ["--same-indices"] if kind == "svm" else []
        child = cluster.run("submit", rows, "--warm-start", old, *options, "--wait")
        parent = archive / "@parents" / run("evaluate", old, test)["fingerprint"]
        # A job of the old cluster may have given the archive the same model.
        assert not parent.exists() or predictions(parent, test) == predictions(old, test)
        assert run("audit", child["archive_address"], rows)["passed"]
