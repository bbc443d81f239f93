"""Rows that name their cells: dictionaries, a frame's rows, named tuples and Spark's rows."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from ._missing import is_missing
from ._table import matched_names
from .errors import BadInputError


def with_rows_as_dictionaries(data: Any, columns: Sequence[str]) -> Any:
    """Turns one named row, or a list of them, into a list of dictionaries. Other data is unchanged.

    Such a row is also a sequence, which a model of one text would answer cell by cell.
    """
    if (row := _named_cells(data, columns)) is not None:
        return [row]
    if isinstance(data, list | tuple) and not all(isinstance(it, str | Mapping) for it in data):
        return [_named_cells(row, columns, is_listed=True) or row for row in data]
    return data


def with_numbers_by_name(data: Any, names: Sequence[str]) -> Any:
    """Does the same for a model of numbers, but rows that are in its order stay a matrix.

    `itertuples` calls a column such as `unit price` by its position.
    """
    rows = with_rows_as_dictionaries(data, names) if names else data
    if rows is data or not all(isinstance(row, Mapping) for row in rows):
        return rows
    known = set(names)
    is_in_order = all(
        len(keys) == len(names)
        and all(key == name or key not in known for key, name in zip(keys, names, strict=True))
        for keys in {tuple(row) for row in rows}
    )
    has_dictionaries = any(isinstance(row, Mapping) for row in data)
    return [list(row.values()) for row in rows] if is_in_order and not has_dictionaries else rows


def index_of(data: Any, columns: Sequence[str]) -> Any:
    """Returns the labels of the rows of a pandas frame, of one of its columns or of one row."""
    return data.index if _named_cells(data, columns) is None else [data.name]


def check_same_order(rows: Any, **columns: Any) -> None:
    """Refuses a pandas column whose index says that its values belong to other places of `rows`.

    Values are paired with rows by position. An index of 0, 1, 2... beside other ids says nothing.
    """
    if not hasattr(type(rows), "iloc"):
        return
    for keyword, column in columns.items():
        if not hasattr(type(column), "iloc") or len(column) != len(rows):
            continue
        ours, theirs = rows.index, column.index
        if ours.equals(theirs) or ours.nlevels != theirs.nlevels:
            continue
        shared = ours.isin(theirs)
        is_plain = any(np.array_equal(it, np.arange(len(it))) for it in (ours, theirs))
        if (shared.all() and theirs.isin(ours).all()) or (shared.any() and not is_plain):
            raise BadInputError(
                f"{keyword} has the rows' index in another order; give {keyword}.reindex(X.index) "
                f"to pair them by the index, or {keyword}.to_numpy() to pair them by position"
            )


def _named_cells(
    row: Any, columns: Sequence[str], is_listed: bool = False
) -> dict[Any, Any] | None:
    if isinstance(row, tuple):
        names = getattr(row, "_fields", None) or getattr(row, "__fields__", None)
        return dict(zip(names, row, strict=True)) if names else None
    is_series = hasattr(type(row), "iloc") and row.ndim == 1
    if not is_series or row.index.dtype.kind in "iufmM" or not row.index.is_unique:
        return None
    return dict(row.items()) if is_listed or _is_a_row(row, columns) else None


def _is_a_row(series: Any, columns: Sequence[str]) -> bool:
    """A row of a frame has the columns' names in its index, and a column has one as its name."""

    def has_a_column(labels: Any) -> bool:
        names = [label for label in labels if isinstance(label, str)]
        return not set(columns).isdisjoint(names) or bool(matched_names(names, columns))

    if has_a_column([series.name]) or not has_a_column(series.index):
        return False
    are_texts = all(isinstance(it, str) or is_missing(it) for it in series)
    if len(columns) > 1 or len(series) == 1 or not are_texts:
        return True
    if all(is_missing(text) or text == label for label, text in series.items()):
        return False
    if isinstance(series.name, str | None):
        raise BadInputError(
            f"the Series could be one row or a column of texts, as its index has {columns[0]!r}; "
            "give `[series.to_dict()]` for the first, or `list(series)` for the second"
        )
    return True


def check_keys(
    records: Sequence[Mapping[Any, Any]], columns: Sequence[str], others: Sequence[str]
) -> None:
    """Refuses each dictionary that `serve` would, whatever the other rows have.

    A key that is left out is a missing value, unless an unknown key may stand for it.
    """
    for keys, row in _first_rows(records).items():
        absent = [name for name in columns if name not in keys]
        if absent and set(keys) - {*columns, *others}:
            raise _lacks_column(row, absent[0], keys)


def check_is_no_row(data: Any) -> None:
    """Refuses a plain tuple of texts and other values, which is how Polars and SQL give a row."""
    if type(data) is not tuple or not any(isinstance(it, str) for it in data):
        return
    if not all(isinstance(it, str) or is_missing(it) for it in data):
        raise BadInputError(
            "the tuple seems to be one row, but does not name its cells; give a list of "
            "dictionaries, such as Polars' `[frame.row(0, named=True)]`, or a list of texts"
        )


def _first_rows(records: Sequence[Mapping[Any, Any]]) -> dict[tuple[str, ...], int]:
    """Returns the first row that has each list of keys."""
    first_rows: dict[tuple[Any, ...], int] = {}
    for row, record in enumerate(records):
        first_rows.setdefault(tuple(record), row)
    return {tuple(map(str, keys)): row for keys, row in first_rows.items()}


def _lacks_column(row: int, name: str, keys: Sequence[str]) -> BadInputError:
    return BadInputError(
        f"row {row} has no column {name!r}; it has {', '.join(map(repr, keys))}. Correct the key, "
        f"or give {name!r} as None if it is missing"
    )
