"""Matches the columns of a table of numbers to the features of a model of a matrix.

Every such table goes through `matrix_of` or `matrix_for_files`. A column is found by its name or
its index, as `serve` finds it, and is taken by position only if its name means nothing to the
model.
"""

import json
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from ._missing import with_nulls_plain
from ._table import Table
from .errors import BadInputError

_GIVE_A_MATRIX = "give a matrix in the order of training, such as `X.to_numpy()`"
_ANY_WIDTH = 0, 2**64 - 1


class Features(NamedTuple):
    """What a model knows of the columns of the matrix that it was trained on."""

    names: Sequence[str] = ()
    """Their names, if they had any."""
    indices: Callable[[], NDArray[Any]] | None = None
    """Lists the indices that the model has learnt from. It is None if they are not known yet."""
    had_numbers: bool = False
    """Whether the names replaced numbers that were not the columns' positions."""
    are_inherited: bool = False
    """Whether the names are those of its parent. Its own matrix may then have been narrower."""
    parents_columns: Sequence[str] = ()
    """The names of its parent's columns, if they may not be true of its own."""
    is_undecided: bool = False
    """Whether its job has yet to find out if `parents_columns` are true of its files."""


def stacked(table: Table, names: Sequence[str]) -> Any:
    """Returns these columns side by side."""
    table.require(names)
    return np.column_stack([np.asarray(with_nulls_plain(table.columns[name])) for name in names])


def is_numbered(table: Table) -> bool:
    """Whether the name of every column could be the index of a feature."""
    return all(_index(name) is not None for name in table.columns)


def is_shuffled(table: Table, width: int) -> bool:
    """Whether the table has columns called 0, 1, 2... for all of `width`, but in another order."""
    indices = [it for name in table.columns if (it := _index(name)) is not None and it < width]
    return indices != sorted(indices) == list(range(width))


def renaming_options(columns: Sequence[Any] | None, feature_names: Any) -> dict[str, bool]:
    """Returns the option by which a model notes that its names replaced misleading numbers."""
    given = [] if columns is None or feature_names is None else list(map(str, columns))
    misleads = any(_index(name) not in (None, position) for position, name in enumerate(given))
    is_renamed = misleads and given != list(map(str, feature_names))
    return {"had_numbered_columns": True} if is_renamed else {}


def matrix_of(table: Table, features: Features, least_width: int = 0) -> Any:
    """Returns the table as a matrix that has each column at the index of its feature."""
    return _matrix_at(table, _places(table, features), max(least_width, len(features.names)))


def matrix_for_files(table: Table, features: Features) -> tuple[Any, str]:
    """Does what `matrix_of` will for the model of a job that has yet to read its files.

    Only the job finds out if the model takes its parent's names, and how wide it is. So this also
    returns a `TableFit`, which tells the job for which models the matrix is right.
    """
    widths = _ANY_WIDTH if features.indices else _widths_for(table)
    fit: dict[str, tuple[int, int]] = {}
    places = None
    if features.is_undecided:
        named = Features(features.parents_columns, features.indices, features.had_numbers, True)
        with suppress(BadInputError):
            places = _places(table, named)
            fit["with_names"] = widths if _has_only_indices(table, named) else _ANY_WIDTH
    if places is None:
        places, fit["without_names"] = _places_by_index(table, features), widths
    else:
        with suppress(BadInputError):
            if places == _places_by_index(table, features):
                fit["without_names"] = widths
    return _matrix_at(table, places, 0), json.dumps(fit)


def fit_of_matrix(columns: int) -> str:
    """Returns the `TableFit` of a matrix. Only a model with names of its own can refuse one."""
    return json.dumps({"with_names": _ANY_WIDTH, "without_names": _ANY_WIDTH, "columns": columns})


def _widths_for(table: Table) -> tuple[int, int]:
    """The least and most columns of a model for which `_places_by_index` needs no `indices`."""
    count, (_, most) = len(table.columns), _ANY_WIDTH
    numbers = {at: it for at, name in enumerate(table.columns) if (it := _index(name)) is not None}
    indices = sorted(numbers.values())
    if len(numbers) < count:
        is_misplaced = any(position != index for position, index in numbers.items())
        return 0, min(count, indices[0]) if is_misplaced else count
    if indices == list(range(count)) or table.records is not None:
        return _ANY_WIDTH
    return max(count, indices[0]) + 1, most


def _places(table: Table, features: Features) -> dict[str, int]:
    if features.names and not (features.are_inherited and _has_only_indices(table, features)):
        places = _places_by_name(table, features)
        _check_each_row(table, places, features.names)
        return places
    return _places_by_index(table, features)


def _check_each_row(table: Table, places: dict[str, int], names: Sequence[str]) -> None:
    """Refuses a dictionary that lacks a feature and has an unknown key, in any batch."""
    if len(places) == len(table.columns):
        return
    for row, record in enumerate(table.records or ()):
        found = {places.get(str(key)) for key in record}
        if None in found and len(found) <= len(names):
            absent = next(name for index, name in enumerate(names) if index not in found)
            raise BadInputError(
                f"row {row} has no column {absent!r}; it has {Table(record).names()}"
            )


def _matrix_at(table: Table, places: dict[str, int], least_width: int) -> Any:
    width = max(least_width, max(places.values(), default=-1) + 1)
    try:
        if table.records is not None:
            return _sparse_rows(table.records, places, width)
        values = np.asarray(stacked(table, list(places)), np.float32)
    except BadInputError:
        raise
    except (TypeError, ValueError) as error:
        raise BadInputError(f"the model's columns must hold numbers ({error})") from None
    if list(places.values()) == list(range(width)):
        return values
    found = sparse.coo_array(values)
    indices = np.array(list(places.values()))[found.col]
    return sparse.csr_array((found.data, (found.row, indices)), (len(values), width))


