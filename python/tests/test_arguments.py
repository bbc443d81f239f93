"""Python's arguments mean what the command's do, and one that has two meanings is refused."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from conftest import COMMAND

import rotamax
from rotamax import Client, Model
from rotamax.errors import BadInputError

QUICK: dict[str, Any] = {"epochs": 2, "threads": 2}
LABELS = ["new", "old", "used", "broken"]
ROWS = pd.DataFrame(
    {"label": LABELS * 100, "text": [f"w{it % 4} v{it % 12} u{it % 7}" for it in range(400)]}
)


@pytest.fixture(scope="module")
def model() -> Model:
    return rotamax.train(ROWS, ngrams=1, **QUICK)


@pytest.fixture
def client(cluster: Path) -> Iterator[Client]:
    """A client whose jobs are deleted afterwards."""
    client = Client(cluster)
    before = {job.id for job in client.jobs()}
    yield client
    for job in reversed(client.jobs()):
        if job.id not in before:
            client.delete(job)


@pytest.mark.parametrize("keyword", ["previous", "given_label", "within", "exclude"])
def test_a_nested_column_is_refused(model: Model, keyword: str) -> None:
    labels = model.predict(ROWS, top=1).labels
    for nested in labels, labels.tolist(), pd.DataFrame(labels), pd.Series(list(labels)):
        with pytest.raises(BadInputError, match=f"{keyword} must be one column"):
            model.predict_frame(ROWS, **{keyword: nested})


def test_a_column_with_the_rows_index_in_another_order_is_refused(model: Model) -> None:
    named = ROWS.set_axis([f"sku{it}" for it in ROWS.index])
    for rows in ROWS, named:
        shuffled, labels = rows.sample(frac=1, random_state=0), rows["label"]
        for call in (
            lambda X, y: model.predict_frame(X, previous=y),
            lambda X, y: model.predict_frame(X, given_label=y),
            lambda X, y: model.evaluate(X, y),
            lambda X, y: rotamax.train(X[["text"]], y),
        ):
            with pytest.raises(BadInputError, match="index in another order"):
                call(shuffled, labels)
        assert not model.predict_frame(shuffled, previous=labels[shuffled.index])["changed"].any()
    with pytest.raises(BadInputError, match="index in another order"):
        model.predict_frame(named[1:], previous=named["label"][:-1])
    assert not model.predict_frame(named, previous=ROWS["label"])["changed"].any()


def test_a_path_is_a_folder_although_a_job_has_its_name(
    client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    ROWS.to_csv("rows.csv", index=False)
    job = client.submit("rows.csv", name="namesake", ngrams=1, epochs=1, wait=True)
    folder = rotamax.train("rows.csv", ngrams=1, out="namesake", **QUICK).fingerprint
    for given, wanted in [
        (Path("namesake"), folder),
        ("./namesake", folder),
        ("namesake", job.fingerprint),
    ]:
        assert client.evaluate(given, "rows.csv", progress=False)["fingerprint"] == wanted
        child = client.submit("rows.csv", warm_start=given, epochs=1, wait=True)
        assert child.options["parent"] == wanted
    with pytest.raises(BadInputError, match="is a path"):
        client.model(Path("namesake"))  # type: ignore[arg-type]


def test_an_address_is_no_jobs_name(client: Client) -> None:
    with pytest.raises(BadInputError, match="the only addresses"):
        client.submit(ROWS, warm_start="hdfs://models/weekly")
    with pytest.raises(BadInputError, match="the only addresses"):
        client.predict("hdfs://models/weekly", "rows.csv", "answers")


@pytest.mark.parametrize(
    ("file", "flags", "keywords", "meaning"),
    [
        (
            "ngrams = 1\n[label_weights]\nnew = 5",
            ["--label-weight=old=2"],
            {"label_weights": {"old": 2}},
            {"ngrams": 1, "label_weights": {"new": 5, "old": 2}},
        ),
        ('features_from = "live"', [], {}, {"features_from": "live"}),
        (
            'ngrams = 2\nchar_ngrams = "2-4"',
            ["--features-from=live"],
            {"features_from": "live"},
            {"features_from": "live"},
        ),
        ('ngrams = 1\nlabel_map = "map.csv"', [], {}, {"ngrams": 1, "label_map": "map.csv"}),
        (
            'ngrams = 1\nearlier_label_map = ["map.csv"]',
            [],
            {},
            {"ngrams": 1, "label_map": "map.csv"},
        ),
    ],
)
def test_a_job_file_means_the_same_to_the_command_and_to_python(
    model: Model,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    file: str,
    flags: list[str],
    keywords: dict[str, Any],
    meaning: dict[str, Any],
) -> None:
    monkeypatch.chdir(tmp_path)
    model.save("live")
    ROWS.to_csv("rows.csv", index=False)
    Path("map.csv").write_text("old,new\nbroken,used\n")
    Path("job.toml").write_text(f"epochs = 2\n{file}\n")
    command = [COMMAND, "train", "rows.csv", "--config=job.toml", *flags, "--no-save", "--json"]
    printed = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    in_python = rotamax.train("rows.csv", config="job.toml", **keywords)
    wanted = rotamax.train("rows.csv", **meaning, **QUICK).fingerprint
    assert (printed["fingerprint"], in_python.fingerprint) == (wanted, wanted)


@pytest.mark.filterwarnings("ignore:each held-out row")
def test_tune_takes_the_options_of_train(model: Model, tmp_path: Path) -> None:
    model.save(tmp_path / "live")
    options = {"features_from": tmp_path / "live", "label_map": {"old": "new"}, **QUICK}
    tuned = rotamax.tune(ROWS, grid={"exact": [np.False_]}, **options).model
    assert tuned.fingerprint == rotamax.train(ROWS, **options).fingerprint


def test_tune_gives_the_warnings_of_train() -> None:
    rows = ROWS.assign(label=ROWS["label"].where(ROWS.index % 10 != 3))
    with pytest.warns(UserWarning) as caught:
        rotamax.tune(rows, grid={"C": [3]}, ngrams=1, max_bad_rows=50, skip_label="Used", **QUICK)
    text = "\n".join(str(it.message) for it in caught)
    assert "row 3:" in text and "Used" in text and "table.frame.csv" not in text


@pytest.mark.filterwarnings("ignore:.*(bad rows|has no label)")
def test_a_missing_label_in_y_is_skipped_as_one_in_a_column_is(model: Model) -> None:
    X, y = ROWS[["text"]], ROWS["label"].where(ROWS.index % 40 > 0)
    tolerant = rotamax.train(X, y, max_bad_rows=20, ngrams=1, **QUICK)
    assert model.evaluate(X, y, skip_label="")["rows"] == tolerant.evaluate(X, y)["rows"] == 390
    assert tolerant.audit(X, y)["fingerprint"] == tolerant.fingerprint
    with pytest.raises(BadInputError, match="row 0: .*no label"):
        model.evaluate(X, y)


def test_skipped_labels_may_come_from_an_iterator() -> None:
    model = rotamax.train(ROWS[["text"]], ROWS["label"], skip_label=iter(["old"]), **QUICK)
    assert set(model.labels) == {"new", "used", "broken"}


def test_a_contribution_is_the_change_of_the_log_odds_between_two_classes() -> None:
    rng = np.random.default_rng(0)
    X = (rng.random((2000, 3)) < 0.3).astype(float)
    model = rotamax.train(X, X[:, 0] + rng.normal(size=2000) > 0.5, exact=True, threads=2)
    having, lacking = (model.predict([[it, 1, 0]], top=2) for it in (1, 0))
    (row,) = model.explain([[1, 1, 0]])
    odds = [it.probabilities[it.labels == row["label"]][0] for it in (having, lacking)]
    change = np.log(odds[0] / (1 - odds[0])) - np.log(odds[1] / (1 - odds[1]))
    assert row["explanation"][0]["contribution"] == pytest.approx(change, rel=0.02)
