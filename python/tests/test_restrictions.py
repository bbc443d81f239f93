"""`--within-column` and `--exclude` give the best allowed classes, which share the probability."""

import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from conftest import command
from test_serve import serving

import rotamax
from rotamax import Client, Model
from rotamax.errors import BadInputError

SEPARATOR = " > "
BRANCHES = ["Home", "Home & Garden", "Toys > 2", "Toys > 2 > c2", None, "Home > 1", "Nowhere"]


class Shop:
    def __init__(self, folder: Path, cluster: Path) -> None:
        def label(n: int) -> str:
            return f"{['Home', 'Home & Garden', 'Toys'][n % 3]} > {n % 4} > c{n}"

        classes = np.arange(3600) % 300
        titles = [f"w{n % 60} x{n % 50} y{row % 7}" for row, n in enumerate(classes)]
        pd.DataFrame({"label": map(label, classes), "text": titles}).to_csv(folder / "train.csv")
        self.rows = pd.DataFrame({"text": titles[:140], "dept": BRANCHES * 20})
        self.data, self.exclude = folder / "rows.parquet", folder / "exclude.txt"
        self.rows.to_parquet(self.data)
        self.exclude.write_text('Home > 1\r\n"Toys > 0 > c8"\n\ngone\n')
        # An exact model's probabilities are the softmax of its scores.
        self.client, self.folder = Client(cluster), folder / "model"
        self.job = self.client.submit(folder / "train.csv", exact=True, epochs=2, wait=True)
        self.model = self.client.export(self.job, self.folder)
        self.flags = ["--within-column", "dept", "--exclude", self.exclude]
        self.flags += ["--label-separator", SEPARATOR]

    def answers(self, model: Model | None = None, rows: Any = None, **more: Any) -> pd.DataFrame:
        rows = self.rows if rows is None else rows
        with pytest.warns(UserWarning, match="lacks 1 of the 3 excluded labels"):
            return (model or self.model).predict_frame(
                rows, within=rows.dept, exclude=self.exclude, label_separator=SEPARATOR, **more
            )


@pytest.fixture(scope="module")
def shop(tmp_path_factory: pytest.TempPathFactory, cluster: Path) -> Shop:
    return Shop(tmp_path_factory.mktemp("restrictions"), cluster)


def is_under(label: str, branch: str) -> bool:
    return f"{label}{SEPARATOR}".startswith(f"{branch}{SEPARATOR}")


@pytest.mark.parametrize("is_compact", [False, True])
def test_the_allowed_classes_share_the_probability(
    shop: Shop, tmp_path: Path, is_compact: bool
) -> None:
    model = shop.model.compact(tmp_path / "model.rmx") if is_compact else shop.model
    every, found = model.predict(shop.rows, top=300), shop.answers(model, top=2)
    for row, branch in enumerate(BRANCHES * 20):
        allowed = [
            (label, probability)
            for label, probability in zip(every.labels[row], every.probabilities[row], strict=True)
            if (branch is None or is_under(label, branch))
            and not any(is_under(label, it) for it in ("Home > 1", "Toys > 0 > c8"))
        ]
        labels = found.loc[row, ["label", "label_2"]].dropna().tolist()
        assert labels == [label for label, _ in allowed[:2]], branch
        share = allowed[0][1] / sum(it for _, it in allowed) if allowed else 0
        assert found.probability[row] == pytest.approx(share, rel=1e-3)
    assert found.label.isna().sum() == 40


