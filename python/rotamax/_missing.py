"""Finds the missing values that numpy's conversions would hide.

`np.asarray` drops an array's mask, fills the nulls of Arrow's dictionaries with real values, and
keeps Arrow's null scalars as objects. So all labels, features and weights pass through
`with_nulls_plain` or `listed` first, after which a missing value is None, NaN or NaT.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np


def is_missing(value: Any) -> bool:
    """Whether a plain value is None, NaN, or one of pandas' missing values."""
    try:
        return value is None or bool(value != value)
    except TypeError:  # pandas' NA is neither equal nor unequal to itself.
        return True
    except ValueError:  # An array has no single truth value.
        return False


def is_sequence(data: Any) -> bool:
    """Whether `data` is a list, a tuple or the like, and not a string."""
    return isinstance(data, Sequence) and not isinstance(data, str | bytes)


def with_nulls_plain(data: Any) -> Any:
    """Returns a column, a matrix or an Arrow table in a form that numpy converts faithfully.

    The result is `data` itself if it has that form already.
    """
    if isinstance(data, np.ma.MaskedArray):
        return _unmasked(data)
    if is_sequence(data):
        return _plain_items(data)
    if getattr(data, "dtype", None) is np.dtype(object) and np.ndim(data) > 0:
        items = np.asarray(data).tolist()
        return data if (plain := _plain_items(items)) is items else np.array(plain, object)
    if hasattr(type(data), "set_column"):
        for place, column in enumerate(data.columns):
            if (plain := with_nulls_plain(column)) is not column:
                chunks = [plain] if isinstance(plain, list) else plain
                data = data.set_column(place, data.field(place).name, chunks)
        return data
    kind: Any = getattr(data, "type", None)
    if not (hasattr(kind, "index_type") and data.null_count):
        return data
    try:
        return data.cast(kind.value_type)
    except NotImplementedError:  # Arrow decodes all numbers, but not Polars' views of strings.
        return listed(data)


def listed(column: Any) -> list[Any]:
    """Returns a column's values as Python's own types."""
    for method in "to_pylist", "to_list", "tolist":
        if hasattr(column, method):
            return list(_plain_items(getattr(column, method)()))
    return list(_plain_items(list(column)))


def _unmasked(array: Any) -> Any:
    """Returns a masked array as an ordinary one, with missing values where it was masked."""
    mask, values = np.ma.getmaskarray(array), np.asarray(array)
    if not mask.any():
        return values[()]
    if values.dtype.kind in "mM":
        return np.where(mask, np.array("NaT", values.dtype), values)
    # Floats cannot hold every integer label, but a matrix becomes floats in any case.
    is_float = values.dtype.kind == "f" or (values.ndim > 1 and values.dtype.kind in "biu")
    return np.where(mask, np.nan, values) if is_float else np.where(mask, None, values)  # type: ignore[call-overload]


def _plain_items(items: Sequence[Any]) -> Sequence[Any]:
    """Replaces Arrow's scalars and masked values, also in nested rows. Most lists have none."""
    wrappers = {kind for kind in set(map(type, items)) if _may_hide_null(kind)}
    if not wrappers:
        return items
    plain = [_plain_item(it) if type(it) in wrappers else it for it in items]
    return items if all(a is b for a, b in zip(plain, items, strict=True)) else plain


def _may_hide_null(kind: type) -> bool:
    return hasattr(kind, "as_py") or issubclass(kind, np.ma.MaskedArray | list | tuple)


def _plain_item(item: Any) -> Any:
    if item is np.ma.masked:
        return None
    return item.as_py() if hasattr(item, "as_py") else with_nulls_plain(item)
