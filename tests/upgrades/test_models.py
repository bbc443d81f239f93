"""The models, compact files and checkpoint of each release."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from known_issues.clusters import ROOT, attempt, run

import rotamax

from .release import (
    RELEASE,
    TABLE,
    check_answers,
    check_predictions,
    files_under,
    predictions,
    recorded,
    releases_from,
    releases_of_the_recipe,
    skip_unless_the_recipe_has_changed,
    terms_of_the_release,
    unpack,
)

SUFFIXES = {"text": "txt", "csv": "csv", "parquet": "parquet", "warm": "csv"}
SUFFIXES |= {"libsvm": "svm", "exact": "svm"}
each_model = pytest.mark.parametrize(("name", "suffix"), SUFFIXES.items())


@each_model
def test_a_model_and_its_compact_file_answer_as_they_did(name: str, suffix: str) -> None:
    before = files_under(Path("models"))
    for model in [name, f"{name}.rmx"]:
        check_answers(f"models/{model}", model, f"data/test.{suffix}")
    found = run("evaluate", f"models/{name}", f"data/test.{suffix}")["fingerprint"]
    assert found == recorded("fingerprints.json")[name]
    assert files_under(Path("models")) == before


@each_model
def test_a_model_is_compacted_as_it_was(name: str, suffix: str) -> None:
    run("compact", f"models/{name}", "--out", "again.rmx")
    check_answers("again.rmx", f"{name}.rmx", f"data/test.{suffix}")


@each_model
def test_a_model_passes_on_what_it_knows_as_a_parent(name: str, suffix: str) -> None:
    # The step is too small to learn anything, so all that the child knows is inherited.
    barely = ["--epochs", 1, "--step", 1e-6]
    run("train", f"data/later.{suffix}", "--warm-start", f"models/{name}", *barely, "--out", "new")
    found, parents = run("evaluate", "new", f"data/test.{suffix}"), recorded(f"{name}.evaluated")
    assert found["top5"] >= parents["top5"] - 0.1 and found["top1"] >= parents["top1"] - 0.1


def test_a_parent_of_an_earlier_release_is_dropped_for_more_rows() -> None:
    def log_loss(*options: str) -> float:
        run("train", "data/train.svm", "data/later.svm", *options, "--out", "new")
        return float(run("evaluate", "new", "data/test.svm")["log_loss"])

    assert log_loss("--warm-start", "models/libsvm") == log_loss()


@releases_from("0.6.0")
def test_a_parent_of_an_earlier_release_is_dropped_for_another_encoder() -> None:
    unpack("archive.tar.xz")
    [manifest] = Path("archive/vectors").glob("*/manifest.json")
    draw = np.random.default_rng(0)
    kinds = (40 * draw.random(1400) ** 1.5).astype(int)
    vectors = draw.normal(0, 0.5, (40, 40))[kinds] + draw.normal(size=(1400, 40))
    lines = [
        json.dumps(
            {
                "label": f"kind-{kind}",
                "title": f"word{kind + draw.integers(5)}",
                "photo": it[:24],
                "sound": it[24:],
            }
        )
        for kind, it in zip(kinds, vectors.tolist(), strict=True)
    ]
    Path("rows.jsonl").write_text("\n".join(lines[:900]))
    Path("test.jsonl").write_text("\n".join(lines[900:]))

    def log_loss(*options: object) -> float:
        columns = ["--text-column", "title", "--vector-column", "photo", "--vector-column", "sound"]
        run("train", "rows.jsonl", *columns, *options, "--out", "new")
        return float(run("evaluate", "new", "test.jsonl")["log_loss"])

    # A warm start cuts text as its parent did, even if it drops the parent's weights.
    assert log_loss("--warm-start", manifest.parent) == log_loss(*terms_of_the_release())


@releases_from("0.5.0")
def test_a_model_with_a_vector_answers_and_is_a_parent() -> None:
    test_a_model_and_its_compact_file_answer_as_they_did("vector", "parquet")
    test_a_model_passes_on_what_it_knows_as_a_parent("vector", "parquet")


@pytest.mark.parametrize("models", ["0.5.0", "0.6.0"], indirect=True)
def test_a_model_with_a_vector_is_compacted_closer_to_its_folder_than_it_was() -> None:
    """Those releases kept a byte of each of a vector's weights, and this one keeps two."""

    def probabilities(model: str) -> list[float]:
        rows = run("predict", model, "data/test.parquet", "--top", 1000)["predictions"]
        return [it["probability"] for row in rows for it in sorted(row, key=lambda it: it["label"])]

    run("compact", "models/vector", "--out", "again.rmx")
    exact = probabilities("models/vector")
    now, then = (
        [abs(a - b) for a, b in zip(probabilities(model), exact, strict=True)]
        for model in ["again.rmx", "models/vector.rmx"]
    )
    assert sum(now) < sum(then)


