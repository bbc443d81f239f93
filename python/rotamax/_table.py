"""Tables from pandas, Polars and Arrow, dictionaries of columns, and lists of strings.

None of those libraries is imported. Cells are handed to the native module as the text that a CSV
file would hold. It gives every value one spelling, so a table and its file give the same features.
"""

import csv
import json
import numbers
import re
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import numpy as np

from . import _native
from ._missing import is_missing, listed, with_nulls_plain
from .errors import BadInputError

FEATURE_KEYS = "text_column", "category_column", "number_column", "vector_column"
_ROWS_AT_ONCE = 65_536
_MOST_NAMES_SHOWN = 30
_UUID_BYTES = 16
_PLAIN_TYPES = {str, int, float, bool, type(None)}
_FLOAT32_NAMES = "float32", "float", "float[pyarrow]"
# Line breaks become spaces, which every kind of column treats alike, so row N is on line N + 2.
_ON_ONE_LINE = str.maketrans("\r\n\0", "   ")
_NOT_IN_A_LABEL = re.compile("[\r\n\0]")
_PERIOD_TYPE = "pandas.period"

CheckPeriods = Callable[[str, str], None]
"""Refuses the column of periods that has this name and this metadata, unless it suits a model."""


class Table:
    """Columns of equal length, by name."""

    def __init__(
        self,
        columns: Mapping[Any, Any],
        records: Sequence[Mapping[Any, Any]] | None = None,
        schema: Any = None,
    ) -> None:
        self.columns = {str(name): column for name, column in columns.items()}
        self.records = records
        """The rows, if they were given as dictionaries. Each may leave out some keys."""
        self.vector_names: Sequence[str] = ()
        """The columns that hold vectors. Each may be a list of lists, or a matrix."""
        self._schema = schema
        self._given_names: dict[str, str] = {}
        self._is_unnamed = all(
            isinstance(name, numbers.Integral) and int(name) == position
            for position, name in enumerate(columns)
        )

    def feature_names(self) -> list[str] | None:
        """Returns the columns' names, unless they are the 0, 1, 2... that pandas gives a matrix."""
        return None if self._is_unnamed else list(self.columns)

    def match_names(self, needed: Sequence[str], others: Sequence[str] = ()) -> None:
        """Renames the columns that stand for these names, as `matched_names` finds them.

        As in JSON Lines, each of a list of dictionaries is matched by its own keys.
        """
        wanted = {*needed, *others}
        strays = (key for key in self.columns if key not in wanted)
        if self.records is None:
            found = matched_names(list(self.columns), needed, others)
            self.columns = {found.get(key, key): column for key, column in self.columns.items()}
            self._given_names |= {name: key for key, name in found.items()}
        elif any(matched_names([key], needed, others) for key in strays):
            layouts = {tuple(row) for row in self.records}
            by_keys = {it: matched_names(list(map(str, it)), needed, others) for it in layouts}
            renamings = (by_keys[tuple(row)] for row in self.records)
            self.records = [
                {found.get(str(key), key): value for key, value in row.items()}
                for row, found in zip(self.records, renamings, strict=True)
            ]
            self.columns = {str(key): it for key, it in _columns_of(self.records).items()}

    def spell_periods(self, check: CheckPeriods | None = None) -> None:
        """Replaces the ordinals that Arrow and Polars have for pandas' periods by their texts."""
        # Until pandas has registered its type, Arrow gives integers, and notes it in the schema.
        noted = {
            field.name: field.metadata.get(b"ARROW:extension:metadata", b"").decode()
            for field in (self._schema if hasattr(self._schema, "field") else ())
            if (field.metadata or {}).get(b"ARROW:extension:name") == _PERIOD_TYPE.encode()
        }
        for name, column in self.columns.items():
            if metadata := period_metadata(column) or noted.get(self._given_names.get(name, name)):
                if check:
                    check(name, metadata)
                self.columns[name] = period_texts(column, metadata)

    def require(self, names: Iterable[str]) -> None:
        """Raises an error unless these are columns of one length."""
        lengths = {}
        for name in names:
            if name not in self.columns:
                raise BadInputError(f"the table has no column {name!r}; it has {self.names()}")
            column = self.columns[name]
            if isinstance(column, str | Mapping) or not hasattr(column, "__len__"):
                raise BadInputError(f"column {name!r} must be a list, with a value for each row")
            if getattr(column, "ndim", 1) not in (1, 1 + (name in self.vector_names)):
                raise BadInputError(f"column {name!r} must have one value for each row")
            lengths[name] = len(column)
        if len(set(lengths.values())) > 1:
            raise BadInputError(f"the columns have different numbers of rows: {lengths}")

    def check_labels(self, name: str) -> None:
        """Refuses a label that would become another when its row is written on one line."""
        self.require([name])
        column = self.columns[name]
        for start in range(0, len(column), _ROWS_AT_ONCE):
            labels = _values(column, start, start + _ROWS_AT_ONCE)
            if set(map(type, labels)) == {str} and "".join(labels).isprintable():
                continue
            for row, label in enumerate(labels, start):
                text = label.decode(errors="replace") if isinstance(label, bytes) else label
                if isinstance(text, str) and _NOT_IN_A_LABEL.search(text.strip()):
                    raise BadInputError(
                        f"row {row}: the label {text!r} has a line break or a NUL in it; replace "
                        "that with a space"
                    )

    def names(self) -> str:
        """Lists the names of the columns, for a message."""
        shown = [repr(name) for name in self.columns][:_MOST_NAMES_SHOWN]
        return ", ".join(shown) + (", ..." if len(self.columns) > len(shown) else "")

    def sample(self, name: str) -> list[Any]:
        """Returns the values that are not missing among the first few of a column."""
        return [value for value in _values(self.columns[name], 0, 100) if not is_missing(value)]

    def is_numeric(self) -> bool:
        """Whether every column holds numbers, so that the table can be used as a matrix."""
        samples = (value for name in self.columns for value in self.sample(name))
        return all(_is_number(value) for value in samples)

    def suggestion(self, label: str) -> str:
        """Suggests the keywords that would probably read this table, for a message."""
        names: dict[str, list[str]] = {key: [] for key in FEATURE_KEYS}
        for name in [name for name in self.columns if name != label][:_MOST_NAMES_SHOWN]:
            sample = self.sample(name)
            if all(isinstance(value, numbers.Number | timedelta) for value in sample):
                names["number_column"].append(name)
            elif all(isinstance(value, list | tuple | np.ndarray) for value in sample):
                names["vector_column"].append(name)
            elif 2 * sum(isinstance(it, str) and " " in it for it in sample) > len(sample):
                names["text_column"].append(name)
            elif len(set(map(str, sample))) < len(sample):
                names["category_column"].append(name)
        return ", ".join(f"{key}={found!r}" for key, found in names.items() if found)

    def rows(self, names: Sequence[str]) -> Iterator[tuple[str, ...]]:
        """Yields these columns as text, row by row. A missing value is an empty string."""
        self.require(names)
        spellers = [(it, _vector_texts if it in self.vector_names else _texts) for it in names]
        for start in range(0, len(self.columns[names[0]]), _ROWS_AT_ONCE):
            parts = (spell(name, self.columns[name], start) for name, spell in spellers)
            yield from zip(*parts, strict=True)

    def write_csv(self, names: Sequence[str], path: Path) -> None:
        """Writes these columns as a file that the command could read."""
        with path.open("w", encoding="utf-8", errors="replace", newline="") as file:
            writer = csv.writer(file, lineterminator="\n")
            # The reader finds a name that has line breaks under this spelling.
            writer.writerow(name.replace("\r\n", " ").translate(_ON_ONE_LINE) for name in names)
            writer.writerows(self.rows(names))

    def json_rows(self, names: Sequence[str]) -> list[str]:
        """Returns each row of these columns as a JSON object."""
        return [json.dumps(dict(zip(names, row, strict=True))) for row in self.rows(names)]


