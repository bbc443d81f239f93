"""A cell means the same in every format, whichever option names its column."""

from pathlib import Path

import pandas as pd
import pytest
from conftest import command

import rotamax

JOB = ["--text-column", "text", "--ngrams", 1, "--epochs", 2]
# One in 50 of the values are test rows, and so was `NaN`.
SPLIT = ["--test-split", "seller:50"]


def listings() -> pd.DataFrame:
    numbers = range(3000)
    return pd.DataFrame(
        {
            "label": [f"{10 + n % 2}/{n % 3}" for n in numbers],
            "text": [f"w{n % 6 if n % 11 else 9} x{n % 13}" for n in numbers],
            "seller": [float(n % 401) if n % 10 else None for n in numbers],
            "is_new": [n % 7 < 3 for n in numbers],
            "department": [10.0 + n % 2 if n % 4 else None for n in numbers],
        }
    )


def in_each_format(rows: pd.DataFrame, folder: Path) -> list[Path]:
    rows.to_parquet(folder / "rows.parquet")
    for name, gap in ("pandas", ""), ("polars", "NaN"), ("r", "NA"):
        rows.to_csv(folder / f"{name}.csv", index=False, na_rep=gap)
    rows.to_csv(folder / "german.csv", index=False, sep=";", decimal=",")
    names = "rows.parquet", "pandas.csv", "polars.csv", "german.csv", "r.csv"
    return [folder / it for it in names]


def test_a_row_without_a_value_is_never_a_test_row(tmp_path: Path) -> None:
    files, model = in_each_format(listings(), tmp_path), tmp_path / "model"
    trained = [command("train", it, *JOB, *SPLIT, "--out", model) for it in files]
    assert len({it["fingerprint"] for it in trained}) == 1
    assert len({command("evaluate", model, it, *SPLIT)["rows"] for it in files}) == 1


@pytest.mark.parametrize("column", ["seller", "is_new"])
def test_groups_give_one_model(tmp_path: Path, column: str) -> None:
    options = [*JOB, "--group-column", column, "--no-save"]
    files = in_each_format(listings(), tmp_path)
    frame = rotamax.train(listings(), text_column="text", ngrams=1, epochs=2, group_column=column)
    assert {command("train", it, *options)["fingerprint"] for it in files} == {frame.fingerprint}


def test_a_calibration_group_may_be_spelt_as_any_file_has_it(tmp_path: Path) -> None:
    files = in_each_format(listings(), tmp_path)[:2]
    options = [*JOB, "--group-column", "is_new", "--no-save", "--calibration-group"]
    trained = [command("train", it, *options, name) for it in files for name in ("True", "true")]
    assert len({it["fingerprint"] for it in trained}) == 1


def test_segments_branches_and_previous_answers_are_the_same(tmp_path: Path) -> None:
    rows, model, out = listings(), tmp_path / "model", tmp_path / "answers.csv"
    rows["before"] = rows.label.mask(rows.index % 3 == 0).mask(rows.index % 5 == 0, "10/0")
    files = in_each_format(rows, tmp_path)
    command("train", files[0], *JOB, "--out", model)
    by = "--by", "department", "--by", "is_new"
    segments = [command("evaluate", model, it, *by)["segments"] for it in files[:-1]]
    assert segments == [segments[0]] * 4
    answers = set()
    for file in files:
        within = "--within-column", "department", "--label-separator", "/"
        steady = "--previous-column", "before", "--min-probability", 0.9
        command("predict", model, file, *within, *steady, "--out", out)
        answers.add(out.read_text())
    assert len(answers) == 1
