"""A few odd rows must not decide how the rest are learnt, nor the many whether the few are."""

import numpy as np
import pytest

from .drawn import Table, quality, split, take, texts, train, vectors


@pytest.mark.parametrize("column", ["text", "vector"])
def test_a_heavy_row_does_not_starve_the_others(column: str) -> None:
    table = texts(8000, 30, 0.4)
    table["vector"] = vectors(table["label"], 64, 0.6)
    known, new = split({name: table[name] for name in ("label", column)}, 4000)
    heavy = known | {"weight": np.r_[1e6, np.ones(3999)]}
    assert quality(train(heavy), new).top1 > quality(train(known), new).top1 - 0.05


@pytest.mark.parametrize("by_label", [True, False])
def test_heavy_classes_do_not_starve_the_others(by_label: bool) -> None:
    known, new = split(texts(12_000, 6, 0.5), 6000)
    if by_label:
        model = train(known, *(f"--label-weight={label}=300" for label in range(4)))
    else:
        model = train(known | {"weight": np.where(known["label"] < 4, 300.0, 1.0)})
    assert quality(model, take(new, new["label"] >= 4)).top1 > 0.8


@pytest.mark.parametrize(("share", "weight"), [(0.15, 1e-6), (0.5, 1e-3), (0.8, 1e-4), (0.8, 0)])
def test_nearly_weightless_rows_do_not_spoil_the_others(share: float, weight: float) -> None:
    labels = np.arange(9000) % 30
    known, new = split({"label": labels, "vector": vectors(labels, 64, 0.35)}, 4000)
    is_light = np.arange(4000) < 4000 * share
    without = quality(train(take(known, ~is_light)), new).top1
    weighted = known | {"weight": 70 * np.where(is_light, weight, 1.0)}
    assert quality(train(weighted), new).top1 > without - 0.02


@pytest.mark.parametrize("column", ["text", "vector"])
@pytest.mark.parametrize("share", [0.15, 0.5])
def test_rows_of_a_hundredth_cost_the_others_nothing(column: str, share: float) -> None:
    known, new = split(with_one_column(column), 4000)
    is_light = np.arange(4000) < 4000 * share
    without = quality(train(take(known, ~is_light)), new).top1
    weighted = known | {"weight": np.where(is_light, 0.01, 1.0)}
    assert quality(train(weighted), new).top1 > without - 0.01


@pytest.mark.parametrize("column", ["text", "vector"])
@pytest.mark.parametrize(("decay", "allowed"), [(5, 0.04), (20, 0.07)])
def test_old_rows_still_teach_when_weights_decay(column: str, decay: float, allowed: float) -> None:
    known, new = split(with_one_column(column), 4000)
    weighted = known | {"weight": np.exp(-np.linspace(0, decay, 4000))}
    assert quality(train(weighted), new).top1 > quality(train(known), new).top1 - allowed


def test_heavy_rows_outvote_light_ones_that_contradict_them() -> None:
    known, new = split(texts(9000, 10, 0.7), 6000)
    is_old = np.arange(6000) < 3600
    known["label"] = (known["label"] + is_old) % 10
    assert quality(train(known | {"weight": np.where(is_old, 0.01, 1.0)}), new).top1 > 0.95


def with_one_column(column: str) -> Table:
    table = texts(12_000, 30, 0.4)
    table["vector"] = vectors(table["label"], 64, 0.35)
    return {name: table[name] for name in ("label", column)}


@pytest.mark.parametrize(("filler", "share"), [(0, 0.002), (0, 0.05), (0, 0.3), (9999, 0.005)])
def test_rows_without_a_year_do_not_hide_the_others_years(filler: int, share: float) -> None:
    draw = np.random.default_rng(0)
    labels = draw.integers(12, size=9000)
    flags = draw.random((9000, 200)) < np.where(
        np.arange(200) // 50 == labels[:, None] // 3, 0.1, 0.005
    )
    years = draw.normal(1960 + 15 * (labels % 3), 4).round()
    known, new = split({"label": labels, "values": np.c_[flags, years]}, 6000)
    whole = quality(train(known), new).top1
    known["values"][: int(6000 * share), -1] = filler
    assert quality(train(known), new).top1 > whole - 0.03 - share / 4
    if filler == 0:
        new["values"][:, -1] = 0
        assert quality("model", new).top1 > 0.3, "the flags still give the family"


def test_a_vector_that_few_rows_have_is_judged_on_those() -> None:
    table = texts(43_000, 20, 0.1)
    known, new = split(table | {"vector": vectors(table["label"], 32, 1.2)}, 40_000)
    known["vector"][300:] = np.nan
    assert quality(train(known), new).top1 > 0.9


def test_a_rare_class_is_learnt_in_split_laps_of_dense_data() -> None:
    labels = np.r_[np.arange(799_900) % 4, np.full(2100, 4)]
    values = np.c_[vectors(labels, 10, 0), vectors(labels, 10, 0.5, seed=1)]
    values[labels == 4, :10] += 1.8
    known, new = split({"label": labels, "values": values}, 800_000)
    whole = quality(train(known, "--part-rows", 10**7), new).top1
    assert quality(train(known), new).top1 > whole - 0.1