def as_table(data: Any) -> Table | None:
    """Returns `data` as a table, if it is a data frame, a dict of columns or a list of dicts."""
    if isinstance(data, Mapping) and not hasattr(data, "tocsr"):
        if data and all(isinstance(column, Mapping) for column in data.values()):
            raise BadInputError(
                "the table is a dictionary of dictionaries, as `frame.to_dict()` gives; give the "
                'frame itself, `frame.to_dict("list")` or `frame.to_dict("records")`'
            )
        return Table(data)
    if isinstance(data, list | tuple) and data and all(isinstance(row, Mapping) for row in data):
        return Table(_columns_of(data), data)
    if (names := frame_columns(data)) is None:
        return None
    if len(set(map(str, names))) < len(names):
        raise BadInputError("two of the table's columns have the same name")
    schema = getattr(data, "schema", None) if hasattr(type(data), "column_names") else None
    return Table({name: data[name] for name in names}, schema=schema)


def _columns_of(records: Sequence[Mapping[Any, Any]]) -> dict[Any, list[Any]]:
    keys = dict.fromkeys(key for row in records for key in row)
    return {key: [row.get(key) for row in records] for key in keys}


def matched_names(
    keys: list[str], needed: Sequence[str], others: Sequence[str] = ()
) -> dict[str, str]:
    """Maps each key that is another spelling of a name, by the rule for files, to that name.

    Two keys for one `needed` name are an error. The `others` are matched only if that is clear.
    """
    wanted, exact = [*needed, *others], set(keys)
    found: dict[str, str] = {}
    # A lone surrogate cannot be passed to the native module.
    keys_in_utf8 = [key.encode(errors="replace").decode() for key in keys]
    for name in (name for name in wanted if name not in exact):
        try:
            place = _native.find_column(keys_in_utf8, name, wanted)
        except BadInputError:
            if name in needed:
                raise
        else:
            found |= {} if place is None else {keys[place]: name}
    return found


