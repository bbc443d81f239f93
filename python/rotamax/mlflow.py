"""Logs a model to MLflow, which can then load it as a `pyfunc` and serve it.

It needs `pip install rotamax[mlflow]`.
"""

import io
import sys
import tempfile
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import mlflow.pyfunc
import numpy as np
import pandas as pd
from mlflow import MlflowClient
from mlflow.entities import Metric, Param
from mlflow.exceptions import MlflowException
from mlflow.models import ModelSignature
from mlflow.models.model import ModelInfo
from mlflow.protos.databricks_pb2 import BAD_REQUEST
from mlflow.types import ColSpec, DataType, ParamSchema, ParamSpec, Schema
from mlflow.types.schema import AnyType

from ._addresses import local_path
from ._data import StrPath
from ._model import Model
from ._native import JOB_READING_KEYS, __version__, check_output_place
from ._records import index_of
from ._table import FEATURE_KEYS, matched_names

__all__ = ["log_model", "save_model"]

_PARAMETERS = [
    ParamSpec("top", "long", 1),
    ParamSpec("min_probability", "double", 0.0),
    ParamSpec("label_separator", "string", ""),
]
_METRICS = "top1", "top5", "macro_recall", "log_loss"
_OUTPUTS = [ColSpec("string", "label"), ColSpec("double", "probability")]
_CSV_TEXT = "rotamax_csv_text"
"""The key under which a frame that MLflow's server has parsed from CSV carries that text."""
_EXACT_ROWS = "rotamax_exact_rows"
"""The key under which one from JSON or Parquet carries a function that gives its rows as sent."""


def log_model(
    model: Model,
    name: str = "model",
    *,
    compact: bool = True,
    evaluation: Mapping[str, Any] | None = None,
    **more: Any,
) -> ModelInfo:
    """Logs the model to the active run, or to a new one.

    With `compact`, what is logged is the file that `Model.compact` writes. Otherwise it is the
    model as it is, without the normalizers that only an audit reads. `more` goes to
    `mlflow.pyfunc.log_model`; `registered_model_name` is one use.

    The run gets the model's options, and as metrics its `epochs` and the figures of `evaluation`,
    which is what `Model.evaluate` has returned. Their keys begin with `name`.
    """
    with _arguments(model, compact, more) as arguments:
        logged: ModelInfo = mlflow.pyfunc.log_model(name=name, **arguments)
    if run := logged.run_id:
        client, now = MlflowClient(), round(1000 * time.time())
        # A parameter cannot change, and the run may have had another model of this name.
        taken = client.get_run(run).data.params
        options = {f"{name}.{key}": value for key, value in _options(model).items()}
        figures = [
            Metric(f"{name}.{key}", value, now, step)
            for key, value, step in _figures(model, evaluation or {})
        ]
        new = [] if taken.keys() & options.keys() else [Param(*it) for it in options.items()]
        client.log_batch(run, metrics=figures, params=new)
    return logged


def _options(model: Model) -> dict[str, str]:
    """The options that have a value, each cut to a length that every tracking store takes."""
    read = {key: it for key, it in model._reading.options.items() if key in JOB_READING_KEYS}
    options = model.config | {key: it for key, it in read.items() if it} | model._shape
    return {key: str(it)[:500] for key, it in options.items() if it not in (None, {}, [])}


def _figures(model: Model, evaluation: Mapping[str, Any]) -> Iterator[tuple[str, float, int]]:
    """Yields each metric's name, its value and its epoch."""
    for epoch in model.epochs:
        yield "loss", epoch["loss"], epoch["epoch"]
        for key in _METRICS if "validation" in epoch else ():
            yield f"validation_{key}", epoch["validation"][key], epoch["epoch"]
    yield from ((key, evaluation[key], model.epoch) for key in _METRICS if key in evaluation)


def save_model(model: Model, path: StrPath, *, compact: bool = True, **more: Any) -> None:
    """Like `log_model`, but writes MLflow's format to a folder and needs no tracking store."""
    folder = local_path(path)
    check_output_place(str(Path(folder, "MLmodel")))
    with _arguments(model, compact, more) as arguments:
        mlflow.pyfunc.save_model(str(folder), **arguments)


@contextmanager
def _arguments(model: Model, compact: bool, more: dict[str, Any]) -> Iterator[dict[str, Any]]:
    with tempfile.TemporaryDirectory(prefix="rotamax-") as scratch:
        data = Path(scratch, "model")
        if compact and model.compaction is None:
            model.compact(data)
        else:
            model.save(data, normalizers=False)
        identity = {"fingerprint": model.fingerprint, "data_hash": model.data_hash}
        yield {
            "loader_module": __name__,
            "data_path": str(data),
            **_with_requirements(more),
            "signature": _completed(more.get("signature")),
            "metadata": {**identity, **(more.get("metadata") or {})},
        }


