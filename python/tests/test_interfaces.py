"""A row gets one answer or one refusal, through every interface and in any batch."""

import json
import random
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import mlflow.pyfunc
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tritonclient.http as triton
from conftest import command
from mlflow.exceptions import MlflowException
from mlflow.models import infer_signature
from mlflow.pyfunc import scoring_server
from test_mlflow import tracking  # noqa: F401
from test_serve import Server, serving

import rotamax.mlflow
from rotamax import Model
from rotamax.errors import BadInputError

Rows = list[dict[str, Any]]
Answers = list[tuple[str, float]]
SCHEMA = pa.schema(
    {
        "title": pa.string(),
        "brand": pa.string(),
        "price": pa.float64(),
        "photo": pa.list_(pa.float32()),
    }
)


def draw_row(draw: random.Random, kind: int) -> dict[str, Any]:
    """Any of its cells may be missing."""
    cells = {
        "title": " ".join(f"wört{kind + draw.randrange(3)}" for _ in range(3)),
        "brand": draw.choice(["007", "7", "NA", 'a "b", c', f"brand {kind}"]),
        "price": round(draw.gauss(10 * kind, 9), 2),
        "photo": [round(8 * draw.gauss(kind == place, 1)) / 8 for place in range(6)],
    }
    return {name: cell if draw.random() < 0.8 else None for name, cell in cells.items()}


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder, draw = tmp_path_factory.mktemp("interfaces") / "model", random.Random(0)
    rows = [draw_row(draw, row % 6) | {"label": f"K{row % 6}"} for row in range(1500)]
    columns = {"text_column": "title", "category_column": "brand", "number_column": "price"}
    rotamax.train(rows, **columns, vector_column="photo", threads=2, out=folder)
    return folder


@pytest.fixture(scope="module")
def server(folder: Path) -> Iterator[Server]:
    with serving(folder) as server:
        yield server


def of_frame(frame: pd.DataFrame) -> Answers:
    return list(zip(frame["label"], frame["probability"], strict=True))


@pytest.fixture
def of_objects(
    folder: Path, server: Server, tmp_path: Path
) -> dict[str, Callable[[Rows], Answers]]:
    """The interfaces in which each row has its own keys."""
    model = Model.load(folder)
    rotamax.mlflow.save_model(model, tmp_path / "saved", compact=False)
    loaded = mlflow.pyfunc.load_model(str(tmp_path / "saved"))

    def served(rows: Rows) -> Answers:
        status, answer = server.ask("/predict", {"rows": rows})
        if status == 400:
            raise BadInputError(str(answer))
        return [(best["label"], best["probability"]) for [best] in answer["predictions"]]

    def invoked(request: dict[str, Rows]) -> Answers:
        answer = scoring_server.invocations(json.dumps(request), "application/json", loaded, None)
        return of_frame(pd.DataFrame(json.loads(answer.response)["predictions"]))

    return {
        "dictionaries": lambda rows: of_frame(model.predict_frame(rows)),
        "serve": served,
        "MLflow's records": lambda rows: invoked({"dataframe_records": rows}),
        "MLflow's instances": lambda rows: invoked({"instances": rows}),
    }


