"""Classes that were renamed or merged, in training, warm starts, `evaluate` and `compare`."""

import random
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from conftest import command

import rotamax
from rotamax.errors import BadInputError

MAP = {"k0": "Mugs, tall", "k1": "k2", "k3": "tableware", "k4": "tableware"}


def table(rows: int, seed: int) -> pd.DataFrame:
    draw = random.Random(seed)
    kinds = [int(12 * draw.random() ** 1.5) for _ in range(rows)]
    texts = [" ".join(f"w{2 * kind + draw.randrange(5)}" for _ in range(3)) for kind in kinds]
    return pd.DataFrame({"label": [f"k{kind}" for kind in kinds], "text": texts})


def renamed(rows: pd.DataFrame) -> pd.DataFrame:
    return rows.replace({"label": MAP})


TRAIN, TEST = table(3000, 0), table(1500, 1)


@pytest.fixture(scope="module")
def old() -> rotamax.Model:
    return rotamax.train(TRAIN)


@pytest.fixture
def files(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, old: rotamax.Model) -> None:
    monkeypatch.chdir(tmp_path)
    TRAIN.to_csv("train.csv", index=False)
    TEST.to_csv("test.csv", index=False)
    pd.DataFrame(MAP.items(), columns=["old", "new"]).to_csv("map.csv", index=False)
    old.save("old")


def test_rows_with_old_labels_give_the_model_of_renamed_rows() -> None:
    mixed = pd.concat([TRAIN[:1000], renamed(TRAIN[1000:])])
    expected = rotamax.train(renamed(TRAIN))
    assert rotamax.train(mixed, label_map=MAP).fingerprint == expected.fingerprint
    matrix = np.random.default_rng(0).random((3000, 4))
    expected = rotamax.train(matrix, renamed(TRAIN).label)
    assert rotamax.train(matrix, TRAIN.label, label_map=MAP).fingerprint == expected.fingerprint


def test_evaluate_renames_the_answers_and_adds_merged_probabilities(old: rotamax.Model) -> None:
    labels, probabilities = old.predict(TEST, top=12)
    is_true = pd.DataFrame(labels).replace(MAP).to_numpy() == renamed(TEST)[["label"]].to_numpy()
    for rows in TEST, renamed(TEST):
        report = old.evaluate(rows, label_map=MAP)
        assert report["top1"] == is_true[:, 0].mean()
        assert report["top5"] == is_true[:, :5].any(axis=1).mean()
        losses = -np.log((probabilities * is_true).sum(axis=1))
        assert report["log_loss"] == pytest.approx(losses.mean(), rel=1e-4)
    classes = old.evaluate_per_class(TEST, label_map=MAP)
    assert {it["label"] for it in classes} == set(renamed(TEST).label)
    assert sum(it["predicted"] for it in classes) == len(TEST)
    assert sum(it["recall"] * it["rows"] for it in classes) == pytest.approx(is_true[:, 0].sum())


def test_compare_gives_one_verdict_for_old_and_new_test_labels(old: rotamax.Model) -> None:
    new = rotamax.train(renamed(TRAIN))
    found, other = (old.compare(new, rows, label_map=MAP) for rows in (TEST, renamed(TEST)))
    assert found["test"] == other["test"] and found["test"]["passes"]
    assert abs(found["test"]["top1"]["change"]["value"]) < 0.02
    assert found["test"]["changed"]["value"] < 0.1
    assert found["classes_added"] == found["classes_gone"] == []
    assert old.compare(rotamax.train(TRAIN, label_map=MAP), TEST)["test"] == found["test"]


def accuracy(model: rotamax.Model, rows: pd.DataFrame) -> float:
    return float(np.mean(model.predict(rows).labels[:, 0] == rows.label))


def test_the_old_models_map_renames_rows_but_not_the_new_models_answers(old: rotamax.Model) -> None:
    mapped = rotamax.train(TRAIN, label_map=MAP)
    found = mapped.compare(rotamax.train(renamed(TRAIN)), TEST)["test"]
    assert found["passes"] and found["top1"]["new"]["value"] == accuracy(mapped, renamed(TEST))
    found = mapped.compare(old, renamed(TEST))["test"]
    assert "top1" in found["worse"]
    assert found["top1"]["new"]["value"] == accuracy(old, renamed(TEST))
    found = mapped.compare(old, TEST)["test"]
    assert not found["passes"] and "train it with that map" in found["cannot_tell"]


def test_a_merge_that_is_undone_is_not_made_again(old: rotamax.Model) -> None:
    merged = rotamax.train(TRAIN, label_map={"k1": "k2"})
    found = merged.compare(old, TEST)["test"]
    shares = [found["top1"][side]["value"] for side in ("old", "new")]
    assert found["passes"] and shares == [accuracy(merged, TEST), accuracy(old, TEST)]