@pytest.mark.parametrize("models", ["0.6.0"], indirect=True)
def test_a_model_of_vectors_that_the_release_before_had_stored_opens() -> None:
    unpack("upgraded.tar.xz")
    expected = (RELEASE / "answers/upgraded-reused.predicted").read_text()
    check_predictions(predictions("upgraded/reused", "data/test-vectors.jsonl"), expected)
    run("compact", "upgraded/reused", "--out", "reused.rmx")
    run(
        "train",
        "data/test-vectors.jsonl",
        "--warm-start",
        "upgraded/reused",
        "--new-rows",
        "add",
        "--out",
        "child",
    )
    for model in ["reused.rmx", "child"]:
        assert run("evaluate", model, "data/test-vectors.jsonl")["top5"] > 0.9


@pytest.mark.parametrize("models", ["0.6.0"], indirect=True)
def test_a_later_export_of_an_earlier_job_is_turned_back() -> None:
    unpack("upgraded.tar.xz")
    rotamax.Model.load("upgraded/dense").save("again")
    manifest = json.loads(Path("again/manifest.json").read_text())
    own = json.loads((RELEASE / "../0.5.0/answers/archived-exports.json").read_text())["dense"]
    assert own["manifest"].items() <= manifest.items()
    unpack("../0.5.0/archive.tar.xz", "archive")
    (original,) = Path("archive/dense").glob("2*")
    assert Path("again/schedule.bin").read_bytes() == (original / "schedule.bin").read_bytes()

    def catalogue(folder: Path) -> tuple[bytes, object, bytes]:
        """Its mark and version, its options, whose order may differ, and all the rest."""
        stored = (folder / "catalogue.bin").read_bytes()
        end = 21 + (stored[19] & 127) + (stored[20] << 7)
        return stored[:19], json.loads(stored[21:end]), stored[end:]

    assert catalogue(Path("again")) == catalogue(original)


def test_a_compact_file_of_an_earlier_releases_model_answers_as_it_did() -> None:
    rows = ROOT / "crates/model/tests/format-2/table.csv"
    expected = (RELEASE / "answers/from-folder-2.rmx.predicted").read_text()
    check_predictions(predictions("models/from-folder-2.rmx", rows), expected)


def test_audit_names_the_release_that_can_check_the_model() -> None:
    skip_unless_the_recipe_has_changed()
    outcome = attempt("audit", "models/text", "data/train.txt")
    assert outcome.status == 2 and releases_of_the_recipe() in outcome.error, outcome.error


def test_a_checkpoint_is_kept_until_its_owner_gives_it_up() -> None:
    skip_unless_the_recipe_has_changed()
    before = files_under(Path("interrupted"))
    command = ["train", "data/train.csv", *TABLE, "--epochs", 3, "--out", "interrupted/model"]
    outcome = attempt(*command)
    assert outcome.status == 2, outcome.error
    (manifest,) = Path("interrupted").glob(".model.resume/*/checkpoint/manifest.json")
    epoch = f"epoch {json.loads(manifest.read_text())['epoch']}"
    for words in [
        "interrupted/.model.resume",
        epoch,
        releases_of_the_recipe(),
        "remove this folder",
    ]:
        assert words in outcome.error
    assert files_under(Path("interrupted")) == before
    shutil.rmtree("interrupted/.model.resume")
    run(*command)
