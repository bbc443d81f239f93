"""Decides what kind of data a user has given, and prepares it for the native module."""

import json
import os
import re
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike
from scipy import sparse

from . import _data, _native, _numbers
from ._addresses import is_data_address, local_path
from ._data import Matrix
from ._missing import with_nulls_plain
from ._numbers import Features
from ._records import (
    check_is_no_row,
    check_keys,
    check_same_order,
    with_numbers_by_name,
    with_rows_as_dictionaries,
)
from ._table import (
    FEATURE_KEYS,
    CheckPeriods,
    Table,
    as_table,
    is_texts,
    matched_names,
    with_periods_spelt,
)
from .errors import BadInputError

_WEIGHT_COLUMN = "sample_weight"
# The reader knows a file of this name to be quoted by RFC 4180, with nothing for a missing value.
_FRAME_FILE = "table.frame.csv"


class Reading(NamedTuple):
    """How a model read its training data."""

    options: dict[str, Any]
    columns: list[str]
    """The columns that it makes features from. There are none if it was trained on a matrix."""
    features: Features = Features()
    """What it knows of that matrix's columns."""
    check_periods: CheckPeriods | None = None
    """Refuses a column of pandas' periods if the model may have learnt their ordinals."""


@dataclass(frozen=True)
class Prepared:
    """Training data as the native module takes it, with the options to read it by."""

    rows: Matrix | list[str]
    options: Mapping[str, Any]
    table_file: Path | None = None
    """The temporary file that holds the rows, if they were a table in memory."""

    def shared_paths(self) -> list[str]:
        """Returns absolute paths, since a cluster's nodes do not share this working folder."""
        if isinstance(self.rows, Matrix) or self.table_file:
            raise BadInputError("only files can be shared, not a matrix or a table in memory")
        return paths_for_nodes(self.rows)

    @contextmanager
    def files(self) -> Iterator[list[str]]:
        """Yields the rows as files that the command can read."""
        if not isinstance(self.rows, Matrix):
            yield self.rows
            return
        with _temporary_file("rows") as path:
            _native.write_matrix(self.rows, path)
            yield [str(path)]

    def warn(self, report: Mapping[str, Any]) -> None:
        """Shows a job's warnings about the data, and one more for the rows that it skipped."""
        messages = list(report["warnings"])
        if report["bad_rows"]:
            rows = ["{file}:{line}: {reason}".format(**row) for row in report["first_bad_rows"]]
            messages.append("\n".join([f"bad rows were skipped: {report['bad_rows']}", *rows]))
        for message in messages:
            warnings.warn(self.in_rows(message), UserWarning, stacklevel=3)

    def in_rows(self, message: str) -> str:
        """Makes a message name the user's rows, and not the lines of their temporary file."""
        return _in_rows(message, self.table_file)


def paths_for_nodes(paths: list[str]) -> list[str]:
    return [path if is_data_address(path) else _for_nodes(path) for path in paths]


def _for_nodes(path: str) -> str:
    """Returns an absolute path without `folder/..`, as the command's `--shared` does.

    After a link, or a name that only the nodes have, `..` is left for them to follow.
    """
    plain = Path()
    for name in Path(path).absolute().parts:
        is_folder = plain.name != ".." and os.path.isdir(plain) and not os.path.islink(plain)
        plain = plain.parent if name == ".." and is_folder else plain / name
    return str(plain)


def with_job_file(options: Mapping[str, Any], config: _data.StrPath | None) -> dict[str, Any]:
    """Returns the keys of the job file `config`, with the keywords over them as flags would be."""
    given = {key: value for key, value in options.items() if value is not None}
    if not config:
        return given
    in_file = json.loads(_native.read_job_file(local_path(config), "features_from" in given))
    if "c" in in_file:
        in_file["C"] = in_file.pop("c")
    for key in "label_weights", "text_features":
        if isinstance(given.get(key), Mapping):
            given[key] = {**in_file.get(key, {}), **given[key]}
    return {**in_file, **given}


