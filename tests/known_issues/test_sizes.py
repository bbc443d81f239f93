"""Open bugs that only large inputs show."""

from pathlib import Path

from . import known_issue, symptom
from .clusters import MIB, PATIENT, REFUSED, size_in


@known_issue("early-advice-is-not-enough")
def test_early_advice_is_not_enough(local_cluster):
    cluster = local_cluster(nodes=2, memory="64MiB", options=PATIENT)
    # The long row cannot be parsed, so nothing shows yet what training needs.
    long_row = "0" + "".join(f" {index}:1" for index in range(1, 600_000))
    rows = [f"{row % 500} {row + 1}:1" for row in range(1000)]
    Path("rows.svm").write_text("\n".join([*rows, long_row, long_row, ""]))
    job = ["submit", "rows.svm", "--exact", "--block-width", 32, "--epochs", 1]
    first = cluster.attempt(*job)
    assert first.status == REFUSED and "to count its rows" in first.error, first.error
    advice = size_in("cannot fit: .*--memory {}", first.error)
    cluster.restart("--memory", f"{advice // MIB + 1}MiB")
    second = cluster.attempt(*job)
    assert second.status in (0, REFUSED), second.error
    symptom(second.status == REFUSED and "--memory" in second.error, second.error)
