"""Logging a model to a real MLflow, and serving it with MLflow's own server."""

import io
import json
import os
import signal
import socket
import subprocess
import sys
import urllib.request
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import mlflow
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import COMMAND, command, eventually
from mlflow.exceptions import MlflowException
from mlflow.models import infer_signature
from mlflow.pyfunc import scoring_server
from mlflow.types import ColSpec, Schema
from ports import reserve_port

import rotamax.mlflow
from rotamax import Model


@pytest.fixture(autouse=True)
def tracking(tmp_path, monkeypatch):
    monkeypatch.setenv("MLFLOW_TRACKING_URI", (tmp_path / "mlruns").as_uri())
    monkeypatch.setenv("MLFLOW_ALLOW_FILE_STORE", "true")
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    monkeypatch.setenv("PATH", f"{COMMAND.parent}{os.pathsep}{os.environ['PATH']}")


def test_a_logged_model_gives_the_same_answers(catalogue):
    model = Model.load(catalogue.model)
    with mlflow.start_run():
        logged = rotamax.mlflow.log_model(model, compact=False)
    loaded = mlflow.pyfunc.load_model(logged.model_uri)
    assert loaded.metadata.metadata["fingerprint"] == catalogue.fingerprint
    answers = loaded.predict(catalogue.X_test, params={"top": 2})
    expected = model.predict(catalogue.X_test, top=2)
    assert answers[["label", "label_2"]].values.tolist() == expected.labels.tolist()
    assert answers["probability"].tolist() == expected.probabilities[:, 0].tolist()


def test_the_run_gets_the_options_and_the_figures(catalogue):
    model = rotamax.train(catalogue.train, validation=catalogue.test, epochs=2, min_count=2)
    evaluation = model.evaluate(catalogue.test)
    with mlflow.start_run() as run:
        rotamax.mlflow.log_model(model, evaluation=evaluation)
        rotamax.mlflow.log_model(Model.load(catalogue.model), "other")
    client = mlflow.MlflowClient()
    logged = client.get_run(run.info.run_id).data
    assert [logged.params[key] for key in ("model.epochs", "model.min_count")] == ["2", "2"]
    assert logged.params["other.epochs"] == "3"
    assert (
        logged.metrics["model.top1"]
        == logged.metrics["model.validation_top1"]
        == evaluation["top1"]
    )
    losses = client.get_metric_history(run.info.run_id, "model.loss")
    assert [(it.step, it.value) for it in losses] == [
        (it["epoch"], it["loss"]) for it in model.epochs
    ]


def test_answers_keep_the_index_of_a_reordered_frame(tmp_path):
    frame = pd.DataFrame({"kind": ["pet", "food"] * 20, "title": ["dog", "soup"] * 20})
    model = rotamax.train(frame, label_column="kind", text_column="title")
    rotamax.mlflow.save_model(model, tmp_path / "saved")
    loaded, backwards = mlflow.pyfunc.load_model(str(tmp_path / "saved")), frame[::-1].copy()
    for rows in backwards[["title"]], backwards["title"]:
        backwards["answer"] = loaded.predict(rows)["label"]
        assert backwards["answer"].tolist() == backwards["kind"].tolist()


def test_mlflow_serves_a_model_of_a_table(tmp_path):
    rows = {
        "kind": ["cheap", "dear", "pet"],
        "title": ["cup", "cup", "dog"],
        "price": [2, 900, None],
    }
    table = pd.DataFrame(rows)
    # pandas would take these titles for numbers and for a missing value.
    codes = {"007": "spy", "7": "dwarf", "NA": "country"}
    others = pd.DataFrame({"kind": codes.values(), "title": codes.keys(), "price": 2})
    pd.concat([table, others] * 40).to_csv(tmp_path / "t.csv", index=False)
    columns = "--label-column=kind", "--text-column=title", "--number-column=price"
    command("train", tmp_path / "t.csv", *columns, "--out", tmp_path / "m")
    with mlflow.start_run():
        logged = rotamax.mlflow.log_model(Model.load(tmp_path / "m"))
    port = reserve_port()

    def invoke(request):
        is_csv = isinstance(request, str)
        body, kind = (request, "text/csv") if is_csv else (json.dumps(request), "application/json")
        url, headers = f"http://127.0.0.1:{port}/invocations", {"Content-Type": kind}
        request = urllib.request.Request(url, body.encode(), headers)
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response)["predictions"]

    def is_listening():
        assert server.poll() is None
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    serve = f"mlflow models serve --env-manager local --port {port} -m {logged.model_uri}"
    with subprocess.Popen(serve.split(), start_new_session=True) as server:
        try:
            eventually(is_listening)
            records = json.loads(table[["title", "price"]].to_json(orient="records"))
            for request in (
                {"dataframe_records": records},
                {"inputs": records},
                {"instances": records},
            ):
                answers = invoke(request | {"params": {"top": 2}})
                assert [answer["label"] for answer in answers] == rows["kind"]
                assert all(it["probability"] >= it["probability_2"] for it in answers)
            for title, kind in codes.items():
                [answer] = invoke(f"title,price\n{title},2\n")
                assert [answer] == invoke({"inputs": [{"title": title, "price": 2}]})
                assert answer["label"] == kind
            assert invoke("title,price\ndog,#N/A\n") == invoke({"inputs": records[2:]})
        finally:
            os.killpg(server.pid, signal.SIGKILL)