def test_every_way_of_scoring_gives_the_same_answers(
    shop: Shop, tmp_path: Path, cluster: Path, store: Any
) -> None:
    expected = shop.answers(top=2)
    pd.testing.assert_frame_equal(shop.answers(shop.client.model(shop.job), top=2), expected)
    store.put("excluded.txt", shop.exclude.read_bytes())
    in_bucket = ["s3://shop/excluded.txt" if it == shop.exclude else it for it in shop.flags]
    words = "predict", shop.folder, shop.data, "--top", 2
    report = command(*words, *in_bucket, "--out", tmp_path / "here.parquet")
    assert (report["rows_without_label"], "lacks 1 of the 3" in report["warning"]) == (40, True)
    command(*words, *shop.flags, "--out", tmp_path / "there", "--shared", "--cluster", cluster)
    options: dict[str, Any] = {"within_column": "dept", "label_separator": SEPARATOR, "top": 2}
    with pytest.warns(UserWarning, match="lacks 1 of the 3"):
        shop.client.predict(
            shop.job, shop.data, tmp_path / "python", exclude=shop.exclude, **options
        )
    for out in "here.parquet", "there", "python":
        pd.testing.assert_frame_equal(pd.read_parquet(tmp_path / out), expected, check_dtype=False)


def test_a_barred_label_never_stays_and_an_ancestor_is_in_the_branch(shop: Shop) -> None:
    previous = shop.model.predict(shop.rows, top=1).labels[:, 0]
    steady = shop.answers(previous=previous, switch_odds=1e9)
    assert steady.label.equals(shop.answers().label) and steady.changed.any()
    given = shop.answers(given_label=previous)
    assert given.given_probability[steady.changed.astype(bool)].eq(0).all()
    unsure = shop.answers(min_probability=0.99)
    for label, branch in zip(unsure.label, BRANCHES * 20, strict=True):
        if branch in ("Home > 1", "Nowhere"):
            assert pd.isna(label)
        elif branch:
            assert is_under(label, branch)


def test_the_server_keeps_to_the_limits_and_reads_the_file_again(
    shop: Shop, tmp_path: Path
) -> None:
    exclude, expected = tmp_path / "exclude.txt", shop.answers()
    exclude.write_bytes(shop.exclude.read_bytes())
    rows = [
        {"text": it, "dept": dept} for it, dept in zip(shop.rows.text, BRANCHES * 20, strict=True)
    ]
    with serving(
        shop.folder, *(exclude if it == shop.exclude else it for it in shop.flags)
    ) as server:
        best = [row[0] for row in server.ask("/predict", {"rows": rows})[1]["predictions"]]
        assert [it["label"] or "" for it in best] == expected.label.fillna("").tolist()
        assert [it["probability"] for it in best] == pytest.approx(expected.probability.tolist())
        inputs = [
            {"name": name, "shape": [1], "datatype": "BYTES", "data": [value]}
            for name, value in rows[0].items()
        ]
        outputs = server.ask("/v2/models/model/infer", {"inputs": inputs})[1]["outputs"]
        assert outputs[0]["data"] == [best[0]["label"]]
        for row in "a line", {"text": "w1"}:
            assert server.ask("/predict", {"rows": [row]})[0] == 400
        exclude.write_text(best[0]["label"])
        assert server.ask("/reload", {})[0] == 200
        assert server.ask("/predict", {"rows": rows[:1]})[1]["predictions"][0][0] != best[0]


def test_limits_that_cannot_be_meant_are_refused(shop: Shop, catalogue: Any) -> None:
    with pytest.raises(BadInputError, match="give the label separator"):
        shop.model.predict(shop.rows, within=shop.rows.dept)
    with pytest.raises(BadInputError, match="every class"):
        shop.model.predict(shop.rows, exclude=shop.model.labels)
    with pytest.raises(BadInputError, match="divides none"):
        shop.model.predict(shop.rows, within=shop.rows.dept, label_separator="/")
    with pytest.raises(subprocess.CalledProcessError):
        command("predict", shop.folder, shop.data, "--within-column", "dpt", *shop.flags[2:])
    numbered = rotamax.Model.load(catalogue.model)
    first, second = numbered.predict(catalogue.X_test[:1], top=2).labels[0]
    assert numbered.predict(catalogue.X_test[:1], exclude=[float(first)]).labels[0, 0] == second
