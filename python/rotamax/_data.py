"""Turns what users have into what the native module reads."""

import json
import os
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy import sparse

from .errors import BadInputError

StrPath = str | os.PathLike[str]
Paths = StrPath | Sequence[StrPath]


class Matrix(NamedTuple):
    """Compressed sparse rows. A column's number is its feature's index."""

    row_starts: NDArray[np.uint64]
    indices: NDArray[np.uint32]
    values: NDArray[np.float32]
    labels: list[str]
    row_labels: NDArray[np.uint32]
    weights: NDArray[np.float32] | None


def matrix(X: Any, y: ArrayLike | None = None, sample_weight: ArrayLike | None = None) -> Matrix:
    """Copies nothing large if `X` is a tidy CSR matrix of float32."""
    if np.ndim(X) != 2 or np.shape(X)[1] > 2**32:
        raise BadInputError("X must have two dimensions, and at most 2**32 columns")
    rows = X.tocsr() if sparse.issparse(X) else sparse.csr_array(np.asarray(X, np.float32))
    if not rows.has_canonical_format:
        rows = rows.copy()
        rows.sum_duplicates()
    for name, column in ("y", y), ("sample_weight", sample_weight):
        if column is not None and np.shape(column) != rows.shape[:1]:
            raise BadInputError(f"{name} must have one value for each of {rows.shape[0]} rows")

    classes, row_labels = np.unique(_labels([] if y is None else y), return_inverse=True)
    indices = rows.indices.view(np.uint32) if rows.indices.dtype == np.int32 else rows.indices
    return Matrix(
        row_starts=_array(rows.indptr, np.uint64),
        indices=_array(indices, np.uint32),
        values=_array(rows.data, np.float32),
        labels=[label_name(label) for label in classes],
        row_labels=_array(row_labels, np.uint32),
        weights=None if sample_weight is None else _array(sample_weight, np.float32),
    )


def _labels(y: ArrayLike) -> NDArray[Any]:
    """A missing label must not become a class called "nan"."""
    labels = np.asarray(y)
    # numpy would turn the NaN in a list of strings into a string.
    given = np.asarray(y, object) if isinstance(y, list | tuple) else labels
    if given.dtype.kind == "O":
        missing = [_is_missing(label) for label in given]
    else:
        missing = given != given
    if np.any(missing):
        raise BadInputError(f"row {np.argmax(missing)}: the row has no label")
    return labels


def _is_missing(label: Any) -> bool:
    try:
        return label is None or bool(label != label)
    except TypeError:  # pandas' NA is neither equal nor unequal to itself.
        return True


def label_name(label: Any) -> str:
    """The label as a LIBSVM file would have it, so that 3, 3.0 and "3" train the same model."""
    if isinstance(label, float | np.floating) and float(label).is_integer():
        return str(int(label))
    return str(label)


def paths(data: Paths) -> list[str]:
    return [os.fspath(path) for path in ([data] if isinstance(data, str | os.PathLike) else data)]


def training_data(
    data: Any, y: ArrayLike | None, sample_weight: ArrayLike | None
) -> Matrix | list[str]:
    if y is not None:
        return matrix(data, y, sample_weight)
    if sample_weight is not None or sparse.issparse(data) or np.ndim(data) > 1:
        raise BadInputError("give a matrix with its labels as y, or the paths of labelled files")
    return paths(data)


def options_json(options: Mapping[str, Any]) -> str:
    """A job's keys. `class_weight` may also be a dictionary, as in scikit-learn."""
    options = {key: value for key, value in options.items() if value is not None}
    if isinstance(options.get("class_weight"), Mapping):
        options["label_weights"] = options.pop("class_weight")
    if isinstance(weights := options.get("label_weights"), Mapping):
        options["label_weights"] = {label_name(label): w for label, w in weights.items()}
    for key, value in options.items():
        if isinstance(value, float | np.floating) and not np.isfinite(value):
            raise BadInputError(f"{key} is {value}; it must be finite")
    return to_json(options)


def to_json(values: Mapping[str, Any]) -> str:
    return json.dumps(values, default=_plain)


def _plain(value: Any) -> Any:
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, np.generic):
        return value.item()
    raise BadInputError(f"{value!r} cannot be the value of an option")


def _array(values: ArrayLike, dtype: type) -> NDArray[Any]:
    return np.require(values, dtype, ["C_CONTIGUOUS", "ALIGNED"])
