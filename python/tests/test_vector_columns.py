"""Every form of a vector column gives the same model, and bad vectors are named."""

import json
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import rotamax
from rotamax.errors import BadInputError

ROWS, LENGTH, CLASSES = 600, 12, 6
OPTIONS: dict[str, Any] = {"vector_column": "photo", "epochs": 3}


def listings() -> tuple[list[str], list[Any]]:
    """Returns labels and vectors that 16-bit floats hold exactly. A few vectors are missing."""
    random = np.random.default_rng(0)
    classes = random.integers(CLASSES, size=ROWS)
    vectors = 2 * random.normal(size=(CLASSES, LENGTH))[classes]
    vectors = np.round(4 * (vectors + random.normal(size=vectors.shape))) / 4
    rows = [None if row % 50 == 7 else it for row, it in enumerate(vectors.tolist())]
    return [f"class {it}" for it in classes], rows


def as_spark(vectors: list[Any]) -> pa.Array:
    """Every second vector is sparse."""

    def struct(row: int, vector: list[float]) -> dict[str, Any]:
        if row % 2:
            return {"type": 1, "values": vector}
        indices = [index for index, value in enumerate(vector) if value]
        values = [vector[index] for index in indices]
        return {"type": 0, "size": len(vector), "indices": indices, "values": values}

    lists = {"indices": pa.list_(pa.int32()), "values": pa.list_(pa.float64())}
    kind = pa.struct({"type": pa.int8(), "size": pa.int32()} | lists)
    return pa.array([it and struct(row, it) for row, it in enumerate(vectors)], kind)


def parquet(path: Path, labels: list[str], column: Any) -> Path:
    pq.write_table(pa.table({"label": labels, "photo": column}), path, row_group_size=250)
    return path


def test_every_form_gives_the_same_model_and_answers(tmp_path: Path) -> None:
    labels, vectors = listings()
    texts = [it and json.dumps(it) for it in vectors]
    singles = pa.array(vectors, pa.list_(pa.float32()))
    columns = [
        singles,
        singles.cast(pa.list_(pa.float16())),
        pa.array(vectors, pa.large_list(pa.float64())),
        as_spark(vectors),
        pa.array(texts),
    ]
    forms: list[Any] = [
        parquet(tmp_path / f"{number}.parquet", labels, it) for number, it in enumerate(columns)
    ]
    forms.append(parquet(tmp_path / "reversed.parquet", labels[::-1], vectors[::-1]))
    frame = pd.DataFrame({"label": labels, "photo": vectors})
    fixed = pl.DataFrame(frame.to_dict("list")).cast({"photo": pl.Array(pl.Float32, LENGTH)})
    fixed.write_parquet(tmp_path / "rows.parquet")
    frame.to_csv(tmp_path / "rows.csv", index=False)
    frame.to_csv(tmp_path / "rows.tsv", index=False, sep="\t")
    frame.to_json(tmp_path / "rows.jsonl", orient="records", lines=True)
    tables = [
        frame,
        fixed,
        pd.read_parquet(forms[0]),
        pl.read_parquet(forms[0]),
        pq.read_table(forms[1]),
        fixed.to_arrow(),
        frame.to_dict("records"),
        {
            "label": labels,
            "photo": np.ma.masked_invalid([it or [np.nan] * LENGTH for it in vectors]),
        },
    ]
    model = rotamax.train(forms[0], **OPTIONS)
    for form in [*forms[1:], *tmp_path.glob("rows.*"), *tables]:
        assert rotamax.train(form, **OPTIONS).fingerprint == model.fingerprint, form
    expected = model.predict(frame).probabilities
    for table in tables:
        assert np.array_equal(model.predict(table).probabilities, expected)