def _with_requirements(more: dict[str, Any]) -> dict[str, Any]:
    """Requires this release and the user's extras, unless they give the whole environment.

    MLflow takes only one of its three ways to say that.
    """
    if any(more.get(key) is not None for key in ("pip_requirements", "conda_env")):
        return more
    extras = more.get("extra_pip_requirements") or []
    extras = [f"-r {extras}"] if isinstance(extras, str) else extras
    requirements = [f"rotamax[mlflow]=={__version__}", *extras]
    return more | {"pip_requirements": requirements, "extra_pip_requirements": None}


def _completed(given: ModelSignature | None) -> ModelSignature:
    """Adds rotamax's parameters to the user's signature, and its outputs unless that has some.

    MLflow passes on only the parameters that are declared. Without declared outputs, its function
    for Spark returns the first column of numbers, which is the probability and not the label.
    """
    given = given or ModelSignature(params=ParamSchema(_PARAMETERS))
    by_name = {it.name: it for it in [*_PARAMETERS, *(given.params.params if given.params else ())]}
    outputs = given.outputs or Schema(list(_OUTPUTS))
    return ModelSignature(given.inputs, outputs, ParamSchema(list(by_name.values())))


class _Pyfunc:
    """What `mlflow.pyfunc.load_model` wraps."""

    def __init__(self, model: Model) -> None:
        self._model = model

    def get_raw_model(self) -> Model:
        return self._model

    def predict(self, data: Any, params: Mapping[str, Any] | None = None) -> pd.DataFrame:
        """Returns what `Model.predict_frame` does, with `None` for each missing value."""
        params = params or {}
        attached, is_table = getattr(data, "attrs", {}), bool(self._model._reading.columns)
        if text := attached.get(_CSV_TEXT):
            _check_widths(text)
            data = _as_written(text, data, self._model._reading.options) if is_table else data
        exact_rows = attached.get(_EXACT_ROWS) if is_table else None
        least, separator = params.get("min_probability"), params.get("label_separator")
        frame: pd.DataFrame = self._model.predict_frame(
            _rows(exact_rows() if exact_rows else data),
            int(params.get("top", 1)),
            min_probability=least or None,
            label_separator=separator or None,
        )
        if _is_in_spark_task():
            # MLflow's function for Spark casts labels to text, so a missing one would be `None`.
            labels = frame.columns[frame.columns.str.startswith("label")]
            frame[labels] = frame[labels].astype(object).where(frame[labels].notna(), "")
        # The server would write pandas's missing value as NaN, which is not JSON.
        for name in frame.columns[frame.isna().any()]:
            frame[name] = frame[name].astype(object).where(frame[name].notna(), None)
        if not isinstance(data, pd.DataFrame | pd.Series):
            return frame
        # pandas matches rows by index when the result is assigned to the caller's frame.
        return frame.set_axis(index_of(data, self._model._reading.columns))


def _is_in_spark_task() -> bool:
    spark = sys.modules.get("pyspark")
    return spark is not None and spark.TaskContext.get() is not None


def _check_widths(text: str) -> None:
    """Refuses CSV whose rows are wider than its header. pandas would shift their cells."""
    if not isinstance(pd.read_csv(io.StringIO(text), dtype=str, nrows=1).index, pd.RangeIndex):
        # The server shows its client the message of no other kind of error.
        raise MlflowException("the rows have more fields than the header", BAD_REQUEST)


def _read_again(text: str, parsed: pd.DataFrame, **options: Any) -> pd.DataFrame:
    # In a table of one column, a blank line is a row.
    return pd.read_csv(io.StringIO(text), skip_blank_lines=parsed.shape[1] > 1, **options)


def _text_columns(frame: pd.DataFrame, schema: Schema) -> list[Any]:
    """Names the frame's columns that a signature declares as text, or leaves without a type."""
    names = schema.input_names() if schema.has_input_names() else frame.columns
    return [
        name
        for name, spec in zip(names, schema.inputs, strict=False)
        if name in frame and _is_text(spec.type)
    ]


def _is_text(declared: Any) -> bool:
    if isinstance(declared, np.dtype):
        return declared.kind in "OU"
    return declared is DataType.string or isinstance(declared, AnyType)


def _as_written(text: str, parsed: pd.DataFrame, options: Mapping[str, Any]) -> pd.DataFrame:
    """Reads a CSV request again, and keeps what pandas made of it only in number columns."""
    cells = _read_again(text, parsed, dtype=str, keep_default_na=False)
    numbers = set(options["number_column"]) - {*options["text_column"], *options["category_column"]}
    spelt = matched_names(
        list(cells.columns), [name for key in FEATURE_KEYS for name in options[key]]
    )
    if numbers := {key for key in cells.columns if spelt.get(key, key) in numbers}:
        cells[list(numbers)] = _read_again(text, parsed)[list(numbers)]
    return cells


