"""Every way of scoring gives one answer for a row that lacks its text or some of its vectors."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from conftest import command, examples
from safetensors.numpy import load_file
from test_serve import serving

import rotamax

COLUMNS = ["--text-column=text", "--vector-column=front", "--vector-column=back", "--ngrams=1"]
Answers = list[list[dict[str, Any]]]


@dataclass
class Case:
    model: Path
    train: Path
    test: Path
    rows: list[dict[str, Any]]
    answers: Answers


@pytest.fixture(scope="module")
def case(tmp_path_factory: pytest.TempPathFactory) -> Case:
    """The three parts say much the same, and the test rows have every choice of them."""
    draw, rows = np.random.default_rng(0), []
    means = draw.normal(size=(40, 8))
    for number in range(4064):
        label = int(40 * draw.random() ** 2)
        seen = means[label] + draw.normal(size=8)
        front, back = (seen + 0.3 * draw.normal(size=(2, 8))).round(2).tolist()
        word = f"w{np.linalg.norm(means - seen, axis=1).argmin()}"
        lacks = number % 8 if number >= 3000 else 0
        parts = enumerate({"text": word, "front": front, "back": back}.items())
        cells = {name: None if lacks >> bit & 1 else cell for bit, (name, cell) in parts}
        rows.append({"label": f"c{label}", **cells})
    folder = tmp_path_factory.mktemp("gaps")
    model, train, test = folder / "model", folder / "train.jsonl", folder / "test.jsonl"
    for path, some in (train, rows[:4000]), (test, rows[4000:]):
        path.write_text("".join(json.dumps(row) + "\n" for row in some))
    command("train", train, *COLUMNS, "--out", model)
    return Case(model, train, test, rows[4000:], predict(model, test))


def predict(*arguments: object) -> Answers:
    return command("predict", *arguments, "--top", 40)["predictions"]


def probabilities(answers: Answers) -> pd.DataFrame:
    rows = [{it["label"]: it["probability"] for it in row} for row in answers]
    return pd.DataFrame(rows).sort_index(axis=1)


def test_the_documented_code_agrees(case: Case) -> None:
    code: dict[str, Any] = {}
    exec(examples("model-format.md")["Without rotamax"], code)
    model = code["load"](case.model)
    assert min(alone for _, _, alone, _ in model[-1][-1]) > 1.2
    keys = load_file(case.model / "features.safetensors")["keys"].tolist()
    key_of = dict(zip(json.loads((case.model / "words.json").read_text()), keys, strict=True))
    for row, (_, expected) in zip(case.rows, probabilities(case.answers).iterrows(), strict=True):
        words = {key_of[row["text"]]: 1} if row["text"] else {key_of["text is present"]: -1}
        found = code["predict"](model, words | code["vector_features"](case.model, row))
        assert found == pytest.approx(expected.to_dict(), abs=1e-5)


def test_python_agrees(case: Case) -> None:
    train, test = (pd.read_json(path, lines=True) for path in (case.train, case.test))
    fitted = rotamax.SoftmaxClassifier(
        text_column=["text"], vector_column=["front", "back"], ngrams=1
    ).fit(train.drop(columns="label"), train["label"])
    found = fitted.predict_proba(test.drop(columns="label"))
    np.testing.assert_allclose(found, probabilities(case.answers), atol=1e-5)


def test_a_compact_file_and_the_server_agree(case: Case, tmp_path: Path) -> None:
    command("compact", case.model, "--prune", 0, "--out", tmp_path / "model.rmx")
    rounded = predict(tmp_path / "model.rmx", case.test)
    np.testing.assert_allclose(probabilities(rounded), probabilities(case.answers), atol=0.02)
    with serving(tmp_path / "model.rmx") as server:
        assert server.ask("/predict", {"rows": case.rows, "top": 40})[1]["predictions"] == rounded


def test_the_nodes_agree(case: Case, tmp_path: Path) -> None:
    cluster = ["--cluster", tmp_path / "cluster"]
    patient = ["--set", "failure-timeout=10s", "--set", "etcd-lease=10s"]
    command("cluster", "up", "--dir", cluster[1], "--nodes", 2, "--memory", "256MiB", *patient)
    try:
        job = command("submit", case.train, *COLUMNS, "--wait", *cluster)["job"]
        assert predict(job, case.test, *cluster) == case.answers
    finally:
        command("cluster", "down", "--dir", cluster[1])


def test_an_explanation_has_its_rows_factor(case: Case, tmp_path: Path) -> None:
    code: dict[str, Any] = {}
    exec(examples("model-format.md")["Without rotamax"], code)
    (_, without, alone, _), *_ = code["load"](case.model)[-1][-1]
    # Only the best class is explained, so that must not depend on the parts.
    surest = case.rows[probabilities(case.answers)[::8].max(axis=1).idxmax()]
    rows = [surest | dict.fromkeys(it) for it in ([], ["front", "back"], ["text"])]
    (tmp_path / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    whole, only_text, no_text = (
        {it["feature"]: it["contribution"] for it in row[0]["explanation"]}
        for row in predict(case.model, tmp_path / "rows.jsonl", "--explain")
    )
    word = surest["text"]
    assert only_text[word] == pytest.approx(alone * whole[word], rel=0.01)
    assert no_text["front"] == pytest.approx(without * whole["front"], rel=0.01)