@pytest.fixture
def of_tables(
    folder: Path, server: Server, tidy_cluster: Path, tmp_path_factory: pytest.TempPathFactory
) -> dict[str, Callable[[Rows], Answers]]:
    """The interfaces in which all rows have the same columns."""
    model = Model.load(folder)

    def table(rows: Rows) -> pa.Table:
        return pa.Table.from_pylist(rows, SCHEMA)

    def of_file(rows: Rows, name: str, *more: object) -> Answers:
        place = tmp_path_factory.mktemp("rows")
        pq.write_table(table(rows), place / "rows.parquet")
        (place / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
        command("predict", folder, place / name, "--out", place / "answers.parquet", *more)
        return of_frame(pd.read_parquet(place / "answers.parquet"))

    def inferred(rows: Rows, binary: bool) -> Answers:
        columns = {
            "title": ("BYTES", np.array([row["title"] or "" for row in rows], object)),
            "brand": ("BYTES", np.array([row["brand"] or "" for row in rows], object)),
            "price": ("FP64", np.array([row["price"] for row in rows], "f8")),
            "photo": ("FP32", np.array([row["photo"] or [None] * 6 for row in rows], "f4")),
        }
        inputs = [
            triton.InferInput(name, list(cells.shape), kind).set_data_from_numpy(cells, binary)
            for name, (kind, cells) in columns.items()
        ]
        with triton.InferenceServerClient(server.address) as client:
            answer = client.infer("model", inputs)
        labels = [label.decode() for label in answer.as_numpy("labels")[:, 0]]
        return list(zip(labels, answer.as_numpy("probabilities")[:, 0], strict=True))

    def one_by_one(rows: Iterator[Any]) -> Answers:
        return [answer for row in rows for answer in of_frame(model.predict_frame(row))]

    return {
        "Parquet": lambda rows: of_file(rows, "rows.parquet"),
        "JSON Lines": lambda rows: of_file(rows, "rows.jsonl"),
        "the nodes": lambda rows: of_file(
            rows, "rows.parquet", "--shared", "--cluster", tidy_cluster
        ),
        "Arrow": lambda rows: of_frame(model.predict_frame(table(rows))),
        "pandas": lambda rows: of_frame(model.predict_frame(table(rows).to_pandas())),
        "Polars": lambda rows: of_frame(model.predict_frame(pl.from_arrow(table(rows)))),
        "a frame's rows": lambda rows: one_by_one(it for _, it in pd.DataFrame(rows).iterrows()),
        "binary tensors": lambda rows: inferred(rows, binary=True),
        "JSON tensors": lambda rows: inferred(rows, binary=False),
    }


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("seed", range(3))
def test_every_interface_gives_a_row_the_same_answer(
    of_objects: dict[str, Callable[[Rows], Answers]],
    of_tables: dict[str, Callable[[Rows], Answers]],
    seed: int,
) -> None:
    draw = random.Random(seed)
    rows = [draw_row(draw, draw.randrange(6)) for _ in range(40)]
    expected = of_tables["Parquet"](rows)
    for name, answer in (of_objects | of_tables).items():
        for size in 1, 3, len(rows):
            places = draw.sample(range(len(rows)), size)
            wanted = [(expected[it][0], pytest.approx(expected[it][1], abs=1e-6)) for it in places]
            assert answer([rows[it] for it in places]) == wanted, (name, places)


@pytest.mark.parametrize("bad", [{"titel": "wört1", "price": 3}, {"sku": 7}, {"price": "dear"}])
def test_a_sound_row_does_not_let_a_bad_one_pass(
    of_objects: dict[str, Callable[[Rows], Answers]], bad: dict[str, Any]
) -> None:
    sound = draw_row(random.Random(1), 1)
    for answer in of_objects.values():
        assert len(answer([sound | {"sku": 7}, {"price": 3}])) == 2
        for rows in [bad], [sound, bad], [bad, sound]:
            with pytest.raises((BadInputError, MlflowException)):
                answer(rows)


def test_an_object_without_keys_is_a_row_of_missing_values(
    of_objects: dict[str, Callable[[Rows], Answers]],
) -> None:
    for name, answer in of_objects.items():
        for before in [], [{"price": 3}]:
            assert answer([*before, {}]) == answer([*before, {"price": None}]), name


def test_training_dictionaries_give_the_model_of_their_frame() -> None:
    rows = [{"label": n % 3, "height" if n % 3 else "weight": n % 9} for n in range(60)]
    found, expected = (
        rotamax.train(it, number_column="height") for it in (rows, pd.DataFrame(rows))
    )
    assert found.fingerprint == expected.fingerprint


def test_a_row_of_polars_is_not_answered_cell_by_cell() -> None:
    frame = pl.DataFrame({"sku": ["soup"], "text": ["dog"], "price": [5]})
    model = rotamax.train(["dog", "soup"] * 9, ["pet", "food"] * 9)
    with pytest.raises(BadInputError, match="named=True"):
        model.predict(frame.row(0))
    for rows in [frame.row(0, named=True)], frame[0], ("dog",):
        assert model.predict(rows).labels[:, 0].tolist() == ["pet"]


def test_a_row_of_nan_in_a_matrix_is_a_missing_vector() -> None:
    vectors = np.random.default_rng(0).normal(size=(40, 3))
    model = rotamax.train({"photo": vectors}, vectors[:, 0] > 0, vector_column="photo")
    found, expected = (model.predict({"photo": it}) for it in (np.full((1, 3), np.nan), [None]))
    assert np.array_equal(found.probabilities, expected.probabilities)


def test_a_model_of_one_text_gives_a_frames_row_one_answer() -> None:
    frame = pd.DataFrame({"sku": ["soup", "dog"], "Title": ["dog", "soup"], "price": 5})
    model = rotamax.train({"title": ["dog", "soup"] * 9}, ["pet", "food"] * 9, text_column="title")
    for rows in [row for _, row in frame.iterrows()], list(frame.itertuples()):
        assert [model.predict(row).labels[:, 0].tolist() for row in rows] == [["pet"], ["food"]]
        assert model.predict(rows).labels[:, 0].tolist() == ["pet", "food"]
    for column in frame.set_index("sku")["Title"], frame.set_axis(["title", "x"])["Title"]:
        assert model.predict(column).labels[:, 0].tolist() == ["pet", "food"]


def test_a_series_with_two_meanings_is_refused() -> None:
    model = rotamax.train(["dog", "soup"] * 9, ["pet", "food"] * 9)
    series = pd.Series({"menu": "soup", "text": "dog"}, name="first")
    with pytest.raises(BadInputError, match="one row or a column"):
        model.predict(series)
    assert model.predict([series]).labels[:, 0].tolist() == ["pet"]


def test_bytes_that_may_be_uuids_are_refused(folder: Path) -> None:
    brand = uuid.UUID("f4496267-1239-44b5-93e3-4bf4d7e0729d").bytes
    with pytest.raises(BadInputError, match="if they are UUIDs"):
        Model.load(folder).predict([{"brand": brand}])
    with pytest.raises(BadInputError, match="if they are UUIDs"):
        rotamax.train(np.eye(2), [brand, brand[::-1]])


def test_a_signature_of_ones_own_keeps_the_parameters(tmp_path: Path) -> None:
    rows = pd.DataFrame({"text": ["dog", "soup", "unheard"]})
    model = rotamax.train(["dog", "soup"] * 20, ["pet", "food"] * 20)
    signature = infer_signature(rows, model.predict_frame(rows), params={"top": 2})
    rotamax.mlflow.save_model(model, tmp_path / "saved", signature=signature)
    loaded = mlflow.pyfunc.load_model(str(tmp_path / "saved"))
    assert "label_2" in loaded.predict(rows)
    answers = loaded.predict(rows, params={"top": 1, "min_probability": 0.7})
    assert answers["label"].isna().tolist() == [False, False, True]


@pytest.mark.parametrize("kind", ["float32", "float64"])
def test_a_whole_float_is_the_same_number_as_an_id(folder: Path, tmp_path: Path, kind: str) -> None:
    ids = [2**30, 123456792, -(2**70), 7]
    rows = pa.Table.from_pylist([{"price": 1}] * len(ids), SCHEMA)
    rows = rows.append_column("id", [np.array(list(map(float, ids)), kind)])
    pq.write_table(rows, tmp_path / "rows.parquet")
    out = tmp_path / "answers.csv"
    command("predict", folder, tmp_path / "rows.parquet", "--id-column", "id", "--out", out)
    assert pd.read_csv(out, dtype=str)["id"].tolist() == list(map(str, ids))


@pytest.mark.parametrize("ids", [[None, 5, None], [5, None, "a"], [5, 2**63, None], [None] * 3])
def test_the_nodes_give_ids_the_type_that_one_machine_does(
    folder: Path, tidy_cluster: Path, tmp_path: Path, ids: list[int | str | None]
) -> None:
    row, files = draw_row(random.Random(2), 2), [tmp_path / f"{it}.jsonl" for it in range(3)]
    for file, sku in zip(files, ids, strict=True):
        file.write_text((json.dumps(row | {"sku": sku, "unused": "x" * 1000}) + "\n") * 3000)
    predict = "predict", folder, *files, "--id-column", "sku", "--out"
    command(*predict, tmp_path / "local.parquet")
    command(*predict, tmp_path / "answers", "--shared", "--cluster", tidy_cluster)
    parts = [pq.read_table(it) for it in sorted((tmp_path / "answers").glob("part-*"))]
    assert len(parts) > 2 and pa.concat_tables(parts) == pq.read_table(tmp_path / "local.parquet")


def test_a_compact_file_keeps_weights_that_must_cancel(tmp_path: Path) -> None:
    draw = np.random.default_rng(3)
    labels, strong = draw.integers(40, size=6000), draw.normal(size=(3, 24))
    vectors = draw.normal(size=(40, 24))[labels] + draw.normal(size=(6000, 24))
    rows = {"spectrum": vectors + 100 * draw.normal(size=(6000, 3)) @ strong}
    model = rotamax.train(rows, labels, vector_column="spectrum", threads=2)
    model.compact(tmp_path / "model.rmx")
    whole, compact = (it.predict(rows, top=1) for it in (model, Model.load(tmp_path / "model.rmx")))
    assert np.mean(whole.labels == compact.labels) > 0.995