@contextmanager
def training_data(
    data: Any,
    y: ArrayLike | None,
    sample_weight: ArrayLike | None,
    feature_names: ArrayLike | None,
    options: Mapping[str, Any],
    parent: Reading | None,
) -> Iterator[Prepared]:
    """Prepares files, a matrix, a table or a list of strings for training.

    A table or a list is written to a temporary file, which lasts as long as the context. `parent`
    describes the model that a warm start begins from, whose columns are the default.
    """
    options = {key: value for key, value in options.items() if value is not None}
    if isinstance(options.get("skip_label"), Iterator):
        options["skip_label"] = list(options["skip_label"])
    check_same_order(data, y=y, sample_weight=sample_weight)
    table, y = as_table(data), with_periods_spelt(y)
    names_columns = any(key in options for key in FEATURE_KEYS)
    is_list = table is None and y is not None and is_texts(data)
    if is_list:
        if names_columns:
            raise BadInputError("a list of strings has no columns to name; give a table")
        name = _only_text_column(parent) if parent and parent.columns else "text"
        table, options["text_column"] = Table({name: data}), name
    elif table is not None and not names_columns and parent and parent.columns:
        options |= {key: parent.options[key] for key in FEATURE_KEYS}
        options["text_column"] = options["text_column"] or _default_text(parent)
    elif table is not None and not names_columns and y is not None and table.is_numeric():
        is_numbered = feature_names is None and _numbers.is_numbered(table)
        if feature_names is None and parent and is_numbered_as(parent, table):
            data = _numbers.matrix_of(table, parent.features)
        elif (
            feature_names is not None
            and table.records is not None
            and _numbers.is_shuffled(table, len(table.columns))
        ):
            raise BadInputError(
                "feature_names could follow the order of the dictionaries' keys, or the indices "
                "that those keys are; give a matrix, or use the names as the keys"
            )
        else:
            data = _numbers.stacked(table, list(table.columns))
            options |= _numbers.renaming_options(list(table.columns), feature_names)
            feature_names = names_to_keep(table, parent) if feature_names is None else feature_names
        if is_numbered:
            is_as_given = feature_names == table.feature_names()
            options["numbered_table"] = "read_as_given" if is_as_given else "read_for_parent"
        table = None

    if table is None and y is not None:
        rows = _data.matrix(data, y, sample_weight, feature_names)
        if parent and not options.get("same_indices"):
            advice = "put the columns in that order, or pass same_indices=True if they are right"
            _numbers.check_order(rows.index_names, parent.features.parents_columns, advice)
        # This job may have no parent, but one that takes its stored data may.
        options["matrix_width"] = 0 if rows.index_names else np.shape(data)[1]
        yield Prepared(rows, options)
    elif feature_names is not None:
        raise BadInputError("feature_names is for the columns of a matrix")
    elif table is None:
        if sample_weight is not None:
            raise BadInputError("sample_weight needs y; in files, use weight_column")
        yield Prepared(_paths(data), options)
    else:
        table.spell_periods()
        names = _add_labels_and_weights(table, y, sample_weight, options, parent)
        if is_list and names == ["text", "label"]:
            # These are the default columns. If the model named them, its children could not read
            # files that have no header. A parent that names them passes them on, as for a file.
            del options["text_column"], options["label_column"]
        with _temporary_file(_FRAME_FILE) as path:
            table.write_csv(names, path)
            yield Prepared([str(path)], options, path)


def is_numbered_as(parent: Reading, table: Table) -> bool:
    """Whether a warm start must put the table's columns at the indices that its parent has."""
    is_in_place = table.feature_names() is None and table.records is None
    is_in_place &= not parent.features.had_numbers
    if parent.columns or is_in_place or not _numbers.is_numbered(table):
        return False
    names = parent.features.names
    indices = set(map(str, range(len(names))))
    return not names or (set(table.columns) == indices and indices.isdisjoint(names))


def names_to_keep(table: Table, parent: Reading | None) -> list[str] | None:
    """Returns a table's feature names. 0, 1, 2... are names only if they are the parent's too."""
    names = set(parent.features.names if parent else ())
    return list(table.columns) if names and names <= set(table.columns) else table.feature_names()


