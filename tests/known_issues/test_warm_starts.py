"""Cases in which a warm start learns less than a cold start."""

import shutil
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from sklearn.datasets import load_digits

from .clusters import LocalCluster, attempt, run
from .drawn import Table, quality, split, take, texts, train, vectors

ADD = ["--warm-start", "parent", "--new-rows", "add"]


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

    # Only a model that learns its rows by heart shows whether it has forgotten their old labels.
    terms = ["--ngrams", 2, "--char-ngrams", "2-4"]

    def top1(*options: object) -> float:
        run("train", "new.tsv", *terms, *options, "--threads", 2, "--out", "model")
        return float(run("evaluate", "model", "corrected.tsv")["top1"])

    run("train", "old.tsv", *terms, "--threads", 2, "--out", "parent")
    return top1("--warm-start", "parent"), top1()


def test_corrections_do_not_hide_among_new_rows() -> None:
    warm, cold = top1_on_corrected_rows(20_000, range(0, 20_000, 1001))
    assert warm == cold > 0.9


def test_rare_corrections_do_not_hide_in_large_data() -> None:
    warm, cold = top1_on_corrected_rows(300_000, range(2))
    assert warm == cold > 0.9


def test_rare_corrections_do_not_hide_among_very_many_new_rows() -> None:
    """The other rows all differ, and none has a feature of the two that are corrected."""
    for name, rows in ("old", range(6_000_000)), ("new", range(6_000_000, 6_720_000)):
        with open(f"{name}.svm", "w") as file:
            file.writelines(
                f"{it % 50} {it % 50}:1 {100 + it % 2999}:1 {4000 + it // 2999 % 1999}:1\n"
                for it in rows
            )
    for name, label in ("wrong", 7), ("corrected", 0):
        Path(f"{name}.svm").write_text(f"{label} 90:1 91:1 92:1\n" * 2)

    def top1(*options: object) -> float:
        run(
            "train",
            "old.svm",
            "new.svm",
            "corrected.svm",
            *options,
            "--threads",
            4,
            "--out",
            "model",
        )
        return float(run("evaluate", "model", "corrected.svm")["top1"])

    run("train", "old.svm", "wrong.svm", "--threads", 4, "--out", "parent")
    warm, cold = top1("--warm-start", "parent"), top1()
    assert warm == cold > 0.9


def assert_warm_is_as_good_as_cold(
    known: Table, new: Table, *options: object, adds_rows: bool = False
) -> None:
    cold = quality(train(known, *options), new)
    warm = quality(train(known, *options, *(ADD if adds_rows else ["--warm-start", "parent"])), new)
    assert warm.top1 >= cold.top1 - 0.01
    assert warm.log_loss <= 1.05 * cold.log_loss


@pytest.mark.parametrize("moved", [1.0, 0.8])
def test_rows_that_join_a_large_class_are_learnt(moved: float) -> None:
    table = texts(16_000, 40, 0.3)
    table["label"] = np.maximum(table["label"], 12)
    known, new = split(table, 8000)
    train(known, out="parent")
    known["label"][(known["label"] == 13) & (np.arange(8000) < 8000 * moved)] = 12
    new = take(new, new["label"] == 13)
    assert_warm_is_as_good_as_cold(known, new | {"label": new["label"] - 1})


def test_a_class_that_had_no_weight_is_learnt() -> None:
    known, new = split(texts(16_000, 40, 0.3), 8000)
    train(known, "--label-weight=3=0", out="parent")
    assert_warm_is_as_good_as_cold(known, take(new, new["label"] == 3))


def test_terms_that_the_parent_left_out_are_learnt() -> None:
    known, new = split(texts(14_000, 60, 0.3), 8000)
    train(known, "--min-count", 6, out="parent")
    assert_warm_is_as_good_as_cold(known, new, "--min-count", 1)


def test_another_encoder_is_noticed_in_new_rows() -> None:
    labels = np.random.default_rng(0).integers(600, size=14_000)
    train({"label": labels[:9000], "vector": vectors(labels[:9000], 64, 0.5)}, out="parent")
    table = {"label": labels[::-1], "vector": vectors(labels[::-1], 64, 0.5, seed=1)}
    assert_warm_is_as_good_as_cold(*split(table, 9000))