def test_a_forgotten_merge_lets_no_worse_model_pass() -> None:
    labels = np.array(list("aaaabbbbcccccccccc"))
    merged = rotamax.train(np.eye(18), labels, label_map={"a": "b"}, C=2)
    worse = rotamax.train(np.eye(18), ["c", *labels[1:]], C=10)
    rows = np.tile(np.eye(18), (100, 1)), np.tile(labels, 100)
    found = merged.compare(worse, *rows)["test"]
    assert not found["passes"] and "if that still holds" in found["cannot_tell"]
    assert merged.compare(worse, *rows, label_map={"a": "a"})["test"]["passes"]


@pytest.mark.filterwarnings("ignore:cannot tell")
@pytest.mark.parametrize("given", [None, {"k9": "k9 renamed"}])
def test_a_forgotten_merge_is_judged_as_if_its_map_were_given(given: dict[str, str] | None) -> None:
    merges = {"k0": "k5", "k1": "k5", "k2": "k7"}
    merged = rotamax.train(TRAIN, label_map=merges)
    reasons = set()
    for rows in np.geomspace(40, 3000, 24, dtype=int):
        new = rotamax.train(TRAIN[:rows])
        expected = merged.compare(new, TEST, label_map=merges | (given or {}))["test"]
        assert merged.compare(new, TEST, label_map=given)["test"]["passes"] == expected["passes"]
        reasons.add(tuple(expected["worse"]))
    assert reasons >= {(), ("log_loss",)}


@pytest.mark.filterwarnings("ignore:cannot tell")
def test_a_large_forgotten_merge_has_the_figures_of_its_map() -> None:
    labels = [f"c{it}" for it in range(40)] + ["last"] * 10
    merges = dict.fromkeys(labels[1:40], "c0")
    merged = rotamax.train(np.eye(50), labels, label_map=merges, C=2)
    worse = rotamax.train(np.eye(50), [*labels[:-2], "c0", "c0"], C=10)
    rows = np.tile(np.eye(50), (40, 1)), np.tile(labels, 40)
    top1 = merged.compare(worse, *rows, label_map=merges)["test"]["top1"]
    shown = f"from {top1['old']['value']:.2%} to {top1['new']['value']:.2%}."
    assert shown in str(merged.compare(worse, *rows))


def test_the_nodes_also_judge_under_the_old_map(files: None, tidy_cluster: Path) -> None:
    labels = list("aaaabbbbcccccccccc")
    rotamax.train(np.eye(18), labels, label_map={"a": "b"}, C=2, out="merged")
    rotamax.train(np.eye(18), ["c", *labels[1:]], C=10, out="new")
    Path("test.svm").write_text("".join(f"{it} {n}:1\n" for n, it in enumerate(labels)) * 100)
    compare = "compare", "./merged", "./new", Path("test.svm").resolve()
    found = command(*compare, "--shared", "--cluster", tidy_cluster)["test"]
    assert found == command(*compare)["test"] and "if that still holds" in found["cannot_tell"]


def test_a_rename_without_a_map_lets_no_worse_model_pass(old: rotamax.Model) -> None:
    assert old.compare(rotamax.train(renamed(TRAIN)), renamed(TEST))["test"]["passes"]
    for rows in TRAIN[:40], TRAIN[TRAIN.label != "k0"]:
        assert not old.compare(rotamax.train(renamed(rows)), renamed(TEST))["test"]["passes"]


def test_a_split_that_no_model_can_learn_does_not_stop_the_gate(old: rotamax.Model) -> None:
    def split(rows: pd.DataFrame) -> pd.DataFrame:
        moves = rows.label.isin(["k0", "k1", "k2"]) & (rows.index % 3 > 0)
        return rows.assign(label=rows.label.mask(moves, rows.label + " large"))

    found = old.compare(rotamax.train(split(TRAIN)), split(TEST))["test"]
    assert found["top1"]["change"]["low"] > 0.02 and found["log_loss"]["change"]["low"] > 0.04
    assert found["passes"]


def test_tune_undoes_a_merge_as_train_does(files: None) -> None:
    command("train", "train.csv", "--label-map", "map.csv", "--out", "merged")
    Path("undo.csv").write_text("k1,k1\n")
    job = "train.csv", "--warm-start", "merged", "--label-map", "undo.csv", "--out", "tuned"
    command("tune", *job, "--validation", "test.csv", "--try", "C=3,10")
    assert "k1" in rotamax.Model.load("tuned").labels


