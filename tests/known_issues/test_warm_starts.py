"""Cases in which a warm start learns less than a cold start."""

from pathlib import Path

import numpy as np

from known_issues import known_issue, symptom

from .clusters import run


@known_issue("corrections-hide-among-new-rows")
def test_corrections_hide_among_new_rows() -> None:
    """Each of 50 classes grows from 400 rows to 420, and 20 labels are corrected."""
    draw = np.random.default_rng(0)
    labels = np.arange(21_000) % 50
    texts = [
        f"topic{label if draw.random() < 0.7 else draw.integers(50)} "
        + " ".join(f"w{word}" for word in draw.integers(50_000, size=5))
        for label in labels
    ]
    corrected = range(0, 20_000, 1001)
    old_labels = labels.copy()
    old_labels[corrected] = (labels[corrected] + 7) % 50
    for name, its_labels, rows in [
        ("old", old_labels, range(20_000)),
        ("new", labels, range(21_000)),
        ("corrected", labels, corrected),
    ]:
        Path(f"{name}.tsv").write_text("".join(f"c{its_labels[it]}\t{texts[it]}\n" for it in rows))

    def top1(*options: object) -> float:
        run("train", "new.tsv", *options, "--threads", 2, "--out", "model")
        return float(run("evaluate", "model", "corrected.tsv")["top1"])

    run("train", "old.tsv", "--threads", 2, "--out", "parent")
    warm, cold = top1("--warm-start", "parent"), top1()
    symptom(warm < cold - 0.1, f"top-1 on the corrected rows is {warm}, and {cold} if cold")