def _add_labels_and_weights(
    table: Table,
    y: ArrayLike | None,
    sample_weight: ArrayLike | None,
    options: dict[str, Any],
    parent: Reading | None,
) -> list[str]:
    """Makes `y` and `sample_weight` columns, and returns the names of all columns that are read."""
    inherited = parent.options if parent else {}
    if y is not None and "label_column" in options:
        raise BadInputError("give the labels as y or as label_column, not both")
    if sample_weight is not None and "weight_column" in options:
        raise BadInputError("give the weights as sample_weight or as weight_column, not both")
    label = options.get("label_column") or inherited.get("label_column") or "label"
    features = [name for key in FEATURE_KEYS for name in _listed(options.get(key, []))]
    weight = options.get("weight_column") or inherited.get("weight_column")
    groups = _listed(options.get("group_column") or inherited.get("group_column") or [])
    groups += _data.split_columns(options.get("test_split") or inherited.get("test_split"))
    needed = [*(features or ["text"]), *([label] if y is None or not features else [])]
    table.match_names([*needed, *groups, *([weight] if weight and sample_weight is None else [])])
    if y is None and label not in table.columns and "label_column" not in options:
        raise BadInputError(
            f"say which column holds the labels with label_column, or give them as y; the table "
            f"has {table.names()}"
        )
    if not features and set(table.columns) - {label, *groups} != {"text"}:
        raise BadInputError(
            "say which columns to learn from with text_column, category_column and number_column. "
            f"For this table, perhaps: {table.suggestion(label) or table.names()}"
        )
    features = features or ["text"]
    table.vector_names = _listed(options.get("vector_column", []))
    table.require([*features, *groups])
    if y is not None:
        while label in (*features, *groups):
            label += "_"
        skipped = _data.labels_listed(options.get("skip_label", inherited.get("skip_label", ())))
        may_lack = options.get("max_bad_rows") or "" in skipped
        table.columns[label] = y if may_lack else _data.checked_labels(y)
    options["label_column"] = label
    table.check_labels(label)

    is_inherited = sample_weight is None and "weight_column" not in options
    if parent and is_inherited and weight and weight.rstrip("_") == _WEIGHT_COLUMN:
        # The parent was given `sample_weight`, and this job is not.
        is_new_feature = weight in features and weight not in parent.columns
        if weight not in table.columns or weight == label or is_new_feature:
            sample_weight = np.ones(len(table.columns[features[0]]))
    if sample_weight is not None:
        weights = np.asarray(with_nulls_plain(sample_weight))
        if not weight or weight in (*features, label):
            weight = _WEIGHT_COLUMN
            # A warm start reads the column of this name, so it must hold nothing but the weights.
            while weight in (*features, label) or (
                weight in table.columns and not _holds(table.columns[weight], weights)
            ):
                weight += "_"
        options["weight_column"], table.columns[weight] = weight, weights
    return list(dict.fromkeys([*features, label, *groups, *([weight] if weight else [])]))


def _holds(column: Any, numbers: ArrayLike) -> bool:
    values = np.asarray(with_nulls_plain(column))
    return values.dtype.kind in "biuf" and np.array_equal(values, numbers)


def queries(X: Any, model: Reading) -> Matrix | list[str]:
    """Prepares rows to predict, as a matrix or as a JSON object for each row."""
    if isinstance(X, str | os.PathLike):
        raise BadInputError("give a list of strings, even if there is only one")
    if isinstance(X, Iterator):
        X = list(X)
    if not model.columns:
        return _matrix_for(X, None, model)
    if isinstance(X, list | tuple) and not X:
        return []
    return _table_for(X, model).json_rows(list(dict.fromkeys(model.columns)))


def given_labels(X: Any, model: Reading) -> Any:
    """Returns the column of a table from which the model's training took its labels."""
    label, table = model.options["label_column"] or "label", as_table(X)
    if table is None:
        raise BadInputError("the rows are not a table, so given_label must be their labels")
    table.match_names([label], model.columns)
    table.require([label])
    return table.columns[label]


def is_in_memory(data: Any, y: ArrayLike | None) -> bool:
    """Whether these are labelled rows themselves, and not the names of files."""
    return y is not None or as_table(data) is not None


@contextmanager
def test_files(
    data: Any,
    y: ArrayLike | None,
    model: Reading,
    labelled_for: Reading | None = None,
    by: Iterable[str] = (),
) -> Iterator[list[str]]:
    """Yields labelled rows as files that the model can read.

    Without `y`, a table's labels are in the label column of `labelled_for`, or else of the model.
    The files also have a table's columns `by`.
    """
    check_same_order(data, y=y)
    y, by = with_periods_spelt(y), list(by)
    if not is_in_memory(data, y):
        yield _paths(data)
    elif not model.columns:
        if by:
            raise BadInputError(
                "by and test_split need a model that reads a table, or test rows in Parquet"
            )
        if y is None:
            raise BadInputError("the model was trained on a matrix, so give the labels as y")
        with _temporary_file("rows") as path:
            _native.write_matrix(_matrix_for(data, y, model), path)
            yield [str(path)]
    else:
        table = _table_for(data, model)
        label, given = (
            it.options["label_column"] or "label" for it in (model, labelled_for or model)
        )
        if y is None:
            table.match_names([given], model.columns)
            table.require([given])
        # The reader decides what a missing label means, as it does for a column.
        labels = table.columns[given] if y is None else _data.checked_labels(y, may_lack=True)
        table.columns[label] = labels
        table.check_labels(label)
        table.match_names(by, [*model.columns, label])
        with _temporary_file(_FRAME_FILE) as path:
            table.write_csv(list(dict.fromkeys([*model.columns, label, *by])), path)
            yield [str(path)]


