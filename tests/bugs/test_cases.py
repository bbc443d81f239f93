"""Runs each script in `cases/`. One whose bug is a known issue is expected to show it."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from known_issues import known_issue, open_bugs, symptom
from known_issues.clusters import PROGRAM, ROOT

HERE = Path(__file__).parent
LIMIT_SECONDS = 900
# What a script's exit status means. `beds/bed.py` sets it.
RIGHT, BUG, NO_CASE = 0, 1, 2


def may_not_show(script: Path) -> bool:
    """Whether its bug is open, and depends on timing or on measured memory."""
    return script.stem in open_bugs() and "\n# May not show: " in script.read_text()


def case(script: Path) -> object:
    name = script.stem
    marks = [known_issue(name, strict=not may_not_show(script))] if name in open_bugs() else []
    return pytest.param(script, id=name, marks=marks)


@pytest.mark.parametrize("script", [case(it) for it in sorted(HERE.glob("cases/*.py"))])
def test_case(script: Path) -> None:
    variables = {
        "ROTAMAX": str(PROGRAM),
        "REPRO_STARTED_IN": str(ROOT),
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(HERE / "beds"),
        "OPENBLAS_NUM_THREADS": "1",
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    command = ["timeout", "-s", "INT", "-k", "20", str(LIMIT_SECONDS), sys.executable, script]
    done = subprocess.run(
        command,
        env=os.environ | variables,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
    )
    if done.returncode == NO_CASE and may_not_show(script) and "ImportError" not in done.stdout:
        pytest.skip(done.stdout)
    # Python also exits with 1 if the script cannot be imported, but then nothing is printed.
    symptom(done.returncode == BUG and bool(done.stdout.strip()), done.stdout)
    assert done.returncode == RIGHT, done.stdout + done.stderr