def period_metadata(column: Any) -> str | None:
    """Returns the metadata of a column's type, if it holds pandas' periods as their ordinals."""
    kind: Any = getattr(column, "dtype", getattr(column, "type", None))
    kind = getattr(kind, "pyarrow_dtype", kind)
    kind = kind.value_type if hasattr(kind, "index_type") else kind
    if getattr(kind, "extension_name", None) == _PERIOD_TYPE:
        return str(kind.__arrow_ext_serialize__().decode())
    is_polars = hasattr(kind, "ext_name") and kind.ext_name() == _PERIOD_TYPE
    return str(kind.ext_metadata()) if is_polars else None


def with_periods_spelt(labels: Any) -> Any:
    """Does what `Table.spell_periods` does, for one column of labels."""
    metadata = period_metadata(labels)
    return period_texts(labels, metadata) if metadata else labels


def period_texts(column: Any, metadata: str) -> list[str | None]:
    """Spells the ordinals of a column whose type has this metadata as pandas does."""
    return [None if is_missing(it) else _native.period_text(metadata, it) for it in listed(column)]


def frame_columns(data: Any) -> list[Any] | None:
    """Returns the names of the columns, if `data` is a data frame. It reads none of them."""
    if type(data).__name__ == "LazyFrame":
        raise BadInputError("the table is lazy; call its collect() first")
    names = getattr(data, "column_names", None) or getattr(data, "columns", None)
    return None if names is None else list(names)


def is_texts(data: Any) -> bool:
    """Whether `data` is one column of strings, some of which may be missing."""
    is_column = isinstance(data, list | tuple) or hasattr(data, "to_pylist")
    if not is_column and len(getattr(data, "shape", ())) != 1:
        return False
    if hasattr(data, "tocsr") or as_table(data) is not None:
        return False
    first = next((v for v in _each_value(data) if not is_missing(v)), None)
    return isinstance(first, str)


def _is_number(value: Any) -> bool:
    # numpy counts its durations as integers, in whatever unit they have.
    return isinstance(value, numbers.Number | np.bool_) and not isinstance(value, np.timedelta64)


def _each_value(column: Any) -> Iterator[Any]:
    for start in range(0, len(column), 100):
        yield from _values(column, start, start + 100)


def _values(column: Any, start: int, stop: int) -> list[Any]:
    part = getattr(column, "iloc", column)[start:stop]
    # `tolist` turns numpy's nanoseconds into integers, and gives a float32 too many digits.
    if isinstance(part, np.ndarray) and part.dtype.kind in "mM":
        return list(with_nulls_plain(part))
    if _value_type(part) in _FLOAT32_NAMES:
        return [it if is_missing(it) or abs(it) <= 2**24 else np.float32(it) for it in listed(part)]
    return listed(part)


def _value_type(part: Any) -> str:
    """Names the type of a column's values, even if it is a categorical of pandas or of Arrow."""
    kind: Any = getattr(part, "dtype", getattr(part, "type", ""))
    kind = getattr(getattr(kind, "categories", None), "dtype", kind)
    arrow = getattr(kind, "pyarrow_dtype", kind)
    return str(arrow.value_type if hasattr(arrow, "index_type") else kind).lower()


