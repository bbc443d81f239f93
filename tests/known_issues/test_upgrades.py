"""Open bugs with what an earlier release has left."""

from pathlib import Path

from . import known_issue, symptom
from .clusters import ROOT, run

OLD_MODELS = ROOT / "crates/model/tests"


@known_issue("warm-start-forgets-a-rounded-label")
def test_warm_start_forgets_a_rounded_label():
    parent, rows = OLD_MODELS / "format-3/numbers", OLD_MODELS / "format-1/numbers.svm"
    Path("rows.svm").write_text(("\n" + rows.read_text()).replace("\n0 ", "\n3E-401 ").lstrip())
    assert "3E-401" in Path("rows.svm").read_text()
    old, new = (run("evaluate", parent, path)["log_loss"] for path in (rows, "rows.svm"))
    assert old == new, "the parent does not read that label as its class 0"
    options = ["--warm-start", parent, "--threads", 2, "--no-save"]
    old, new = (run("train", path, *options)["epochs"][0]["loss"] for path in (rows, "rows.svm"))
    symptom(new > 1.01 * old, f"the child starts at a loss of {new:.2f}, and not {old:.2f}")
