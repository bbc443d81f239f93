"""Tries several settings, and keeps the best model."""

import csv
import json
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from . import _commands, _data, _inputs, _native
from ._client import Client
from ._data import StrPath
from ._model import Model, _written
from .errors import BadInputError

# These are flags of the command, and no keys of a job file.
_FLAGS = "rows", "features", "classes"
# The package works these out for a matrix, whose file says the same.
_OF_A_MATRIX = "matrix_width", "numbered_table"


class Tuning(NamedTuple):
    """The best model, and each trial's `settings` and figures. `best` is its place among those."""

    model: Model
    trials: list[dict[str, Any]]
    best: int
    edges: list[dict[str, Any]]
    """The options whose best value was the smallest or the largest that was tried."""


def tune(
    data: Any,
    y: ArrayLike | None = None,
    *,
    grid: Mapping[str, Iterable[Any]] | None = None,
    metric: str | None = None,
    validation: Any = (),
    validation_y: ArrayLike | None = None,
    hold_out: int | None = None,
    sample_weight: ArrayLike | None = None,
    feature_names: ArrayLike | None = None,
    config: StrPath | None = None,
    out: StrPath | None = None,
    warm_start: Model | StrPath | None = None,
    cluster: StrPath | Client | None = None,
    # See `Client.submit`.
    shared: bool = False,
    parallel: int | None = None,
    threads: int | None = None,
    memory: int | str | None = None,
    **options: Any,
) -> Tuning:
    """Trains a model for each combination of `grid`, such as `{"C": [3, 30], "ngrams": [1, 2]}`.

    This is `rotamax tune`, with `grid` for `--try`. The data and the options are as for `train`.
    """
    if warm_start is not None and not isinstance(warm_start, Model):
        warm_start = Model.load(warm_start)
    parent, report = warm_start._reading if warm_start else None, {}
    options = _inputs.with_job_file(options, config)
    flags: dict[str, Any] = {
        "try": [f"{key}={','.join(map(_word, values))}" for key, values in (grid or {}).items()],
        "metric": metric and metric.replace("_", "-"),
        "hold-out": hold_out,
        "warm-start": warm_start and warm_start._as_folder(),
        "cluster": cluster.path if isinstance(cluster, Client) else cluster,
        "shared": shared or None,
        "parallel": parallel,
        "threads": threads,
        "memory": memory,
    }

    def write(folder: Path | str) -> None:
        inherited = parent.options if parent else {}
        with (
            _inputs.training_data(data, y, sample_weight, feature_names, options, parent) as given,
            _inputs.validation_files(
                validation, validation_y, given, inherited, None, parent
            ) as held,
            given.files() as files,
            tempfile.TemporaryDirectory(prefix="rotamax-") as scratch,
        ):
            files = given.shared_paths() if shared else files
            job = _job_flags(given.options, Path(scratch)) | {"validation": held, "out": folder}
            report.update(_commands.run("tune", files, flags | job, given.in_rows))

    return Tuning(_written(write, out), report["trials"], report["best"], report["edges"])


def _word(value: Any) -> str:
    if isinstance(value, tuple | list | np.ndarray):
        return "-".join(map(str, value))
    return str(value).lower() if value is None or isinstance(value, bool | np.bool_) else str(value)


def _job_flags(options: Mapping[str, Any], scratch: Path) -> dict[str, Any]:
    """Writes the options to files, and returns the flags that name those."""
    keys = json.loads(_data.options_json(options))
    if keys.pop("had_numbered_columns", False):
        raise BadInputError("give the table's columns their names, in place of feature_names")
    flags = {name: keys.pop(name, None) for name in _FLAGS}

    def file_of(name: str, pairs: Mapping[str, str]) -> Path:
        with (scratch / name).open("w", encoding="utf-8", newline="") as file:
            csv.writer(file).writerows([("old", "new"), *pairs.items()])
        return scratch / name

    earlier = enumerate(keys.pop("earlier_label_map", []))
    flags["earlier-label-map"] = [
        it if isinstance(it, str) else file_of(f"{nth}.csv", it) for nth, it in earlier
    ]
    if pairs := keys.pop("label_map", None):
        flags["label-map"] = file_of("map.csv", pairs)
    keys = {key: value for key, value in keys.items() if key not in _OF_A_MATRIX}
    (scratch / "job.toml").write_text(_native.job_file_text(json.dumps(keys)), encoding="utf-8")
    return flags | {"config": scratch / "job.toml"}