def _rows(data: Any) -> Any:
    """Undoes the shapes that MLflow's server gives to a request's JSON."""
    if isinstance(data, np.ndarray) and data.ndim == 1:
        return data.tolist()
    if isinstance(data, pd.DataFrame) and list(data.columns) == [0]:
        return data if pd.api.types.is_numeric_dtype(data[0]) else data[0].tolist()
    if type(data) is dict:
        return {name: _column(values) for name, values in data.items()}
    if isinstance(data, list) and all(isinstance(row, Mapping) for row in data):
        return [{name: _scalar(value) for name, value in row.items()} for row in data]
    return data


def _column(values: Any) -> Any:
    is_mixed = isinstance(values, np.ndarray) and values.ndim == 1 and values.dtype == object
    return list(map(_scalar, values)) if is_mixed else values


def _scalar(value: Any) -> Any:
    return value.item() if isinstance(value, np.ndarray) and value.ndim == 0 else value


def _instances(request: Any) -> list[Any] | None:
    """Returns `instances` that are objects. MLflow would make columns, and close up their gaps."""
    rows = request.get("instances")
    return rows if isinstance(rows, list) and all(isinstance(row, dict) for row in rows) else None


def _check_keys(rows: Any, schema: Schema) -> None:
    """Refuses an object whose key may be misspelt. MLflow would drop it, and leave a gap."""
    names = set(schema.input_names())
    for row in rows if isinstance(rows, list) else ():
        if isinstance(row, dict) and names - row.keys() and row.keys() - names:
            lacked, unknown = min(names - row.keys()), min(row.keys() - names)
            message = f"a row has no {lacked!r}, but has the unknown key {unknown!r}"
            raise MlflowException(message, BAD_REQUEST)


def _named_rows(request: Any) -> list[Any] | None:
    """Returns the rows of a JSON request for a frame, if it has some and names their columns."""
    rows, split = request.get("dataframe_records"), request.get("dataframe_split")
    if isinstance(split, dict) and (names := split.get("columns")):
        are_names = all(isinstance(name, str) for name in names) and len(set(names)) == len(names)
        if are_names and all(isinstance(row, list) for row in split["data"]):
            rows = [dict(zip(names, row, strict=False)) for row in split["data"]]
    return rows if rows and all(isinstance(row, dict) for row in rows) else None


def _keep_requests() -> None:
    """Has MLflow's server, if this process is one, attach what was sent to a request's frame.

    The server lets pandas guess each column's type, so that `007` becomes 7 and `NA` is missing.
    An input schema would not stop the second, and MLflow would enforce it on all other requests.
    And one null turns a column of integers into floats, which rounds the long ones.

    Under the user's own input schema, MLflow makes a new frame, without what is attached. Columns
    then have their declared types, and the cells of text columns are put back as they were sent.
    """
    server: Any = sys.modules.get("mlflow.pyfunc.scoring_server")
    parse = getattr(server, "parse_csv_input", None)
    if parse is None or parse.__module__ == __name__:
        return

    parse_json: Any = getattr(server, "infer_and_parse_data", None)
    parse_parquet: Any = getattr(server, "parse_parquet_input", None)

    def parse_and_keep(csv_input: Any, schema: Any = None) -> Any:
        frame = parse(csv_input, schema)
        if not isinstance(csv_input, io.StringIO):
            return frame
        text = csv_input.getvalue()
        if schema is None:
            frame.attrs[_CSV_TEXT] = text
            return frame
        _check_widths(text)
        cells = _read_again(text, frame, dtype=str, keep_default_na=False)
        if len(cells) != len(frame):
            # Written again, a blank row is in quotes, and MLflow does not skip it.
            frame = parse(io.StringIO(cells.to_csv(index=False)), schema)
        for name in _text_columns(frame, schema):
            frame[name] = cells[name].astype(object)
        return frame

    def parse_json_and_keep(request: Any, schema: Any = None) -> Any:
        if schema is not None and schema.has_input_names():
            for sent in request.values():
                _check_keys(sent, schema)
        if rows := _instances(request):
            if schema is None:
                return rows
            if not schema.is_tensor_spec():
                request = {"dataframe_records": rows}
        parsed = parse_json(request, schema)
        if isinstance(parsed, pd.DataFrame) and (rows := _named_rows(request)):
            if schema is None:
                parsed.attrs[_EXACT_ROWS] = lambda: rows
            else:
                for name in _text_columns(parsed, schema):
                    parsed[name] = pd.Series([row.get(name) for row in rows], parsed.index, object)
        return parsed

    def parse_parquet_and_keep(parquet_input: Any) -> Any:
        frame = parse_parquet(parquet_input)
        frame.attrs[_EXACT_ROWS] = lambda: pd.read_parquet(parquet_input, dtype_backend="pyarrow")
        return frame

    server.parse_csv_input = parse_and_keep
    # Not every version of MLflow has these.
    if parse_json:
        server.infer_and_parse_data = parse_json_and_keep
    if parse_parquet:
        server.parse_parquet_input = parse_parquet_and_keep


def _load_pyfunc(path: str) -> _Pyfunc:
    """Loads a logged model. MLflow calls this function by its name."""
    _keep_requests()
    return _Pyfunc(Model.load(path))
