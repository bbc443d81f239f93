"""Checks that the documents and the tests name the same bugs, and that the mark is strict."""

import re
import subprocess
import sys

from . import KNOWN_ISSUES, bugs_in, open_bugs
from .clusters import ROOT

_EVERY_OUTCOME = """
import pytest
from known_issues import known_issue, symptom

@pytest.fixture
def broken():
    raise OSError

@known_issue(name="a")
def test_shown(): symptom(True, "")
@known_issue(name="a")
def test_fixed(): symptom(False, "")
@known_issue(name="a")
def test_set_up_fails(): assert False
@known_issue(name="a")
def test_fixture_fails(broken): symptom(True, "")
"""


def test_each_described_bug_has_a_test_and_each_tested_bug_is_described():
    sources = "".join(path.read_text() for path in ROOT.glob("tests/*/test_*.py"))
    tested = set(re.findall(r'known_issue\(\s*"([\w-]+)"', sources))
    for path in (ROOT / "crates").rglob("*.rs"):
        marked = r"known issue `([\w-]+)`.*\n *#\[test\]\n *#\[should_panic.*= "
        tested |= set(re.findall(marked, path.read_text()))
    cases = {path.stem for path in (ROOT / "tests/bugs/cases").glob("*.py")}
    assert tested <= open_bugs() <= tested | cases


def test_the_readme_names_the_bugs_that_answer_wrongly_and_no_others() -> None:
    _, section = KNOWN_ISSUES.read_text().split("\n## Wrong answers\n")
    named = re.findall(r"^- `([a-z0-9-]+)`:", (ROOT / "README.md").read_text(), re.MULTILINE)
    assert set(named) == bugs_in(section.partition("\n## ")[0])


def test_only_the_symptom_is_an_expected_failure(folder, monkeypatch):
    (folder / "test_outcomes.py").write_text(_EVERY_OUTCOME)
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "tests"))
    done = subprocess.run([sys.executable, "-m", "pytest", "-v"], capture_output=True, text=True)
    assert dict(re.findall(r"::test_(\w+) ([A-Z]+)", done.stdout)) == {
        "shown": "XFAIL",
        "fixed": "FAILED",
        "set_up_fails": "FAILED",
        "fixture_fails": "ERROR",
    }
