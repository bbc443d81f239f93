"""HTML for notebooks. Every piece of text is escaped, since labels and names come from data."""

from collections.abc import Iterable, Mapping, Sequence
from html import escape
from itertools import islice
from typing import Any

_LEFT = 'style="text-align: left"'


def facts(title: str, values: Mapping[str, Any]) -> str:
    """Returns a title over a table of names and values, without the values that are `None`."""
    rows = "".join(
        f"<tr><th {_LEFT}>{escape(name)}</th><td {_LEFT}>{escape(str(value))}</td></tr>"
        for name, value in values.items()
        if value is not None
    )
    return f"<p><strong>{escape(title)}</strong></p><table>{rows}</table>"


def table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    """Returns a table with one row of headings."""

    def row(tag: str, cells: Sequence[str]) -> str:
        return "<tr>" + "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in cells) + "</tr>"

    return f"<table>{row('th', header)}{''.join(row('td', cells) for cells in rows)}</table>"


def page(html: str, height: int) -> str:
    """Puts a whole web page in a frame, so that its styles do not reach the notebook."""
    style = f"width: 100%; height: {height}px; border: 0"
    return f'<iframe sandbox style="{style}" srcdoc="{escape(html)}"></iframe>'


def options(values: Mapping[str, Any]) -> str:
    """Lists the options that have a value, as `key=value`."""
    shown = (f"{key}={value}" for key, value in values.items() if value not in (None, {}, []))
    return ", ".join(text if len(text) <= 60 else f"{text[:57]}..." for text in shown)


def first_few(items: Iterable[Any], most: int = 5) -> str:
    """Lists the first items, with an ellipsis if there are more."""
    first = [str(item) for item in islice(items, most + 1)]
    return ", ".join(first if len(first) <= most else [*first[:most], "..."])
