"""Fails when the bits of a model change and the recipe's number does not.

The fingerprints that `crates/local/tests/local` pins are of numbered features. These also cover the
reading of text and tables, and warm starts.
"""

import json
import os
from pathlib import Path

import pytest
from known_issues.clusters import run

from .release import TABLE

JOBS = {
    "text": ["data/train.txt"],
    "words": ["data/train.txt", "--ngrams", 2],
    "csv": ["data/train.csv", *TABLE, "--weight-column", "weight"],
    "parquet": ["data/train.parquet", *TABLE, "--char-ngrams", "3-3"],
    "split laps": ["data/later.svm", "--part-rows", 100, "-C", 0.1],
    "exact": ["data/train.svm", "--exact", "--class-weight", "balanced"],
    "warm table": ["data/later.csv", "--warm-start", "csv"],
    "warm numbers": ["data/train.svm", "--warm-start", "split laps", "--new-rows", "add"],
}


@pytest.mark.parametrize("models", ["0.3.0"], indirect=True)
def test_each_job_gives_the_fingerprint_of_its_recipe() -> None:
    found = {
        name: run("train", *arguments, "--epochs", 2, "--out", name)["fingerprint"]
        for name, arguments in JOBS.items()
    }
    recipe = json.loads(Path("text/manifest.json").read_text())["config"]["recipe"]
    path = Path(__file__).with_name(f"recipe-{recipe}.json")
    # The variable saves writing the file by hand. Set it only after you have raised the recipe.
    if not path.exists() and "ROTAMAX_RECORD_FORMATS" in os.environ:
        path.write_text(json.dumps(found, indent=1) + "\n")
    assert found == json.loads(path.read_text()), "see CONTRIBUTING.md#changing-bits-or-formats"