@pytest.mark.parametrize("row", [0, 301])
@pytest.mark.parametrize(
    ("vector", "complaint"),
    [
        ([1.0] * (LENGTH + 1), f"has length {LENGTH + 1}, but .* length {LENGTH}"),
        ([1.0], f"has length 1, but .* length {LENGTH}"),
        ([np.nan] * LENGTH, "must be finite"),
        ([1e300] * LENGTH, "must be finite"),
        ([None] * LENGTH, "has a null"),
    ],
)
def test_a_bad_vector_is_named_or_skipped_wherever_it_is(
    tmp_path: Path, row: int, vector: list[Any], complaint: str
) -> None:
    labels, vectors = listings()
    clean = rotamax.train(parquet(tmp_path / "clean.parquet", labels, vectors), **OPTIONS)
    labels.insert(row, labels[0])
    vectors.insert(row, vector)
    path = parquet(tmp_path / "bad.parquet", labels, vectors)
    message = f"^[^:]*bad.parquet, row {row + 1}: column `photo`.*{complaint}"
    with pytest.raises(BadInputError, match=message):
        rotamax.train(path, **OPTIONS)
    with pytest.raises(BadInputError, match=message):
        clean.evaluate(path)
    with pytest.warns(UserWarning, match="bad row"):
        assert rotamax.train(path, max_bad_rows=1, **OPTIONS).fingerprint == clean.fingerprint


def test_several_vectors_beside_text_are_saved_with_the_model(tmp_path: Path) -> None:
    labels, vectors = listings()
    sound = np.random.default_rng(1).normal(size=(ROWS, 3))
    table = {"photo": vectors, "sound": sound, "title": [f"a {it}" for it in labels]}
    columns = {"text_column": "title", "vector_column": ["sound", "photo"]}
    model = rotamax.train(table, labels, epochs=2, **columns)
    model.save(tmp_path / "model")
    saved = rotamax.Model.load(tmp_path / "model")
    assert list(saved.feature_names[-5:]) == [
        "photo is present",
        *(f"sound[{index}]" for index in range(3)),
        "sound is present",
    ]
    assert np.array_equal(saved.predict(table).probabilities, model.predict(table).probabilities)
    named = {it["feature"] for row in saved.explain(table) for it in row["explanation"]}
    assert {name for name in named if name.startswith(("photo", "sound"))} <= {"photo", "sound"}
    sound[5, 1] += 1
    assert rotamax.train(table, labels, epochs=2, **columns).fingerprint != model.fingerprint


def test_a_common_mean_and_uneven_units_cost_no_accuracy(tmp_path: Path) -> None:
    labels, vectors = listings()
    units = 10.0 ** np.arange(-6, 6)
    uneven = [it and list((np.array(it) + 1000) * units) for it in vectors]
    answers = []
    for name, column in ("plain", vectors), ("uneven", uneven):
        model = rotamax.train({"photo": column}, labels, **OPTIONS)
        answers.append(model.compact(tmp_path / f"{name}.rmx").predict({"photo": column}).labels)
    plain, changed = ((it[:, 0] == labels).mean() for it in answers)
    assert plain > 0.95 and changed > plain - 0.01


def test_queries_may_lack_every_vector_and_rescaled_ones_are_noticed(tmp_path: Path) -> None:
    labels, vectors = listings()
    model = rotamax.train({"photo": vectors}, labels, **OPTIONS)
    assert model.evaluate(parquet(tmp_path / "none.parquet", labels[:9], [None] * 9))["rows"] == 9
    for factor in 0.05, 20:
        rescaled = [it and [factor * number for number in it] for it in vectors]
        with pytest.warns(UserWarning, match="in `photo` are new to the model"):
            model.evaluate(parquet(tmp_path / "rescaled.parquet", labels, rescaled))


def test_a_cluster_gives_the_same_model_and_answers(tmp_path: Path, cluster: Path) -> None:
    labels, vectors = listings()
    model = rotamax.train({"photo": vectors}, labels, **OPTIONS)
    path = parquet(tmp_path / "rows.parquet", [labels[0], *labels], [[1.0], *vectors])
    client = rotamax.Client(cluster)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        job = client.wait(client.submit(path, max_bad_rows=1, **OPTIONS), progress=False)
    assert job.fingerprint == model.fingerprint
    clean = parquet(tmp_path / "clean.parquet", labels, vectors)
    expected = pytest.approx(model.evaluate(clean)["log_loss"])
    assert client.model(job).evaluate(clean)["log_loss"] == expected