def test_earlier_maps_are_inherited_as_a_parents_is(files: None) -> None:
    for name, text in ("gone", "cups,mugs"), ("undo", "k1,k1"), ("own", "tableware,dishes"):
        Path(name).write_text(text)
    earlier = [f"--earlier-label-map={it}" for it in ("gone", "map.csv", "undo")]
    command("train", "train.csv", earlier[0], "--no-save")
    found = command("train", "train.csv", *earlier, "--label-map", "own", "--no-save")
    whole = {"k0": "Mugs, tall", "k3": "dishes", "k4": "dishes"}
    assert found["fingerprint"] == rotamax.train(TRAIN, label_map=whole).fingerprint
    in_python = rotamax.train(TRAIN, earlier_label_map=["gone", MAP, "undo"], label_map="own")
    assert in_python.fingerprint == found["fingerprint"]


def test_a_warm_start_takes_no_map_from_stored_data_unasked(
    files: None, tidy_cluster: Path
) -> None:
    client = rotamax.Client(tidy_cluster)
    parent = client.submit("train.csv", wait=True)
    stored = client.submit("test.csv", warm_start=parent, label_map=MAP, wait=True)
    with pytest.raises(BadInputError, match="label.map"):
        client.submit(data_of=stored, warm_start=parent)
    client.submit(data_of=stored, warm_start=parent, label_map=MAP, wait=True)


def test_a_warm_start_inherits_renamed_classes(files: None, tidy_cluster: Path) -> None:
    # The step is too small to learn anything, so all that the child knows is inherited.
    job = ["train.csv", "--warm-start", "./old", "--epochs", 1, "--step", 1e-6]
    job += ["--label-map", "map.csv"]
    fingerprint = command("train", *job, "--out", "new")["fingerprint"]
    classes = command("evaluate", "new", "test.csv", "--per-class")["classes"]
    recalls = {it["label"]: it["recall"] for it in classes}
    assert recalls["Mugs, tall"] > 0.8 and recalls["tableware"] > 0.4
    assert (
        command("submit", *job, "--wait", "--cluster", tidy_cluster)["fingerprint"] == fingerprint
    )
    assert command("audit", "new", "train.csv", "--warm-start", "old")["passed"]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_map_is_read_as_a_spreadsheet_saves_it(files: None, encoding: str) -> None:
    expected = command("evaluate", "old", "test.csv", "--label-map", "map.csv")
    text = 'k0,"Mugs, tall"\r\nk1, k2\r\nk2,k2\r\nk3,tableware\r\nk4,tableware\r\nk1,k2\r\n,\r\n'
    Path("saved.csv").write_bytes(text.encode(encoding))
    assert command("evaluate", "old", "test.csv", "--label-map", "saved.csv") == expected


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("a,b\na,c\n", "`a` two new names"),
        ("a,a\na,c\n", "`a` two new names"),
        ("a,b\nb,c\n", "`b` has two meanings"),
        ("a,\n", "empty label"),
        ("a,b\nc;d\n", "map.csv:2: .* a comma"),
        ('old,new\na,"b\nc,d\n', "map.csv:2: a quote"),
    ],
)
def test_an_unclear_map_is_refused(files: None, old: rotamax.Model, text: str, cause: str) -> None:
    Path("map.csv").write_text(text)
    with pytest.raises(BadInputError, match=cause):
        old.evaluate(TEST, label_map="map.csv")


def test_a_map_that_matches_no_label_is_noticed(old: rotamax.Model) -> None:
    new = rotamax.train(renamed(TRAIN))
    for parent in None, old:
        with pytest.raises(BadInputError, match="matches no label"):
            rotamax.train(TRAIN, label_map={"cups": "mugs"}, warm_start=parent)
    with pytest.raises(BadInputError, match="`K3` where the label is `k3`"):
        rotamax.train(TRAIN, label_map={"K3": "k4"})
    # A map may outlive its old names, and an inherited one its new names too.
    mapped = rotamax.train(renamed(TRAIN), label_map=MAP)
    rotamax.train(
        TRAIN[~TRAIN.label.isin([*MAP, *MAP.values()])], warm_start=mapped, new_rows="replace"
    )
    with pytest.raises(BadInputError, match="matches no label"):
        rotamax.train(TRAIN, label_map={"cups": "mugs"}, warm_start=mapped)
    with pytest.raises(BadInputError, match="matches no label"):
        old.evaluate(TEST, label_map={"cups": "mugs"})
    with pytest.raises(BadInputError, match="`K3` where the label is `k3`"):
        old.compare(new, TEST, label_map={"K3": "tableware"})
    # Here only the rows have the old names.
    assert new.evaluate(TEST, label_map=MAP) == new.evaluate(renamed(TEST))