def test_no_row_of_a_request_changes_the_values_of_another(tmp_path):
    ids = [2**60 + 1 + number for number in range(4)]
    table = {"seller": ids * 50, "price": [5] * 200, "label": list("abcd") * 50}
    model = rotamax.train(table, category_column="seller", number_column="price")
    rotamax.mlflow.save_model(model, tmp_path / "saved", compact=False)
    loaded = mlflow.pyfunc.load_model(str(tmp_path / "saved"))

    def labels(body, kind="application/json"):
        body = json.dumps(body) if isinstance(body, dict) else body
        response = scoring_server.invocations(body, kind, loaded, None).response
        return [answer["label"] for answer in json.loads(response)["predictions"]]

    rows = [{"seller": seller, "price": 5} for seller in [*ids, None]]
    split = {"columns": ["seller", "price"], "data": [list(row.values()) for row in rows]}
    pq.write_table(pa.Table.from_pylist(rows), parquet := io.BytesIO())
    for answers in (
        labels({"dataframe_records": rows}),
        labels({"dataframe_split": split}),
        labels(parquet.getvalue(), scoring_server.CONTENT_TYPE_PARQUET),
    ):
        assert answers[:-1] == list("abcd")
    assert labels({"instances": [{"price": 5}, rows[1], {"seller": ids[2]}]})[1:] == ["b", "c"]
    with pytest.raises(MlflowException, match="more fields than the header"):
        labels("seller,price\n0,5,\n1,5,\n", "text/csv")


def test_a_parquet_request_may_have_bare_texts(tmp_path):
    model = rotamax.train(["dog", "soup"] * 20, ["pet", "food"] * 20)
    rotamax.mlflow.save_model(model, tmp_path / "saved")
    loaded = mlflow.pyfunc.load_model(str(tmp_path / "saved"))
    body, kind = pd.DataFrame(["soup", "dog"]).to_parquet(), scoring_server.CONTENT_TYPE_PARQUET
    answers = json.loads(scoring_server.invocations(body, kind, loaded, None).response)
    assert [it["label"] for it in answers["predictions"]] == ["food", "pet"]


def answers_of(model: Model, folder: Path, **more: Any) -> Callable[[Any], Any]:
    """Returns a function that gives MLflow's answers to JSON or CSV, which must be strict JSON."""
    rotamax.mlflow.save_model(model, folder, compact=False, **more)
    loaded = mlflow.pyfunc.load_model(str(folder))

    def answers(request: Any) -> Any:
        is_csv = isinstance(request, str)
        body, kind = (request, "text/csv") if is_csv else (json.dumps(request), "application/json")
        reply = scoring_server.invocations(body, kind, loaded, loaded.metadata.get_input_schema())
        return json.loads(reply.response, parse_constant=pytest.fail)["predictions"]

    return answers


def test_a_signature_changes_no_cell(tmp_path: Path) -> None:
    codes = ["NA", "null", "None", "007", "7", str(2**60 + 1), None]
    rows = pd.DataFrame({"code": codes, "price": [None, *[2.5] * 6]})
    table = pd.concat([rows.assign(label=list("abcdefg"))] * 40)
    model = rotamax.train(table, category_column="code", number_column="price")
    answers = answers_of(model, tmp_path / "saved", signature=infer_signature(rows))
    expected = model.predict_frame(rows).to_dict("records")
    assert answers(rows.to_csv(index=False)) == expected
    assert answers("price,code\n#N/A,NA\n") == expected[:1]
    numbers = [{"code": code, "price": 2.5} for code in (7, 2**60 + 1, None)]
    assert answers({"dataframe_records": numbers}) == expected[4:]
    assert answers({"instances": [{"price": 2.5}, {"code": "NA"}]}) == [expected[6], expected[0]]
    with pytest.raises(MlflowException, match="more fields than the header"):
        answers("code,price\n7,2.5,\n")
    for form in "instances", "inputs", "dataframe_records":
        with pytest.raises(MlflowException, match="unknown key 'cod'"):
            answers({form: [{"code": "NA", "price": 2.5}, {"cod": "NA", "price": 2.5}]})