@contextmanager
def compared_files(
    data: Any,
    old_data: Any,
    y: ArrayLike | None,
    old: Reading | None,
    new: Reading,
    scoring: _data.Scoring,
) -> Iterator[tuple[list[str], list[str]]]:
    """Yields the new model's test files, and the old one's if it does not read the same files.

    Without `old_data`, each model takes its own columns from a table. Files and matrices are
    shared, and so is a table for two models without names that put its columns in the same places.
    Those are then checked to number their features alike.
    """
    by, split = scoring.columns, _data.split_columns(scoring.test_split)
    if old is None:
        with test_files(data, y, new, by=by) as files:
            yield files, []
        return
    has_names = any(model.columns or model.features.names for model in (old, new))
    table = as_table(data)
    is_table = table is not None or (y is not None and bool(new.columns))
    # A frame that is too narrow for an old model without names has no rows of that model's own.
    if table and table.records is None and not (old.columns or old.features.names or new.columns):
        is_table = not old.features.indices or len(old.features.indices()) <= len(table.columns)
    with test_files(data, y, new, by=by) as files:
        if old_data is not None:
            with test_files(old_data, y, old, by=split) as old_files:
                yield files, old_files
        elif is_table and (has_names or _numbers.differ_on(table, old.features, new.features)):
            with test_files(data, y, old, labelled_for=new, by=split) as old_files:
                yield files, old_files
        else:
            yield files, []


@contextmanager
def unlabelled_files(data: Any, new: Reading, old: Reading | None) -> Iterator[list[str]]:
    """Yields rows that need no labels, if there are any, as files that both models can read."""
    if data is None or not is_in_memory(data, None):
        yield [] if data is None else _paths(data)
    elif not new.columns:
        raise BadInputError("the model was trained on a matrix, so give unlabelled rows as files")
    else:
        table = _table_for(data, new)
        with _temporary_file(_FRAME_FILE) as path:
            table.write_csv(list(dict.fromkeys(new.columns + (old.columns if old else []))), path)
            yield [str(path)]


@contextmanager
def validation_files(
    data: Any,
    y: ArrayLike | None,
    training: Prepared,
    inherited: Mapping[str, Any],
    stored: Reading | None,
    parent: Reading | None,
) -> Iterator[list[str]]:
    """Yields labelled rows as files that the model will be able to read once it is trained.

    `inherited` has the options of the job or model that fills in what `training` leaves open.
    `stored` says how another job read the training data, if that job's data is used.
    `parent` describes the model that a warm start begins from.
    """
    options = {**inherited, "matrix_width": inherited.get("matrix_width", 0) if stored else 0}
    if any(key in training.options for key in FEATURE_KEYS):
        options |= dict.fromkeys(FEATURE_KEYS, ())
    options = {"label_column": None, "weight_column": None, **options, **training.options}
    options |= {key: _listed(options.get(key, ())) for key in FEATURE_KEYS}
    columns = [name for key in FEATURE_KEYS for name in options[key]]
    if stored:
        # What that job has from its own parent is not part of its data.
        own = stored.features
        is_its_own = not (own.are_inherited or options["matrix_width"])
        had_numbers = bool(inherited.get("had_numbered_columns"))
        had_numbers |= bool(parent and parent.features.had_numbers)
        features = Features(own.names if is_its_own else (), own.indices, had_numbers)
        model = stored._replace(features=features)
    elif isinstance(rows := training.rows, Matrix):
        had_numbers = any(it.get("had_numbered_columns") for it in (inherited, options))
        features = Features(rows.index_names, lambda: np.unique(rows.indices), had_numbers)
        model = Reading(options, [], features)
    else:
        table = as_table(data)
        has_text = is_texts(data) or (table is not None and _has_text(table))
        model = Reading(options, columns or (["text"] if has_text else []))
    if parent and not model.columns and not model.features.names:
        names, own, width = parent.features.names, model.features, options["matrix_width"]
        own = own._replace(had_numbers=own.had_numbers or parent.features.had_numbers)
        if names and width == len(names):
            own = own._replace(names=names, are_inherited=not _takes_names_as_own(training, width))
        else:
            # Only ingest finds out whether the parent's names are true of a file.
            earlier = names or parent.features.parents_columns
            own = own._replace(parents_columns=earlier, is_undecided=bool(names) and not width)
        model = model._replace(features=own)
    with test_files(data, y, model, by=_data.split_columns(options.get("test_split"))) as files:
        yield files


def _has_text(table: Table) -> bool:
    return "text" in table.columns or any(matched_names([key], ["text"]) for key in table.columns)


