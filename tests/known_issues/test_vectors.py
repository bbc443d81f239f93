"""Cases in which a model with vector columns is, or was, far less accurate than it could be."""

import json
from pathlib import Path

import numpy as np
import pytest

from .clusters import run
from .drawn import quality, split, take, train, vectors

VECTOR = ["--vector-column", "photo"]


def write_rows(name: str, rows: int, classes: int, encoder: int = 0, apart: float = 1.0) -> None:
    """Only `photo` says much about the label. Every encoder gives the same means and spreads."""
    centres = np.random.default_rng(0).normal(size=(classes, 32)) * apart
    draw = np.random.default_rng(rows)
    with Path(f"{name}.jsonl").open("w") as file:
        for label in (np.arange(rows) % classes).tolist():
            photo = centres[(label + encoder) % classes] + draw.normal(size=32)
            text = " ".join(f"w{word}" for word in draw.integers(300, size=6))
            vectors = {"photo": photo, "noise": draw.normal(size=256)}
            row = {key: it.round(2).tolist() for key, it in vectors.items()}
            print(json.dumps({"label": label, "text": text, **row}), file=file)


def top1(*options: object, out: str = "model") -> float:
    run("train", "train.jsonl", *options, "--threads", 2, "--out", out)
    return float(run("evaluate", out, "test.jsonl")["top1"])


def test_text_does_not_spoil_a_vector_on_few_rows() -> None:
    write_rows("train", 200, 10, apart=0.6)
    write_rows("test", 2000, 10, apart=0.6)
    alone, both = top1(*VECTOR), top1(*VECTOR, "--text-column", "text", "--ngrams", 1)
    assert both >= alone - 0.02


def test_a_useless_second_vector_does_not_spoil_the_first() -> None:
    write_rows("train", 4000, 50, apart=0.5)
    write_rows("test", 2000, 50, apart=0.5)
    alone, both = top1(*VECTOR), top1(*VECTOR, "--vector-column", "noise")
    assert both >= alone - 0.02


def test_a_warm_start_learns_a_new_embedding() -> None:
    for encoder, out in enumerate(["parent", "cold"]):
        write_rows("train", 4000, 50, encoder)
        write_rows("test", 2000, 50, encoder)
        cold = top1(*VECTOR, out=out)
    warm = top1("--warm-start", "parent")
    assert warm >= cold - 0.02


def test_vectors_of_uneven_length_are_learnt_as_well() -> None:
    write_rows("train", 4000, 200, apart=0.6)
    write_rows("test", 2000, 200, apart=0.6)
    even, random = top1(*VECTOR), np.random.default_rng(0)
    for path in Path("train.jsonl"), Path("test.jsonl"):
        rows = [json.loads(line) for line in path.read_text().splitlines()]
        for row in rows:
            row["photo"] = (random.lognormal() * np.array(row["photo"])).tolist()
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    uneven = top1(*VECTOR)
    assert uneven >= even - 0.02


@pytest.mark.parametrize(("classes", "signal"), [(2, 0.3), (5, 0.4), (20, 0.25)])
def test_uneven_lengths_do_no_harm_in_few_classes(classes: int, signal: float) -> None:
    labels = np.arange(7000) % classes
    even = vectors(labels, 64, signal)

    def log_loss(numbers: np.ndarray) -> float:
        known, new = split({"label": labels, "vector": numbers}, 4000)
        return quality(train(known), new).log_loss

    uneven = even * np.random.default_rng(1).lognormal(size=(7000, 1))
    assert log_loss(uneven) < 1.15 * log_loss(even)


def test_lengths_that_tell_the_label_are_kept() -> None:
    draw = np.random.default_rng(0)
    numbers = draw.normal(size=(7000, 20)) * draw.lognormal(size=(7000, 1))
    grades = np.searchsorted([-4, -1, 1, 4], numbers.sum(axis=1))
    known, new = split({"label": grades, "vector": numbers}, 4000)
    assert quality(train(known), new).top1 > 0.9


@pytest.mark.parametrize(("spread", "factor"), [(0.25, 5), (0.25, 0.2), (1, 500)])
def test_a_rare_class_is_told_by_its_length_among_uneven_ones(spread: float, factor: float) -> None:
    labels, is_rare = np.arange(30_000) % 10, np.arange(30_000) % 301 == 0
    factors = np.random.default_rng(1).lognormal(0, spread, 30_000) * np.where(is_rare, factor, 1)
    numbers = vectors(labels, 32, 0.6) * factors[:, None]
    known, new = split({"label": np.where(is_rare, 10, labels), "vector": numbers}, 15_000)
    assert quality(train(known), take(new, new["label"] == 10)).top1 > 0.6
    assert quality("model", new).top1 > 0.9


@pytest.mark.parametrize("columns", [8, 24, 100])
def test_a_common_level_does_not_hide_a_matrixs_detail(columns: int) -> None:
    labels = np.arange(8000) % 10
    levels = 50 * np.random.default_rng(1).lognormal(0, 0.7, (8000, 1))
    curves = vectors(labels, columns, 5 / columns**0.5) + levels
    known, new = split({"label": labels, "values": curves}, 5000)
    assert quality(train(known), new).top1 >= 0.9


def test_finely_split_laps_do_not_spoil_a_vector() -> None:
    run("synth", "--listings", "--whole", "--rows", 400_000, "--classes", 10_000, "--out", "data")
    job = ["data/train", "--label-column=category", "--vector-column=embedding", "--epochs", 3]
    run("train", *job, "--threads", 2, "--out", "usual")
    run("train", *job, "--threads", 2, "--part-rows", 100, "--out", "split")
    usual, split = (run("evaluate", it, "data/test.parquet")["top1"] for it in ("usual", "split"))
    assert split >= usual - 0.05


def test_separable_vectors_are_fitted() -> None:
    draw = np.random.default_rng(0)
    for name, count in ("train", 20_000), ("test", 3000):
        labels = draw.integers(12, size=count)
        vectors = np.exp(0.35 * labels[:, None] + draw.normal(0, 0.2, (count, 32))).round(3)
        rows = zip(labels.tolist(), vectors.tolist(), strict=True)
        lines = (json.dumps({"label": label, "photo": photo}) + "\n" for label, photo in rows)
        Path(f"{name}.jsonl").write_text("".join(lines))
    found = top1(*VECTOR)
    assert found >= 0.85, "each vector's sum gives its class"


def test_separable_vectors_among_many_classes() -> None:
    def top1_of_large_classes(small_classes: int) -> float:
        draw = np.random.default_rng(0)
        large, small = draw.integers(12, size=60_000), draw.integers(small_classes, size=60_000)
        levels = np.exp(0.35 * large[:, None] + draw.normal(0, 0.2, (60_000, 32)))
        numbers = np.r_[3 * vectors(small, 32, 4), levels]
        known, new = split({"label": np.r_[12 + small, large], "vector": numbers}, 115_000)
        return quality(train(known), new).top1

    unscreened = top1_of_large_classes(2000)
    for small_classes in 2100, 6000:
        assert top1_of_large_classes(small_classes) >= unscreened - 0.02


def test_large_screened_classes_have_settled_by_the_epoch_that_measures_the_blend() -> None:
    run("synth", "--listings", "--whole", "--rows", 1_200_000, "--classes", 2200, "--out", "data")
    job = ["data/train", "--label-column=category", "--vector-column=embedding", "--epochs", 3]
    *_, measured, last = run("train", *job, "--threads", 2, "--out", "model")["epochs"]
    assert measured["loss"] < 1.1 * last["loss"]
