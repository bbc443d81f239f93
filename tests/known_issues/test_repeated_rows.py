"""Cases in which repeating the rows spoils a model."""

from pathlib import Path

from known_issues import known_issue, symptom

from .clusters import run, synth


@known_issue("hundreds-of-copies")
def test_hundreds_of_copies() -> None:
    rows = synth("data", rows=1000, features=5000, classes=30)
    text = "".join(part.read_text() for part in sorted(rows.iterdir()))

    def log_loss(copies: int) -> float:
        Path("rows.svm").write_text(text * copies)
        run("train", "rows.svm", "--threads", 2, "--out", "model")
        return float(run("evaluate", "model", "data/test.svm")["log_loss"])

    once, repeated = log_loss(1), log_loss(200)
    symptom(repeated > 1.1 * once, f"the log-loss is {repeated}, and {once} without the copies")