def _takes_names_as_own(training: Prepared, width: int) -> bool:
    """Whether `CatalogueHeader::inherit_names` will find this matrix certain to have its names."""
    if training.options.get("same_indices"):
        return True
    if not isinstance(rows := training.rows, Matrix):
        return False
    return bool(2 * np.bincount(rows.indices, minlength=width).min() >= len(rows.row_labels))


def _table_for(X: Any, model: Reading) -> Table:
    check_is_no_row(X)
    X = with_rows_as_dictionaries(X, model.columns)
    table = as_table(X)
    if table is None:
        is_blank = isinstance(X, list | tuple) and all(row is None for row in X)
        if not (is_texts(X) or is_blank):
            raise BadInputError(
                f"the model reads text or a table with the columns {model.columns}, but was given "
                f"{type(X).__name__}"
            )
        return Table({_only_text_column(model): X})
    label, weight = model.options["label_column"] or "label", model.options["weight_column"]
    others = [label, weight] if weight else [label]
    table.match_names(model.columns, others)
    has_a_column = any(name in table.columns for name in model.columns)
    if isinstance(X, list | tuple) and (has_a_column or table.columns.keys() <= set(others)):
        check_keys(table.records or (), model.columns, others)
        table = Table({name: [None] * len(X) for name in model.columns} | table.columns)
    else:
        table.spell_periods(model.check_periods)
    table.vector_names = model.options["vector_column"]
    return table


def _matrix_for(X: Any, y: ArrayLike | None, model: Reading) -> Matrix:
    X = with_numbers_by_name(X, model.features.names)
    table, names = as_table(X), model.features.names
    if is_texts(X) or (table and not names and not table.is_numeric()):
        raise BadInputError(
            "the model reads numbers, but was given text; transform the rows as the training rows "
            "were, or train on the text itself"
        )
    fit, is_unknown = None, model.features.is_undecided or not (names or model.features.indices)
    if table and is_unknown:
        X, fit = _numbers.matrix_for_files(table, model.features)
    elif table:
        X = _numbers.matrix_of(table, model.features)
    rows = _data.matrix(X, y)
    if is_unknown:
        # The job checks this once it has its model.
        return rows._replace(index_names=[fit or _numbers.fit_of_matrix(np.shape(X)[1])])
    if names and not model.features.are_inherited and np.shape(X)[1] != len(names):
        raise BadInputError(f"X has {np.shape(X)[1]} columns, but the model has {len(names)}")
    return rows


def _default_text(model: Reading) -> list[str]:
    """Returns a model's text column if it names none, in which case it reads `text`."""
    return [] if any(model.options[key] for key in FEATURE_KEYS) else model.columns


def _only_text_column(model: Reading) -> str:
    if len(model.columns) > 1 or any(model.options[key] for key in FEATURE_KEYS[1:]):
        raise BadInputError(
            f"the model reads a table with the columns {model.columns}, not a list of strings"
        )
    return model.columns[0]


def _listed(names: Any) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def _paths(data: Any) -> list[str]:
    is_one = isinstance(data, str | os.PathLike)
    is_list = not sparse.issparse(data) and hasattr(data, "__iter__")
    items: list[Any] = [data] if is_one else list(data) if is_list else [None]
    if not all(isinstance(item, str | os.PathLike) for item in items):
        raise BadInputError("give the labels as y, or give the paths of labelled files")
    paths = _data.paths(items)
    if len(paths) > 1 and not any("://" in path or os.path.exists(path) for path in paths):
        raise BadInputError(
            f"{paths[0]}: no such file or folder; if these are texts, give their labels as y"
        )
    return paths


@contextmanager
def _temporary_file(name: str) -> Iterator[Path]:
    """Yields a temporary path. An error that mentions it is rewritten to name the user's rows."""
    # By this name, a model knows not to record the file as its source.
    with tempfile.TemporaryDirectory(prefix="rotamax-rows-in-memory-") as folder:
        path = Path(folder) / name
        try:
            yield path
        except BadInputError as error:
            raise BadInputError(_in_rows(str(error), path)) from None


def _in_rows(message: str, path: Path | None) -> str:
    """Replaces the file's lines in a message by row numbers. Row N is on line N + 2."""
    if path is None:
        return message
    name = re.escape(str(path))
    message = re.sub(rf"{name}:(\d+):", lambda found: f"row {int(found[1]) - 2}:", message)
    message = re.sub(rf"{name}, row (\d+):", lambda found: f"row {int(found[1]) - 1}:", message)
    return message.replace(f"{path}: ", "")
