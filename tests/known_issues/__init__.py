"""Tests of single bugs. docs/known-issues.md lists those that are still open.

A test is marked with `known_issue`, and ends by passing the bug's symptom to `symptom`. It checks
its own set-up with plain assertions. So there are three outcomes:

- The symptom is there. That is the expected failure, and the build passes.
- Anything else fails. The set-up is broken, and the build fails.
- Nothing fails. The bug is fixed, and the build fails until the test has become an ordinary one.

`clusters` has the command and the clusters, and `conftest` makes fixtures of them.
"""

import re
from pathlib import Path

import pytest

KNOWN_ISSUES = Path(__file__).parents[2] / "docs/known-issues.md"


class BugShown(Exception):
    """The symptom of a known bug was seen. It is the only failure that a test here may have."""


def open_bugs() -> set[str]:
    """The names in the tables of the known issues."""
    return bugs_in(KNOWN_ISSUES.read_text())


def bugs_in(text: str) -> set[str]:
    return set(re.findall(r"^\| `([a-z0-9-]+)` \|", text, re.MULTILINE))


def known_issue(name: str, *, strict: bool = True) -> pytest.MarkDecorator:
    """Marks a test, or one `pytest.param` of a table, as showing the bug of this name."""
    return pytest.mark.xfail(reason=name, raises=BugShown, strict=strict)


def symptom(is_there: bool, what_was_seen: str):
    """Ends the test as an expected failure if the bug's symptom is there."""
    if is_there:
        raise BugShown(what_was_seen)
