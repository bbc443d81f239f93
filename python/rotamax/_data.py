"""Converts matrices, paths and options to the forms that the native module reads."""

import json
import numbers
import os
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy import sparse

from . import _native
from ._missing import is_missing, is_sequence, listed, with_nulls_plain
from ._table import check_bytes, label_of, spelling_of
from .errors import BadInputError

StrPath = str | os.PathLike[str]
Paths = StrPath | Sequence[StrPath]
LabelMap = StrPath | Mapping[Any, Any]


class Matrix(NamedTuple):
    """Compressed sparse rows. A column's number is its feature's index."""

    row_starts: NDArray[np.uint64]
    indices: NDArray[np.uint32]
    values: NDArray[np.float32]
    labels: list[str]
    row_labels: NDArray[np.uint32]
    weights: NDArray[np.float32] | None
    index_names: list[str]


def matrix(
    X: Any, y: ArrayLike | None = None, sample_weight: ArrayLike | None = None, names: Any = None
) -> Matrix:
    """Converts `X` and its labels. Nothing large is copied if `X` is canonical CSR of float32."""
    X, y, sample_weight = map(with_nulls_plain, (X, y, sample_weight))
    try:
        X = X if sparse.issparse(X) else np.asarray(X, np.float32)
    except (TypeError, ValueError) as error:
        raise BadInputError(
            f"X must be a matrix of numbers, a table or a list of strings ({error})"
        ) from None
    if X.ndim != 2 or X.shape[1] > 2**32:
        raise BadInputError(
            f"X has the shape {X.shape}, but a matrix must have two dimensions, and at most "
            "2**32 columns"
        )
    if names is not None and np.shape(names) != X.shape[1:]:
        raise BadInputError(f"feature_names must have one name for each of {X.shape[1]} columns")
    rows = X.tocsr() if sparse.issparse(X) else sparse.csr_array(X)
    if not rows.has_canonical_format:
        rows = rows.copy()
        rows.sum_duplicates()
    for name, column in ("y", y), ("sample_weight", sample_weight):
        if column is not None and np.shape(column) != rows.shape[:1]:
            raise BadInputError(f"{name} must have one value for each of {rows.shape[0]} rows")

    classes, row_labels = np.unique(checked_labels([] if y is None else y), return_inverse=True)
    indices = rows.indices.view(np.uint32) if rows.indices.dtype == np.int32 else rows.indices
    return Matrix(
        row_starts=_array(rows.indptr, np.uint64),
        indices=_array(indices, np.uint32),
        values=_array(rows.data, np.float32),
        labels=[label_of(label) for label in classes],
        row_labels=_array(row_labels, np.uint32),
        weights=None if sample_weight is None else _array(sample_weight, np.float32),
        index_names=[] if names is None else [str(name) for name in names],
    )


def exact_labels(y: Any) -> NDArray[Any]:
    """Returns `y` as an array, without rounding its integers.

    numpy makes floats of a column that has missing values, and of a list that has both small
    integers and some of 2**63 or more. Floats cannot tell such large integers apart.
    """
    y = with_nulls_plain(y)
    if is_sequence(y):
        # numpy would spell a member of a `(str, Enum)` by its name, cut to the length of its value.
        y = [str.__str__(it) if isinstance(it, str) else it for it in y]
    labels = np.asarray(y)
    is_float = labels.dtype.kind == "f" and not isinstance(y, np.ndarray)
    if not (is_float and (np.abs(labels, dtype=np.float64) >= 2**53).any()):
        return labels
    given = np.asarray(listed(y) if labels.ndim == 1 else y, object)
    values = [int(it) if isinstance(it, numbers.Integral) else it for it in given.flat]
    if not any(isinstance(it, int) for it in values):
        return labels
    is_unsigned = all(isinstance(it, int) and it >= 0 for it in values)
    return np.array(values, np.uint64 if is_unsigned else object).reshape(labels.shape)


def checked_labels(y: ArrayLike, may_lack: bool = False) -> NDArray[Any]:
    """Returns `y` as an array. A missing label would become the class "nan", so it is refused.

    If rows `may_lack` one, it stays a missing value.
    """
    y = with_nulls_plain(y)
    labels = exact_labels(y)
    # numpy would turn the NaN in a list of strings into a string.
    given = np.asarray(y, object) if is_sequence(y) else labels
    if given.dtype.kind == "O":
        missing = [is_missing(label) for label in given]
    else:
        missing = given != given
    if np.any(missing) and may_lack:
        return given
    if np.any(missing):
        raise BadInputError(f"row {np.argmax(missing)}: the row has no label")
    if given.ndim == 1:
        check_bytes("label", given)
    return labels


def paths(data: Paths) -> list[str]:
    names = [os.fspath(it) for it in ([data] if isinstance(data, str | os.PathLike) else data)]
    # Other names need not be UTF-8.
    return [_native.plain_metadata_location(it) if it[:5] == "file:" else it for it in names]


def label_lines(label_map: LabelMap | None) -> list[tuple[str, str]] | None:
    """Each old label with a new one, from a dictionary or from the path of a CSV file.

    A dictionary splits a label if it gives it a list of new ones.
    """
    if label_map is None:
        return None
    if isinstance(label_map, str | os.PathLike):
        return [(old, new) for old, new in json.loads(_native.read_label_map(os.fspath(label_map)))]
    if not isinstance(label_map, Mapping):
        raise BadInputError("label_map must be a dictionary, or the path of a CSV file")
    names: dict[str, list[str]] = {}
    for old, new in label_map.items():
        parts = list(new) if isinstance(new, list | tuple | set) else [new]
        if not parts or any(is_missing(label) for label in (old, *parts)):
            raise BadInputError("label_map has a missing label; give each old label a new name")
        own = sorted(set(map(label_of, parts)))
        if names.setdefault(label_of(old), own) != own:
            raise BadInputError(f"label_map gives `{label_of(old)}` two new names")
    return [(old, new) for old, parts in names.items() for new in parts]


