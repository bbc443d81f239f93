"""Cases in which a warm start learns less than a cold start."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from known_issues import known_issue, symptom

from .clusters import run
from .drawn import Table, quality, split, take, texts, train, vectors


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


def test_rare_corrections_do_not_hide_in_large_data() -> None:
    warm, cold = top1_on_corrected_rows(300_000, range(2))
    assert warm == cold > 0.9


@known_issue("rare-corrections-hide-among-very-many-new-rows")
def test_rare_corrections_hide_among_very_many_new_rows() -> None:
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
    symptom(warm < cold - 0.1, f"top-1 on the corrected rows is {warm}, and {cold} if cold")


def assert_warm_is_as_good_as_cold(known: Table, new: Table, *options: object) -> None:
    cold = quality(train(known, *options), new)
    warm = quality(train(known, *options, "--warm-start", "parent"), new)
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
    train(old, out="parent")
    assert_warm_is_as_good_as_cold(*split(rest, 600))


def test_a_small_child_is_not_flattered_by_rows_that_its_parent_has_learnt() -> None:
    known, new = split(texts(14_000, 20, 0.2), 9000)
    train(known, out="parent")
    assert quality(train(take(known, slice(3000)), "--warm-start", "parent"), new).excess < 0.08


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
