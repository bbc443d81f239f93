"""Validation, tuning, audits and given labels give in Python what the command gives."""

from pathlib import Path
from typing import Any

import pandas as pd
import pyarrow as pa
import pytest
from conftest import command
from deltalake import write_deltalake

import rotamax
from rotamax import Client, Model
from rotamax.errors import AuditFailedError, BadInputError

ROWS = pd.DataFrame(
    [{"kind": f"k{n % 5}", "title": f"w{n % 5 if n % 9 else 7} x{n % 13}"} for n in range(600)]
)
OPTIONS: dict[str, Any] = {"label_column": "kind", "text_column": "title", "epochs": 2}


def test_each_epoch_has_its_loss_and_its_validation(catalogue: Any, tmp_path: Path) -> None:
    job = "--epochs", 3, "-C", 5, "--no-save", "--validation", catalogue.test
    expected = command("train", catalogue.train, *job)["epochs"]
    held_out = {"validation": catalogue.X_test, "validation_y": catalogue.y_test}
    for model in (
        rotamax.train(catalogue.train, validation=catalogue.test, **catalogue.OPTIONS),
        rotamax.train(catalogue.X, catalogue.y, **held_out, **catalogue.OPTIONS),
    ):
        assert [it["validation"] for it in model.epochs] == [it["validation"] for it in expected]
    assert [it["loss"] for it in Model.load(catalogue.model).epochs] == [
        it["loss"] for it in expected
    ]
    model = rotamax.train(ROWS[:500], validation=ROWS[500:], out=tmp_path / "model", **OPTIONS)
    assert model.epochs[-1]["validation"]["top1"] == model.evaluate(ROWS[500:])["top1"]


def test_tuning_gives_the_commands_trials(catalogue: Any, tmp_path: Path, cluster: Path) -> None:
    job = "--try", "C=1,30", "--epochs", 2, "--metric", "log-loss", "--out", tmp_path / "best"
    expected = command("tune", catalogue.train, *job)
    options: dict[str, Any] = {"grid": {"C": [1, 30]}, "epochs": 2, "metric": "log_loss"}
    for tuning in (
        rotamax.tune(catalogue.X, catalogue.y, **options),
        rotamax.tune(catalogue.train, cluster=Client(cluster), **options),
    ):
        assert (tuning.model.fingerprint, tuning.best) == (
            expected["fingerprint"],
            expected["best"],
        )
        assert [it["top1"] for it in tuning.trials] == [it["top1"] for it in expected["trials"]]

    options = OPTIONS | {"label_map": {"k0": "k1"}, "class_weight": {"k2": 2.5}}
    grid = {"char_ngrams": [None, (2, 3)]}
    tuning = rotamax.tune(ROWS[:500], grid=grid, validation=ROWS[500:], **options)
    assert len(tuning.trials) == 2 and "k0" not in tuning.model.labels
    with pytest.raises(BadInputError, match="colour"):
        rotamax.tune(ROWS, grid={"colour": [1, 2]}, **OPTIONS)


@pytest.mark.parametrize(
    ("axis", "as_flags"),
    [
        ("terms=plain", "--terms plain"),
        ("join-text=title+notes", "--join-text title --join-text notes"),
        ("join-text=none", ""),
        ("text-features=title=words:2+chars:3", "--text-features title=words:2,chars:3"),
    ],
)
def test_every_text_option_can_be_tried(tmp_path: Path, axis: str, as_flags: str) -> None:
    ROWS.assign(notes=ROWS.title + ", 2x").to_csv(rows := tmp_path / "rows.csv", index=False)
    job = rows, "--label-column", "kind", "--text-column", "title", "--text-column", "notes"
    options = *job, "--ngrams", 1, "--epochs", 2, "--out", tmp_path / "model"
    tuned = command("tune", *options, "--try", axis)
    assert tuned["fingerprint"] == command("train", *options, *as_flags.split())["fingerprint"]


def test_an_audit_passes_only_on_the_models_own_rows(catalogue: Any) -> None:
    model = Model.load(catalogue.model)
    assert model.audit(catalogue.train, blocks="all")["normalizers_checked"]
    assert model.audit(catalogue.X, catalogue.y, blocks=1, sample_seed=5)["sample_seed"] == 5
    with pytest.raises(AuditFailedError):
        model.audit(catalogue.X[1:], catalogue.y[1:])
    parent = rotamax.train(ROWS[:300], **OPTIONS)
    child = rotamax.train(ROWS, warm_start=parent, epochs=1)
    assert child.audit(ROWS, warm_start=parent)["passed"]


def test_given_labels_have_the_commands_probabilities(tmp_path: Path) -> None:
    model, rows = rotamax.train(ROWS, out=tmp_path / "model", **OPTIONS), ROWS[:20].copy()
    rows.loc[:2, "kind"] = ["k3", "unknown", None]
    rows.to_parquet(tmp_path / "rows.parquet")
    out = tmp_path / "answers.parquet"
    command("predict", tmp_path / "model", tmp_path / "rows.parquet", "--given-label", "--out", out)
    for given in True, rows.kind:
        found = model.predict_frame(rows, given_label=given)
        pd.testing.assert_frame_equal(found, pd.read_parquet(out), check_dtype=False)


def test_a_table_is_scored_at_an_earlier_version(tmp_path: Path, cluster: Path) -> None:
    table, client = tmp_path / "table", Client(cluster)
    for part in ROWS[:100], ROWS[100:]:
        write_deltalake(table, pa.Table.from_pandas(part, preserve_index=False), mode="append")
    model = rotamax.train(table, **OPTIONS)
    reports = [
        model.evaluate(table, table_version=0),
        model.compare(model, table, table_version=0)["test"],
        client.evaluate(model, table, table_version=0),
        client.compare(model, model, table, table_version=0)["test"],
        client.predict(model, table, tmp_path / "answers", table_version=0),
        rotamax.Store(tmp_path / "store").promote(model, table, table_version=0, first=True)[
            "report"
        ],
    ]
    assert [report["rows"] for report in reports] == [100] * 6
