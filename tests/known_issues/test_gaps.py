"""Rows that lack a part of the model get true probabilities, and so do those that have them all."""

from collections.abc import Callable

import numpy as np
import pytest

from . import known_issue, symptom
from .clusters import LocalCluster, attempt, run
from .drawn import Table, quality, split, take, texts, train, vectors


def texts_with_their_vectors() -> tuple[Table, Table]:
    table = texts(12_000, 20, 0.25)
    topics = [[int(word[1:]) // 100 for word in text.split()] for text in table["text"]]
    counts = np.array([np.bincount(row, minlength=40)[:20] for row in topics]) + 0.1
    return split(table | {"vector": counts}, 8000)


def assert_each_kind_of_row_is_calibrated(model: str, new: Table) -> None:
    for gap in {}, {"vector": np.nan * new["vector"]}, {"text": np.full(len(new["text"]), "")}:
        assert abs(quality(model, new | gap).excess) < 0.05, list(gap)


@pytest.mark.parametrize("share", [0, 0.02, 0.5, 0.95])
def test_whatever_share_of_the_rows_lack_the_vector(share: float) -> None:
    known, new = texts_with_their_vectors()
    known["vector"][: int(8000 * share)] = np.nan
    assert_each_kind_of_row_is_calibrated(train(known), new)


def test_a_warm_start_keeps_the_factors() -> None:
    known, new = texts_with_their_vectors()
    known["vector"][::50] = np.nan
    parent = train(take(known, slice(7850)), out="parent")
    assert_each_kind_of_row_is_calibrated(train(known, "--warm-start", parent), new)


def test_rows_without_the_vector_may_have_poorer_texts() -> None:
    known, new = texts_with_their_vectors()
    poor = texts(12_000, 20, 0.1, seed=1) | {"vector": np.full((12_000, 20), np.nan)}
    both = {name: np.concatenate([known[name], poor[name][:4000]]) for name in known}
    assert abs(quality(train(both), take(poor, slice(4000, None))).excess) < 0.05
    assert abs(quality("model", new).excess) < 0.05


def with_a_broad_class(rows: int) -> Table:
    """Class 0 has an eighth of the rows, and its texts have any rare words."""
    table, draw = texts(rows, 60, 0.6), np.random.default_rng(1)
    is_broad = (draw.random(rows) < 0.11) | (table["label"] == 0)
    rare = [" ".join(f"r{it}" for it in row) for row in draw.integers(3000, size=(rows, 5))]
    label = np.where(is_broad, 0, table["label"])
    return {"label": label, "text": np.where(is_broad, rare, table["text"])}


@pytest.mark.parametrize("other", ["nothing", "vector", "town", "price", "text2"])
def test_a_broad_class_does_not_take_the_rows_that_lack_their_text(other: str) -> None:
    table, draw = with_a_broad_class(12_000), np.random.default_rng(2)
    label = table["label"]
    hint = np.where(draw.random(len(label)) < 0.5, label // 3, draw.integers(20, size=len(label)))
    others = {
        "town": hint,
        "price": vectors(label, 1, 2)[:, 0],
        "vector": vectors(label, 16, 0.3),
        "text2": np.array([f"h{it} n{draw.integers(50)}" for it in hint]),
    }
    known, new = split(table | {name: it for name, it in others.items() if name == other}, 9000)
    known["text"][:3] = ""
    model = train(known)
    found, of_unknown = (quality(model, new | {"text": np.full(3000, it)}) for it in ("", "qqq"))
    # The classes' frequencies alone give a loss of 3.95.
    assert found == of_unknown and found.log_loss < 4
    assert abs(found.excess) <= 0.1


def test_blank_rows_keep_the_class_that_they_had_in_training() -> None:
    known, _ = split(with_a_broad_class(9000), 9000)
    known["text"][:60], known["label"][:60] = "", 7
    found = quality(train(known), take(known, slice(60)))
    assert found.top1 == 1 and found.excess > -0.1


@pytest.mark.parametrize("rows", [9000, 60_000])
def test_a_text_makes_up_for_a_missing_one_that_repeats_it(rows: int) -> None:
    table = texts(rows + 3000, 60, 0.3)
    known, new = split(table | {"text2": table["text"]}, rows)
    found = quality(train(known), new | {"text2": np.full(3000, "")})
    assert abs(found.excess) < 0.1, found


@pytest.mark.parametrize("rows", [5000, 60_000])
def test_the_factors_of_texts_reach_every_form_of_the_model(
    rows: int, local_cluster: Callable[..., LocalCluster]
) -> None:
    table = texts(rows + 4000, 60, 0.3)
    table |= {"text2": table["text"], "vector": vectors(table["label"], 8, 0.2)}
    known, new = split(table, rows + 1000)
    new["text2"] = np.full(3000, "")
    found = quality(train(take(known, slice(rows)), out="parent"), new)
    assert abs(found.excess) < 0.07
    run("compact", "parent", "--prune", 0, "--out", "parent.rmx")
    assert quality("parent.rmx", new).log_loss == pytest.approx(found.log_loss, rel=0.02)
    added = ["--warm-start", "parent", "--new-rows", "add"]
    assert abs(quality(train(take(known, slice(rows, None)), *added), new).excess) < 0.07
    job = local_cluster(nodes=2).run("submit", "train.parquet", *added, "--wait")
    assert job["fingerprint"] == run("train", "train.parquet", *added, "--no-save")["fingerprint"]


def test_the_laps_fit_a_factor_for_each_choice_of_texts_and_vectors(
    local_cluster: Callable[..., LocalCluster],
) -> None:
    table = texts(63_000, 60, 0.3)
    hint = np.where(np.random.default_rng(1).random(63_000) < 0.5, table["label"] // 3, 0)
    table |= {"text2": table["text"], "town": hint, "vector": vectors(table["label"], 8, 0.6)}
    known, new = split(table, 60_000)
    # Its laps are split, so their parts carry the losses.
    model, empty = train(known, "--part-rows", 10_000), np.full(3000, "")
    for gap in {}, {"text": empty}, {"text": empty, "text2": empty}:
        for vector in new["vector"], np.nan * new["vector"]:
            found = quality(model, new | gap | {"vector": vector})
            assert abs(found.excess) < 0.07, (list(gap), vector[0], found)
    job = ["train.parquet", "--text-column", "text", "--text-column", "text2", "--ngrams", 1]
    job += ["--category-column", "town", "--vector-column", "vector", "--part-rows", 10_000]
    expected = run("train", *job, "--no-save")["fingerprint"]
    assert local_cluster(nodes=2).run("submit", *job, "--wait")["fingerprint"] == expected


def test_a_row_may_lack_one_of_its_joined_texts(local_cluster: Callable[..., LocalCluster]) -> None:
    table = texts(9000, 60, 0.3)
    words = [text.split() for text in table["text"]]
    table |= {
        "text": np.array([" ".join(it[:2]) for it in words]),
        "text2": np.array([" ".join(it[2:]) for it in words]),
    }
    known, new = split(table, 6000)
    joined = ["--join-text", "text", "--join-text", "text2"]
    model = train(known, *joined)
    for name in "text", "text2":
        found = quality(model, new | {name: np.full(3000, "")})
        assert abs(found.excess) < 0.08, (name, found)
    run("compact", model, "--prune", 0, "--out", "model.rmx")
    compact = quality("model.rmx", new | {"text2": np.full(3000, "")})
    assert compact.log_loss == pytest.approx(found.log_loss, rel=0.02)

    cluster = local_cluster(nodes=2)
    job = ["train.parquet", "--text-column", "text", "--text-column", "text2", "--ngrams", 1]
    trained = cluster.run("submit", *job, *joined, "--wait")
    assert trained["fingerprint"] == run("train", *job, *joined, "--no-save")["fingerprint"]
    on_the_cluster = cluster.run("evaluate", trained["job"], "test.parquet")
    assert on_the_cluster["log_loss"] == pytest.approx(found.log_loss, rel=1e-4)


@known_issue("rest-of-a-row-has-no-fitted-factor")
def test_a_vector_makes_up_for_one_of_the_joined_texts() -> None:
    table = texts(9000, 60, 0.5)
    table |= {"text2": texts(9000, 60, 0, seed=1)["text"]}
    topics = [[int(word[1:]) // 100 for word in text.split()] for text in table["text"]]
    counts = np.array([np.bincount(row, minlength=80)[:60] for row in topics])
    noise = np.random.default_rng(1).normal(size=counts.shape)
    known, new = split(table | {"vector": counts + 0.7 * noise}, 6000)
    model = train(known, "--join-text", "text", "--join-text", "text2")
    found = quality(model, new | {"text": np.full(3000, "")})
    symptom(abs(found.excess) > 0.1, str(found))


def towns(rows: int) -> Table:
    """Each of 50 towns has its own level of eight numbers, which hardly vary within it."""
    labels = np.random.default_rng(0).integers(50, size=rows)
    numbers = vectors(labels, 3, 12) @ np.random.default_rng(1).normal(size=(3, 8))
    numbers += np.random.default_rng(2).normal(size=numbers.shape)
    return {"label": labels} | {f"price{at}": column for at, column in enumerate(numbers.T)}


def without_cells(table: Table, count: int) -> Table:
    names = [name for name in table if name != "label"]
    ranks = np.random.default_rng(3).random((len(table["label"]), len(names))).argsort(axis=1)
    cells = {it: np.where(ranks[:, at] < count, np.nan, table[it]) for at, it in enumerate(names)}
    return table | cells


def test_a_row_of_a_solved_table_may_lack_any_number_of_cells() -> None:
    known, new = split(towns(3000), 1000)
    model = train(known)
    found = {count: quality(model, without_cells(new, count)) for count in (1, 4, 6, 8)}
    assert all(abs(it.excess) < 0.1 for it in found.values()), found
    assert found[4].top1 > 0.7 and found[8].log_loss < np.log(50) + 0.2, found


@pytest.mark.parametrize("rows", [3000, 200_000])
def test_a_table_that_takes_steps_allows_for_a_missing_cell(rows: int) -> None:
    numbers = np.random.default_rng(0).normal(size=(3, rows + 2000))
    prices = {f"price{at}": column for at, column in enumerate(numbers)}
    known, new = split({"label": (numbers.sum(axis=0) > 0).astype(int)} | prices, rows)
    assert abs(quality(train(known, "--epochs", 11), without_cells(new, 1)).excess) < 0.05


@known_issue("gap-for-a-reason-is-trusted")
def test_a_cell_that_some_classes_lacked_may_be_missing_by_chance() -> None:
    # The number that is left says little. Otherwise any model that doubts every gap would pass.
    labels = np.random.default_rng(5).integers(50, size=9000)
    numbers = vectors(labels, 3, 3) @ np.random.default_rng(1).normal(size=(3, 8))
    numbers += np.random.default_rng(2).normal(size=numbers.shape)
    numbers[(labels < 5) | (np.arange(9000) >= 3000), :7] = np.nan
    columns = {f"price{at}": column for at, column in enumerate(numbers.T)}
    known, new = split({"label": labels} | columns, 3000)
    by_chance = quality(train(known), new)
    for_the_reason = quality("model", take(new, new["label"] < 5))
    assert abs(for_the_reason.excess) < 0.15, for_the_reason
    symptom(by_chance.excess > 0.15, str(by_chance))


@pytest.mark.parametrize("name", ["price0", "town"])
def test_scoring_says_when_far_more_cells_are_empty_than_in_training(name: str) -> None:
    table = towns(3000) | {"town": np.random.default_rng(4).integers(5, size=3000).astype(float)}
    chance = np.random.default_rng(5).random(3000) < 0.3
    lacking = table | {name: np.where(table["label"] < 5, np.nan, table[name])}
    model = train(take(lacking, slice(2000)))
    for is_empty, warns in (False, False), (chance, True):
        rows = lacking | {name: np.where(is_empty, np.nan, lacking[name])}
        quality(model, take(rows, slice(2000, None)))
        columns = run("evaluate", model, "test.parquet")["unseen"]
        assert [it["column"] for it in columns if it["warning"]] == [name] * warns


def test_allowing_for_missing_cells_leaves_whole_rows_alone() -> None:
    draw, rows, shares = np.random.default_rng(1), 2300, 1 / np.arange(1, 81)
    labels = draw.choice(80, size=rows, p=shares / shares.sum())
    table = {
        "label": labels,
        "price0": draw.normal(size=rows) + 0.1 * (labels % 3),
        "price1": draw.lognormal(size=rows),
        "size": draw.integers(2, size=rows),
        "town": np.minimum(draw.geometric(0.5, size=rows), 8),
    }
    table["price1"][:61] = np.nan
    known, new = split(table, 300)
    # The columns say next to nothing, and a model without any allowance has 3.41.
    assert quality(train(known), new).log_loss < 3.5


def with_a_fitted_encoder(unseen_rows: int) -> tuple[Table, Table]:
    """All vectors have the same means, but those of the learnt rows lie far closer to them."""
    table = texts(12_000, 30, 0.3)
    is_learnt = np.arange(12_000) < 9000 - unseen_rows
    learnt, other = vectors(table["label"], 32, 1.5) / 1.5, vectors(table["label"], 32, 0.4)
    return split(table | {"vector": np.where(is_learnt[:, None], learnt, other)}, 9000)


def top1_of_the_text(known: Table, new: Table) -> float:
    return quality(train({name: known[name] for name in ("label", "text")}), new).top1


@known_issue("encoder-of-the-training-rows-takes-the-blend")
def test_an_encoder_that_has_learnt_the_training_rows_does_no_harm() -> None:
    known, new = with_a_fitted_encoder(0)
    alone, found = top1_of_the_text(known, new), quality(train(known), new)
    symptom(found.top1 < alone - 0.02 or found.excess > 0.1, f"{found}, against {alone}")


def test_rows_that_the_encoder_has_not_seen_can_weigh_it(
    local_cluster: Callable[..., LocalCluster],
) -> None:
    known, new = with_a_fitted_encoder(600)
    alone = top1_of_the_text(known, new)
    known["seller"] = np.where(np.arange(9000) < 8400, "fitted", "unseen")
    found = quality(train(known, "--calibration-group", "unseen"), new)
    assert found.top1 > alone + 0.05 and abs(found.excess) < 0.05, found

    columns = ["--text-column", "text", "--vector-column", "vector", "--group-column", "seller"]
    job = ["train.parquet", *columns, "--calibration-group"]
    expected = run("train", *job, "unseen", "--no-save")["fingerprint"]
    assert local_cluster(nodes=2).run("submit", *job, "unseen", "--wait")["fingerprint"] == expected
    refusal = attempt("train", *job, "unsen", "--no-save")
    assert refusal.status == 2 and "only 0 of" in refusal.error


def test_a_vector_that_displaces_a_telling_text_is_warned_of() -> None:
    known, _ = with_a_fitted_encoder(0)
    for vector, warns in (known["vector"], True), (vectors(known["label"], 16, 0.5), False):
        train(known | {"vector": vector})
        job = ["train.parquet", "--text-column", "text", "--vector-column", "vector"]
        warnings = run("train", *job, "--no-save")["warnings"]
        assert any("--calibration-group" in it for it in warnings) == warns