def label_pairs(label_map: LabelMap | None) -> dict[str, str] | None:
    """The new name of each old label, for training. The parts of a split keep their names."""
    lines = label_lines(label_map)
    if lines is None:
        return None
    counts = Counter(old for old, _ in lines)
    parts = {new: new for old, new in lines if counts[old] > 1 and counts[new] < 2}
    return parts | {old: new for old, new in lines if counts[old] == 1}


def _earlier_map(given: LabelMap) -> str | dict[str, str] | None:
    """The pairs of a dictionary, or the path of a file or of a store of models."""
    return os.fspath(given) if isinstance(given, str | os.PathLike) else label_pairs(given)


def column_names(names: str | Iterable[str]) -> list[str]:
    """One column's name or several, as a list."""
    return [names] if isinstance(names, str) else list(names)


def labels_listed(labels: Any) -> list[str]:
    """One label or several, as a list. `None` among several stands for a missing one."""
    several = (
        [labels] if isinstance(labels, str | bytes) or not hasattr(labels, "__iter__") else labels
    )
    return ["" if is_missing(it) else label_of(it) for it in flat_values("skip_label", several)]


def excluded_labels(exclude: StrPath | Iterable[Any] | None) -> list[str] | None:
    """The labels themselves, or those in a file. A branch keeps its spelling."""
    if isinstance(exclude, str | os.PathLike):
        return _native.read_label_list(os.fspath(exclude))
    return None if exclude is None else [spelling_of(it) for it in flat_values("exclude", exclude)]


def flat_values(keyword: str, column: Iterable[Any]) -> list[Any]:
    """Returns the values of one column. A nested one is refused, since its rows are no labels."""
    is_table = hasattr(type(column), "columns") or getattr(column, "ndim", 1) > 1
    values = [] if is_table else listed(column)
    kinds = set(map(type, values))
    if is_table or any(issubclass(it, list | tuple | set | dict | np.ndarray) for it in kinds):
        raise BadInputError(
            f"{keyword} must be one column of single values, such as "
            "`predict(X).labels[:, 0]` or `predict_frame(X)['label']`"
        )
    return values


class Scoring(NamedTuple):
    """How a model reads the rows that it is given."""

    format: str = "auto"
    table_version: int | None = None
    label_map: LabelMap | None = None
    by: str | Iterable[str] = ()
    skip_label: Any = ()
    test_split: str | None = None
    max_bad_rows: int | None = None

    @property
    def columns(self) -> list[str]:
        """The columns that are read besides the model's."""
        return [*column_names(self.by), *split_columns(self.test_split)]

    def keys(self) -> dict[str, Any]:
        skipped = [] if self.skip_label is None else labels_listed(self.skip_label)
        return {
            "format": self.format,
            "table_version": self.table_version,
            "max_bad_rows": self.max_bad_rows,
            "label_map": label_lines(self.label_map),
            "by": column_names(self.by),
            "skip_labels": skipped,
            "test_split": self.test_split,
        }

    def json(self) -> str:
        return to_json(self.keys())


def split_columns(test_split: Any) -> list[str]:
    """The column of `COLUMN:N`, if that is given."""
    if test_split in (None, "none"):
        return []
    if not isinstance(test_split, str) or ":" not in test_split:
        raise BadInputError("test_split must be a column and a number, such as 'seller:50'")
    return [test_split.rpartition(":")[0]]


def options_json(options: Mapping[str, Any]) -> str:
    """Writes a job's options as JSON. `class_weight` may be a dictionary, as in scikit-learn."""
    options = {key: value for key, value in options.items() if value is not None}
    if "skip_label" in options:
        options["skip_label"] = labels_listed(options["skip_label"])
    if "label_map" in options:
        options["label_map"] = label_pairs(options["label_map"])
    if (earlier := options.get("earlier_label_map")) is not None:
        maps = earlier if isinstance(earlier, list | tuple) else [earlier]
        options["earlier_label_map"] = [_earlier_map(it) for it in maps]
    if isinstance(weights := options.get("label_weights"), Mapping):
        options["label_weights"] = {label_of(label): w for label, w in weights.items()}
    # The labels' weights are further factors on those of the classes.
    factors = options.get("label_weights", {})
    if isinstance(options.get("class_weight"), Mapping) and isinstance(factors, Mapping):
        weights = {label_of(label): w for label, w in options.pop("class_weight").items()}
        both = {label: weights[label] * factors[label] for label in weights.keys() & factors}
        options["label_weights"] = {**weights, **factors, **both}
    if isinstance(lengths := options.get("char_ngrams"), int | tuple | list):
        options["char_ngrams"] = "-".join(map(str, np.atleast_1d(lengths)))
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
    if hasattr(value, "tolist"):
        return value.tolist()
    raise BadInputError(f"{value!r} cannot be the value of an option")


def _array(values: ArrayLike, dtype: type) -> NDArray[Any]:
    return np.require(values, dtype, ["C_CONTIGUOUS", "ALIGNED"])