def test_a_stratified_half_keeps_the_parent_of_the_other() -> None:
    labels = (400 * np.random.default_rng(0).random(14_000) ** 1.5).astype(int)
    known, new = split({"label": labels, "vector": vectors(labels, 64, 0.5)}, 10_000)
    order = np.argsort(known["label"])
    train(take(known, order[::2]), out="parent")
    half = take(known, order[1::2])
    cold = quality(train(half), new)
    assert quality(train(half, "--warm-start", "parent"), new).top1 > cold.top1 + 0.03


def test_a_small_child_of_a_large_parent_is_not_too_sure() -> None:
    draw = np.random.default_rng(0)
    table = {name: draw.integers(20, size=25_000) for name in ("size", "town", "postcode")}
    scores = sum(0.6 * draw.normal(size=(20, 10))[values] for values in table.values())
    table["label"] = (scores + draw.gumbel(size=(25_000, 10))).argmax(axis=1)
    old, rest = split(table, 20_000)
    train(old, "--epochs", 11, out="parent")
    assert_warm_is_as_good_as_cold(*split(rest, 600), adds_rows=True)


def test_a_small_child_is_not_flattered_by_rows_that_its_parent_has_learnt() -> None:
    known, new = split(texts(14_000, 20, 0.2), 9000)
    train(known, out="parent")
    for new_rows in "add", "replace":
        child = train(take(known, slice(3000)), "--warm-start", "parent", "--new-rows", new_rows)
        assert quality(child, new).excess < 0.08


def test_a_child_with_six_times_the_rows_is_as_sure_as_a_cold_start() -> None:
    labels = np.random.default_rng(0).integers(50, size=17_000)
    known, new = split({"label": labels, "vector": vectors(labels, 64, 0.27)}, 12_000)
    train(take(known, slice(2000)), out="parent")
    assert abs(quality(train(known, "--warm-start", "parent"), new).excess) < 0.05


def test_a_chain_of_short_warm_starts_does_not_fall_behind() -> None:
    known, new = split(texts(40_000, 400, 0.5), 20_000)
    sizes = [int(20_000 / 1.03**weeks) for weeks in range(10, 0, -1)]
    train(take(known, slice(sizes[0])), out="parent")
    for rows in sizes[1:]:
        train(take(known, slice(rows)), "--warm-start", "parent", out="child")
        shutil.rmtree("parent")
        Path("child").rename("parent")
    assert_warm_is_as_good_as_cold(known, new)


@pytest.mark.parametrize("classes", [2, 10])
def test_a_few_new_rows_do_not_spoil_a_noisy_table(classes: int) -> None:
    draw = np.random.default_rng(0)
    table = {name: draw.integers(300, size=40_000) for name in ("town", "postcode")}
    scores = sum(draw.normal(size=(300, classes))[it] for it in table.values())
    table["label"] = (scores + draw.gumbel(size=(40_000, classes))).argmax(axis=1)
    train(take(table, slice(20_000)), out="parent")
    assert_warm_is_as_good_as_cold(*split(table, 20_600))


@pytest.mark.parametrize("seed", range(6))
def test_rows_from_its_own_encoder_can_be_added_to_a_small_weak_parent(seed: int) -> None:
    labels = np.arange(1200) % 20
    known, added = split({"label": labels, "vector": vectors(labels, 64, 0.08, seed)}, 200)
    train(added, "--warm-start", train(known, out="parent"), "--new-rows", "add")
    assert run("evaluate", "model", "train.parquet")["rows"] == 1000


def test_rows_from_another_encoder_cannot_be_added() -> None:
    labels = np.random.default_rng(0).integers(50, size=5000)
    text = texts(5000, 50, 0.3)["text"]
    table = {"label": labels, "text": text, "vector": vectors(labels, 64, 0.5)}
    train(take(table, slice(4500)), out="parent")
    train(take(table, slice(4500, None)), *ADD)
    train(take(table | {"vector": vectors(labels, 64, 0.5, seed=1)}, slice(4500, None)))
    refusal = attempt("train", "train.parquet", *ADD, "--no-save")
    assert refusal.status == 2 and "another encoder" in refusal.error


