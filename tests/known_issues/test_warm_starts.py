"""Cases in which a warm start learns less than a cold start."""

from pathlib import Path

import numpy as np

from known_issues import known_issue, symptom

from .clusters import run


def top1_on_corrected_rows(old_rows: int, corrected: range) -> tuple[float, float]:
    """Each of 50 classes grows by 5%. Returns the top-1 of a warm start, and of a cold one."""
    new_rows = old_rows // 20 * 21
    draw = np.random.default_rng(0)
    labels = np.arange(new_rows) % 50
    texts = [
        f"topic{label if draw.random() < 0.7 else draw.integers(50)} "
        + " ".join(f"w{word}" for word in draw.integers(old_rows * 5 // 2, size=5))
        for label in labels
    ]
    old_labels = labels.copy()
    old_labels[corrected] = (labels[corrected] + 7) % 50
    for name, its_labels, rows in [
        ("old", old_labels, range(old_rows)),
        ("new", labels, range(new_rows)),
        ("corrected", labels, corrected),
    ]:
        Path(f"{name}.tsv").write_text("".join(f"c{its_labels[it]}\t{texts[it]}\n" for it in rows))

    def top1(*options: object) -> float:
        run("train", "new.tsv", *options, "--threads", 2, "--out", "model")
        return float(run("evaluate", "model", "corrected.tsv")["top1"])

    run("train", "old.tsv", "--threads", 2, "--out", "parent")
    return top1("--warm-start", "parent"), top1()


def test_corrections_do_not_hide_among_new_rows() -> None:
    warm, cold = top1_on_corrected_rows(20_000, range(0, 20_000, 1001))
    assert warm == cold > 0.9


@known_issue("rare-corrections-hide-in-large-data")
def test_rare_corrections_hide_in_large_data() -> None:
    warm, cold = top1_on_corrected_rows(300_000, range(2))
    symptom(warm < cold - 0.1, f"top-1 on the corrected rows is {warm}, and {cold} if cold")