def check_order(columns: Sequence[str], parents_columns: Sequence[str], advice: str) -> None:
    """Refuses to take columns by position if an earlier model had the same names elsewhere."""
    before = {name: index for index, name in enumerate(parents_columns)}
    if all(name in before for name in columns):
        # Some may have been left out.
        indices = [before[name] for name in columns]
        if indices == sorted(indices):
            return
    for position, name in enumerate(columns):
        if before.get(name, position) != position:
            raise BadInputError(
                f"the model has no names for its columns, but it was started from one that had "
                f"{name!r} as column {before[name]}, and here that is column {position}; {advice}"
            )


def differ_on(table: Table | None, old: Features, new: Features) -> bool:
    """Whether two models without names give a table's columns different indices."""
    return table is not None and _places_by_index(table, old) != _places_by_index(table, new)


def _has_only_indices(table: Table, features: Features) -> bool:
    """Whether the table's columns are called by numbers that can only be indices."""
    is_in_doubt = features.had_numbers or any(_index(name) is not None for name in features.names)
    return is_numbered(table) and not is_in_doubt


def _places_by_name(table: Table, features: Features) -> dict[str, int]:
    """Gives the index of each column that a model with names reads."""
    names = features.names
    places = {name: index for index, name in enumerate(names) if name in table.columns}
    if len(places) == len(names):
        return places
    if all(_index(name) is None for name in names):
        numbered = {name: _index(name) for name in table.columns}
        numbers = {name: it for name, it in numbered.items() if it is not None and it < len(names)}
        # An earlier model does not say whether it was trained on this very frame.
        may_be_its_own = table.records is None and not places and is_shuffled(table, len(names))
        if may_be_its_own or (numbers and features.had_numbers):
            raise BadInputError(
                f"the model's features have names, and the table's columns ({table.names()}) could "
                "be meant by position or by index; give the columns those names, or give a matrix "
                "in the order of training, such as `X.to_numpy()`"
            )
        places |= numbers
    # A dictionary may leave out the features that are 0, unless one of its keys seems misspelt.
    is_sparse = table.records is not None and len(places) == len(table.columns)
    if not is_sparse:
        found = set(places.values())
        table.require(name for index, name in enumerate(names) if index not in found)
        if len(found) < len(names):
            raise BadInputError(
                "several of the model's features have the same name, so give the rows as a matrix"
            )
    return _each_once(places)


def _places_by_index(table: Table, features: Features) -> dict[str, int]:
    """Gives the index of each column for a model without names.

    Such a model does not say whether it was trained on a frame's columns 1 to 6 as the features 0
    to 5, or on a file's features 1 to 6. The indices that it has learnt from usually tell.
    """
    positions = {name: position for position, name in enumerate(table.columns)}
    numbers = {name: index for name in positions if (index := _index(name)) is not None}
    indices, is_all_numbered = list(numbers.values()), len(numbers) == len(positions)
    is_complete = sorted(indices) == list(range(len(positions)))
    if is_all_numbered and (is_complete or table.records is not None or not features.indices):
        return _each_once(numbers)
    if not features.indices:
        _check_parents_columns(table, features)
        return positions

    learnt = features.indices()
    is_named = np.isin(learnt, indices)
    width = int(learnt.max(initial=0)) + 1
    if len(positions) < width:
        if is_all_numbered and min(indices) < width:
            return _each_once(numbers)
        raise BadInputError(
            f"the model was trained on at least {width} columns without names, but the table has "
            f"only {table.names()}; give all the columns in order, or name each by its index"
        )
    could_be_indices = is_named.all() or (is_named.any() and indices != sorted(indices))
    if could_be_indices and not numbers.items() <= positions.items():
        raise BadInputError(
            f"the model's features have no names, and the table's columns ({table.names()}) could "
            "be meant by position or by index; give a matrix, such as `X.to_numpy()`, for the "
            "first, or a list of dictionaries from index to value for the second"
        )
    _check_parents_columns(table, features)
    return positions


def _check_parents_columns(table: Table, features: Features) -> None:
    """Refuses to take a parent's columns by position, because the child may have them anywhere."""
    check_order(list(table.columns), features.parents_columns, _GIVE_A_MATRIX)
    if not table.columns.keys().isdisjoint(features.parents_columns):
        raise BadInputError(
            "the model's data may have had other columns than its parent's "
            f"{len(features.parents_columns)}, and it does not know which is where; "
            f"{_GIVE_A_MATRIX}. If a file had just the parent's columns, train on it again with "
            "same_indices=True"
        )


def _index(name: str) -> int | None:
    is_index = name.isascii() and name.isdigit() and int(name) < 2**32
    return int(name) if is_index else None


def _each_once(places: dict[str, int]) -> dict[str, int]:
    names: dict[int, str] = {}
    for name, index in places.items():
        if (other := names.setdefault(index, name)) != name:
            raise BadInputError(
                f"the columns {other!r} and {name!r} are both feature {index}; give only one"
            )
    return places


def _sparse_rows(records: Sequence[Mapping[Any, Any]], places: dict[str, int], width: int) -> Any:
    starts, indices, values = [0], [], []
    for record in records:
        for key, value in record.items():
            if (index := places.get(str(key))) is not None:
                indices.append(index)
                values.append(value)
        starts.append(len(indices))
    shape = len(records), width
    rows = sparse.csr_array(
        (np.array(with_nulls_plain(values), np.float32), indices, starts), shape
    )
    rows.eliminate_zeros()
    return rows