def test_a_cluster_adds_rows_and_says_why_it_drops_a_parent(
    local_cluster: Callable[..., LocalCluster],
) -> None:
    """The added rows lack a class, a town, and every price and vector."""
    table, draw = texts(3200, 30, 0.5), np.random.default_rng(0)
    table |= {"town": draw.integers(9, size=3200), "price": table["label"] + draw.normal(size=3200)}
    table["vector"] = vectors(table["label"], 16, 0.5)
    old, new = split(table, 3000)
    train(old, out="parent")
    new = take(new, (new["label"] != 3) & (new["town"] != 0))
    train(new | {name: np.nan * new[name] for name in ("price", "vector")}, *ADD)
    assert quality("model", old).top1 > quality("parent", old).top1 - 0.01
    assert run("audit", "model", "train.parquet", "--warm-start", "parent", "--blocks", "all")
    expected = run("train", "train.parquet", *ADD, "--no-save")
    cluster = local_cluster(nodes=2)
    job = cluster.run("submit", "train.parquet", *ADD, "--wait")
    assert job["fingerprint"] == expected["fingerprint"]
    assert job["shape"]["classes"] == 30 and job["findings"]["dropped_parent"] is None

    train(take(old, slice(1, None)))
    job = cluster.run("submit", "train.parquet", "--warm-start", "parent", "--wait")
    assert job["findings"]["dropped_parent"] == "lost_rows"
    status = attempt("status", job["job"], "--cluster", cluster.folder).output
    output = attempt("train", "train.parquet", "--warm-start", "parent", "--no-save").output
    assert all("starts cold: some of its rows were removed" in it for it in (status, output))


@pytest.mark.parametrize("terms", ["plain", "fine"])
def test_rows_that_the_parent_has_learnt_add_no_feature(terms: str) -> None:
    lines = [f"c{it % 7}\tthe <start> é{it % 11}, x-{it % 13} cup{it % 7}!\n" for it in range(500)]
    Path("old.tsv").write_text("".join(lines))
    Path("new.tsv").write_text("".join(lines[:100]))
    features = ["--ngrams", 3, "--char-ngrams", "2-3", "--terms", terms]
    parent = run("train", "old.tsv", *features, "--out", "parent")
    assert run("train", "new.tsv", *ADD, "--no-save")["features"] == parent["features"]


def test_a_new_class_among_dense_rows_needs_rows_of_all_the_others() -> None:
    pixels, labels = load_digits(return_X_y=True)
    table = take({"label": labels, "vector": pixels}, np.random.default_rng(0).permutation(1797))
    known, unseen = split(table, 1400)
    old, new = split(known, 700)
    unseen = take(unseen, unseen["label"] != 8)
    before = quality(train(take(old, old["label"] != 8), out="parent"), unseen).top1
    is_new = (new["label"] == 8) & (np.arange(700) < 150)
    assert (
        quality(train(take(new, is_new | (new["label"] != 8)), *ADD), unseen).top1 > before - 0.02
    )
    train(take(new, is_new | np.isin(new["label"], [3, 9])))
    refusal = attempt("train", "train.parquet", *ADD, "--no-save")
    assert refusal.status == 2 and "random sample" in refusal.error


@pytest.mark.parametrize("form", ["vector", "prices"])
def test_added_rows_of_few_classes_leave_the_others_alone(form: str) -> None:
    labels = np.random.default_rng(0).integers(12, size=9000)
    numbers = vectors(labels, 4, 1)
    prices = {f"price{at}": column for at, column in enumerate(numbers.T)}
    known, unseen = split(
        {"label": labels} | (prices if form == "prices" else {form: numbers}), 4000
    )
    old, new = split(known, 1000)
    before = quality(train(old, "--epochs", 11, out="parent"), unseen).top1
    for classes in [5], [1, 4, 7]:
        after = quality(train(take(new, np.isin(new["label"], classes)), *ADD), unseen).top1
        assert after > before - 0.01, classes
