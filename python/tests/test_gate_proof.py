"""The gate judges each model as it would serve, and passes one only on proof."""

import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from conftest import COMMAND

import rotamax
from rotamax import Model

pytestmark = pytest.mark.filterwarnings(
    "ignore:cannot tell", "ignore:old model", "ignore:.*cannot read"
)


def titles(seed: int, rows: int, kinds: int, clarity: float) -> pd.DataFrame:
    """Each of a title's five words is its own class's with the chance `clarity`."""
    rng = np.random.default_rng(seed)
    labels = rng.integers(kinds, size=rows)
    is_clear = rng.random((rows, 5)) < clarity
    owners = np.where(is_clear, labels[:, None], rng.integers(kinds, size=(rows, 5)))
    words = np.char.add(np.char.add("w", owners.astype(str)), "q")
    words = np.char.add(words, rng.integers(30, size=(rows, 5)).astype(str))
    return pd.DataFrame({"label": labels, "text": [" ".join(it) for it in words]})


def train(rows: pd.DataFrame, **options: Any) -> Model:
    return rotamax.train(rows, **{"text_column": "text", "ngrams": 1, "threads": 2} | options)


def test_the_gate_passes_only_on_rows_that_rule_out_a_large_loss(tmp_path: Path) -> None:
    rows, test = titles(1, 8000, 20, 0.45), titles(2, 1000, 20, 0.45)
    old, worse = train(rows, out=tmp_path / "old"), train(rows[:500], out=tmp_path / "worse")
    assert "top1" in old.compare(worse, test)["test"]["worse"]
    assert not any(
        old.compare(worse, test[it : it + 25])["test"]["passes"] for it in range(0, 250, 25)
    )
    sound = train(rows, seed=1)
    assert old.compare(sound, test[:400])["test"]["passes"]
    assert old.compare(old, test[:52])["test"]["passes"]
    assert old.compare(old, test[:20], tolerance=10)["test"]["passes"]
    test[:51].to_csv(tmp_path / "few.csv", index=False)
    command = [COMMAND, "compare", "old", "old", "few.csv", "--fail-if-worse"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 2 and "51 test rows cannot rule out a loss of 5 points" in done.stderr


def test_rows_of_new_classes_prove_nothing_about_the_old_ones() -> None:
    rows, test = titles(1, 4000, 20, 0.9), titles(2, 2000, 20, 0.9)
    old, new = train(rows[rows.label >= 10]), train(rows)
    assert old.compare(new, test)["test"]["passes"]
    for count in 0, 20:
        some = pd.concat([test[test.label < 10], test[test.label >= 10][:count]])
        reason = old.compare(new, some)["test"]["cannot_tell"]
        assert f"{count} test rows of the old classes cannot rule out" in reason
    unknown = pd.concat([test[:30], test[30:60].assign(label="other")])
    assert "30 test rows of the old" in new.compare(new, unknown)["test"]["cannot_tell"]
    rows, test = (it.assign(label=it.label + 100) for it in (rows, test))
    assert new.compare(train(rows), test)["test"]["passes"]


def test_rows_that_are_misfiled_under_new_classes_are_not_excused() -> None:
    rows, test = titles(1, 2000, 150, 0.6), titles(2, 8000, 150, 0.6)
    old = train(rows[rows.label >= 75])
    assert old.compare(train(rows), test)["test"]["passes"]
    for seed in range(3):
        rng = np.random.default_rng(seed)
        is_moved = (rows.label >= 75) & (rng.random(len(rows)) < 0.1)
        spoilt = rows.assign(label=rows.label.mask(is_moved, rng.integers(75, size=len(rows))))
        assert not old.compare(train(spoilt), test)["test"]["passes"]


def test_what_a_split_gains_does_not_make_up_for_rows_that_its_parts_take() -> None:
    rows, test = titles(2, 2000, 16, 0.45), titles(102, 12000, 16, 0.45)
    old = train(rows.assign(label=rows.label % 10))
    assert old.compare(train(rows), test)["test"]["passes"]
    rng = np.random.default_rng(2)
    is_moved = (rows.label < 10) & (rng.random(len(rows)) < 0.05)
    spoilt = rows.assign(label=rows.label.mask(is_moved, rng.integers(10, 16, size=len(rows))))
    result = old.compare(train(spoilt), test)["test"]
    assert not result["passes"] and "where a sound model would lose" in result["cannot_tell"]


def test_the_log_loss_that_many_new_classes_cost_is_excused_beyond_a_rows_best_few() -> None:
    rows, test = titles(1, 4000, 100, 0.35), titles(2, 12000, 100, 0.35)
    assert train(rows[rows.label >= 50]).compare(train(rows), test)["test"]["passes"]


def test_too_few_test_rows_of_new_classes_do_not_make_a_sound_model_worse() -> None:
    reasons = []
    for seed in range(4):
        rows, test = titles(seed, 10000, 60, 0.45), titles(100 + seed, 8000, 60, 0.45)
        old, new = train(rows[rows.label >= 15]), train(rows)
        assert old.compare(new, test)["test"]["passes"]
        for one_in in 5, 50:
            result = old.compare(new, test[(test.label >= 15) | (test.index % one_in == 1)])["test"]
            assert not result["worse"]
            reasons.append(result["cannot_tell"] or "")
    assert any("drawn as the training rows were" in it for it in reasons)


@pytest.mark.parametrize("unread", [slice(0, 400), slice(600, None), slice(1, None, 3)])
def test_a_row_that_one_model_cannot_read_is_wrong_for_it(tmp_path: Path, unread: slice) -> None:
    rows, test = (titles(it, 1000, 5, 0.9).assign(weight="1", shop="a") for it in (1, 2))
    old, new = train(rows), train(rows, number_column="weight", max_bad_rows=500)
    test.loc[test.index[unread], ["weight", "shop"]] = "see label", "b"
    count = len(test[unread])
    test.to_csv(path := tmp_path / "test.csv", index=False)
    report = old.compare(new, path, by="shop", unlabelled=path)
    result = report["test"]
    assert (result["rows"], result["bad_rows"]) == (1000, 0)
    assert result["unread_rows"] == {"old": 0, "new": count}
    assert result["top1"]["old"]["value"] == old.evaluate(path)["top1"]
    assert result["top1"]["new"]["value"] <= 1 - count / 1000
    assert {"top1", "segments"} <= set(result["worse"])
    test.drop(columns="shop").to_csv(own := tmp_path / "own.csv", index=False)
    for found in old.compare(new, path, by="shop", old_data=own), old.compare(new, test, by="shop"):
        assert all(found["test"][it] == result[it] for it in ("top1", "segments", "worse"))
    assert report["unlabelled"]["changed"]["value"] >= count / 1000


def test_a_class_that_only_the_live_model_skipped_is_judged_and_in_the_thresholds(
    tmp_path: Path,
) -> None:
    rows, test = titles(1, 8000, 4, 0.45), titles(2, 2400, 4, 0.45)
    old, new = train(rows, skip_label=0), train(rows)
    store = rotamax.Store(tmp_path / "models")
    store.promote(old, test, first=True)
    outcome = store.promote(new, test)
    assert outcome["event"] == "promoted" and outcome["report"]["test"]["rows"] == len(test)
    assert store.history()[-1]["model"]["coverage"] == new.evaluate(test)["coverage"]


def test_models_that_differ_in_a_reading_option_are_not_said_to_have_the_same_inputs() -> None:
    rows = titles(1, 3000, 20, 0.5)
    old, new = (
        train(pd.concat([rows, rows[:1000]]), copies=it) for it in ("artefacts", "recurring")
    )
    assert "copies" in [it["key"] for it in old.compare(new)["differences"]]


def test_a_frames_row_that_the_new_model_cannot_read_is_in_its_segment(tmp_path: Path) -> None:
    rows, test = (titles(it, 1000, 5, 0.9).assign(weight="1", shop="a") for it in (1, 2))
    old, new = train(rows), train(rows, number_column="weight", max_bad_rows=500)
    test.loc[test.index[:400], ["weight", "shop"]] = "see label", "b"
    test.to_csv(path := tmp_path / "test.csv", index=False)
    of_frame, of_file = (old.compare(new, it, by="shop")["test"] for it in (test, path))
    assert of_frame["segments"] == of_file["segments"]
