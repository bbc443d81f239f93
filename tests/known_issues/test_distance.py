"""An `--exact` job says whether it has ended 5% or more from its optimum."""

import numpy as np
import pytest

from .clusters import run, synth
from .drawn import vectors


def stated_and_least_distance(rows: object, epochs: int) -> tuple[float, float]:
    job = ["train", rows, "--exact", "--threads", 2]
    stated = run(*job, "--epochs", epochs, "--out", "short")["findings"]["distance_from_optimum"]
    run(*job, "--epochs", 40, "--out", "long")
    short, long = (run("evaluate", model, rows)["objective"] for model in ("short", "long"))
    return stated, 1 - long / short


@pytest.mark.parametrize("classes", [15, 200])
def test_a_job_of_rare_features_says_that_it_is_far(classes: int) -> None:
    stated, distance = stated_and_least_distance(synth("data", 30_000, 50_000, classes), 2)
    assert distance > 0.1 and stated > distance / 2, (stated, distance)


def test_a_job_of_rare_features_says_that_it_is_near() -> None:
    job = ["train", synth("data", 30_000, 50_000, 15), "--exact", "--epochs", 40, "--no-save"]
    report = run(*job)
    assert report["findings"]["distance_from_optimum"] < 0.05 and not report["warnings"]


def test_a_job_of_nearly_separable_columns_says_that_it_is_far() -> None:
    labels = np.random.default_rng(1).integers(10, size=140_000)
    formats = ["%d", *(f"{it + 1}:%.3f" for it in range(30))]
    np.savetxt("rows.svm", np.column_stack([labels, vectors(labels, 30, 1.5)]), fmt=formats)
    stated, distance = stated_and_least_distance("rows.svm", 10)
    assert distance > 0.05 and stated > max(0.05, distance / 2), (stated, distance)