@pytest.mark.parametrize("example", [pd.DataFrame({"text": ["dog"]}), ["dog"], None])
def test_each_line_of_one_column_is_a_text(tmp_path: Path, example: Any) -> None:
    texts = ["null", "", "007", "dog"]
    model = rotamax.train(texts * 20, list("abcd") * 20)
    signature = None if example is None else infer_signature(example)
    answers = answers_of(model, tmp_path / "saved", signature=signature)
    assert answers("\n".join(["text", *texts])) == model.predict_frame(texts).to_dict("records")


@pytest.mark.parametrize("labels", [["a/pet", "a/food", "b/tool"], [1, 2, 2**60 + 1]])
def test_an_unsure_row_beside_sure_ones_has_a_null_label(tmp_path: Path, labels: list[Any]) -> None:
    model = rotamax.train(["dog", "soup", "saw"] * 40, labels * 40)
    answers = answers_of(model, tmp_path / "saved")
    for more in {"top": 1}, {"top": 3}:
        request = {"inputs": ["unheard", "saw"], "params": {"min_probability": 0.8, **more}}
        assert [answer["label"] for answer in answers(request)] == [None, str(labels[2])]


def test_extra_requirements_are_added_to_rotamaxs_own(tmp_path: Path) -> None:
    model = rotamax.train(["dog", "soup"] * 9, ["pet", "food"] * 9)
    (tmp_path / "extras.txt").write_text("boto3\n")
    for name, extras in ("list", ["boto3"]), ("file", str(tmp_path / "extras.txt")):
        rotamax.mlflow.save_model(model, tmp_path / name, extra_pip_requirements=extras)
        required = (tmp_path / name / "requirements.txt").read_text().split()
        assert {"boto3", f"rotamax[mlflow]=={rotamax.__version__}"} <= set(required)


@pytest.mark.parametrize("signature", [None, infer_signature(pd.DataFrame({"text": ["dog"]}))])
def test_the_signature_declares_the_answers_columns(tmp_path: Path, signature: Any) -> None:
    """`spark_udf` takes its type from them. Without any, it returns only the probability."""
    model = rotamax.train(["dog", "soup"] * 9, [1, 2] * 9)
    rotamax.mlflow.save_model(model, tmp_path / "saved", signature=signature)
    loaded = mlflow.pyfunc.load_model(str(tmp_path / "saved"))
    outputs = loaded.metadata.get_output_schema()
    assert outputs == Schema([ColSpec("string", "label"), ColSpec("double", "probability")])
    answers = loaded.predict(pd.DataFrame({"text": ["soup"]}))
    assert list(answers) == outputs.input_names() and answers["label"].tolist() == ["2"]


def test_an_unsure_row_gets_an_empty_label_in_a_task_of_spark(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """`spark_udf` casts the labels to text, as this does."""
    rotamax.mlflow.save_model(rotamax.train(["dog", "soup"] * 9, [1, 2] * 9), tmp_path / "saved")
    loaded = mlflow.pyfunc.load_model(str(tmp_path / "saved"))
    rows, params = pd.DataFrame({"text": ["soup", "dog soup"]}), {"min_probability": 0.7}
    assert loaded.predict(rows, params)["label"].tolist() == ["2", None]
    spark = SimpleNamespace(TaskContext=SimpleNamespace(get=object))
    monkeypatch.setitem(sys.modules, "pyspark", spark)
    assert loaded.predict(rows, params)["label"].astype(str).tolist() == ["2", ""]


def test_the_users_own_outputs_stay_in_the_signature(tmp_path: Path) -> None:
    model = rotamax.train(["dog", "soup"] * 9, ["pet", "food"] * 9)
    signature = infer_signature(["dog"], model.predict_frame(["dog"], top=2))
    rotamax.mlflow.save_model(model, tmp_path / "saved", signature=signature)
    loaded = mlflow.pyfunc.load_model(str(tmp_path / "saved"))
    assert loaded.metadata.get_output_schema() == signature.outputs