def _texts(name: str, column: Any, start: int) -> list[str]:
    values, texts = _values(column, start, start + _ROWS_AT_ONCE), []
    if set(map(type, values)) <= _PLAIN_TYPES:
        # Nearly every column is so, and needs none of the checks below.
        texts = ["" if it is None or it != it else str(it) for it in values]
        return [it if it.isprintable() else it.translate(_ON_ONE_LINE) for it in texts]
    for value in values:
        if isinstance(value, bytes):
            value = _decoded(name, value, column)
        if isinstance(value, str):
            texts.append(value if value.isprintable() else value.translate(_ON_ONE_LINE))
        elif isinstance(value, list | tuple | Mapping | np.ndarray):
            raise BadInputError(
                f"column {name!r} holds lists; a value must be a string or a number, unless the "
                "column is a vector_column"
            )
        else:
            texts.append("" if is_missing(value) else _spelling(value))
    return texts


def _vector_texts(name: str, column: Any, start: int) -> list[str]:
    part = getattr(column, "iloc", column)[start : start + _ROWS_AT_ONCE]
    if type(part) is np.ndarray and part.ndim == 2 and part.dtype.kind == "f":
        # A matrix has no nulls, so a row of NaN is a missing vector, as in `serve`'s tensors.
        part = [None if np.isnan(vector).all() else vector for vector in part]
    texts = []
    for row, value in enumerate(part, start):
        if hasattr(value, "as_py"):
            # A list of Arrow has its numbers as an array, which is converted without a copy.
            value = value.values if hasattr(value.type, "value_field") else value.as_py()
        if isinstance(value, str):
            texts.append(value.translate(_ON_ONE_LINE))
        elif np.ma.is_masked(value) and np.all(value.mask):
            texts.append("")
        elif not hasattr(value, "__len__") or getattr(value, "ndim", 1) == 0:
            texts.append("" if is_missing(value) else _spelling(value))
        else:
            texts.append(_native.vector_text(_floats(name, row, value).tobytes()))
    return texts


def _floats(name: str, row: int, vector: Any) -> np.ndarray[Any, Any]:
    """Converts a list, an array or one of Spark's vectors. A null in it becomes NaN."""
    problem = f"row {row}: column {name!r} must hold a flat list of numbers"
    plain = vector.toArray() if hasattr(vector, "toArray") else with_nulls_plain(vector)
    try:
        with np.errstate(over="ignore"):
            floats = np.asarray(plain).astype(np.float32, copy=False)
    except (TypeError, ValueError) as error:
        raise BadInputError(problem) from error
    if floats.ndim != 1:
        raise BadInputError(problem)
    return floats


def check_bytes(name: str, column: Any) -> None:
    """Refuses a column of bytes that may be UUIDs."""
    for value in _each_value(column):
        if not isinstance(value, bytes) or len(value) != _UUID_BYTES:
            return
        _decoded(name, value, column)


def _is_as_wide_as_uuids(column: Any) -> bool:
    values = (it for it in _each_value(column) if not is_missing(it))
    return all(isinstance(it, bytes) and len(it) == _UUID_BYTES for it in values)


def _decoded(name: str, value: bytes, column: Any = None) -> str:
    try:
        return value.decode()
    except UnicodeDecodeError:
        problem = f"column {name!r} has bytes that are not UTF-8; decode them first"
        # Polars drops the type of Parquet's UUIDs, whose spelling in a file depends on that type.
        if column is not None and _is_as_wide_as_uuids(column):
            advice = "or, if they are UUIDs, read the file with pandas or Arrow"
            raise BadInputError(f"{problem} {advice}") from None
        warnings.warn(problem, UserWarning, stacklevel=1)
        return value.decode(errors="replace")


def _spelling(value: Any) -> str:
    """Like `str`, but writes numpy's types and subclasses of `str` as Python's own would be."""
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, np.timedelta64):
        value = value.astype("timedelta64[us]").item()
    # Some zones were once not a whole number of minutes ahead, which the readers do not take.
    if isinstance(value, datetime) and (value.utcoffset() or timedelta()).seconds % 60:
        value = value.astimezone(timezone.utc)
    return str(float(value) if isinstance(value, np.float16) else value)


def label_of(value: Any) -> str:
    """Returns the name of the class that a label gives. It is the same for 3, 3.0 and "3"."""
    return _native.standard_label(spelling_of(value))


def spelling_of(value: Any) -> str:
    """Returns a label or a branch as a CSV file would have it."""
    return _decoded("label", value) if isinstance(value, bytes) else _spelling(value)
