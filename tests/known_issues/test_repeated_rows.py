"""Cases in which repeating the rows spoilt a model."""

import json
import re
from pathlib import Path

import numpy as np
import pytest

from .clusters import attempt, run, synth
from .drawn import quality, repeated, split, take, texts, train, vectors


def test_hundreds_of_copies() -> None:
    rows = synth("data", rows=1000, features=5000, classes=30)
    text = "".join(part.read_text() for part in sorted(rows.iterdir()))

    def log_loss(copies: int) -> float:
        Path("rows.svm").write_text(text * copies)
        run("train", "rows.svm", "--threads", 2, "--out", "model")
        return float(run("evaluate", "model", "data/test.svm")["log_loss"])

    once, repeated = log_loss(1), log_loss(200)
    assert repeated <= 1.1 * once


@pytest.mark.parametrize("counts", [[1, 2, 3, 4, 5], [1, 3, 3, 3], [1, 2, 4, 40]])
def test_uneven_copies_are_held_out_together(counts: list[int]) -> None:
    known, new = split(texts(9000, 20, 0.2), 4000)
    assert abs(quality(train(repeated(known, np.resize(counts, 4000))), new).excess) < 0.08


def test_variants_of_a_row_are_held_out_together() -> None:
    table = repeated(texts(7000, 20, 0.2), 3)
    known, new = split(table | {"size": np.resize(["S", "M", "L"], 21_000)}, 12_000)
    assert abs(quality(train(known), new).excess) < 0.08


def excess_on_orders(subject: str, other: str | None, *options: object) -> float:
    """Nothing predicts the label of a product that the model has not learnt."""
    draw = np.random.default_rng(0)
    labels = draw.integers(10, size=400)
    columns = texts(400, 10, 0.0, seed=1) | {"vector": vectors(labels, 200, 0.0)}
    orders = take({"label": labels, subject: columns[subject]}, draw.integers(400, size=8000))
    others = {"size": draw.integers(8, size=8000).astype(str), "weight": draw.uniform(1, 2, 8000)}
    known, new = split(orders | ({other: others[other]} if other else {}), 4000)
    return quality(train(known, *options), new).excess


@pytest.mark.parametrize("other", [None, "size", "weight"])
def test_orders_of_known_products_get_sure_answers(other: str | None) -> None:
    assert abs(excess_on_orders("text", other)) < 0.15


def test_the_user_can_tell_resampled_rows_from_recurring_ones() -> None:
    draw = np.random.default_rng(0)
    table = {name: draw.integers(100, size=5000) for name in ("size", "town", "postcode")}
    known, new = split(table | {"label": draw.integers(20, size=5000)}, 1000)
    resampled = take(known, draw.integers(1000, size=10_000))
    assert quality(train(resampled, "--copies", "artefacts"), new).excess < 0.15
    assert -excess_on_orders("vector", None, "--copies", "recurring") < 0.15


def test_the_guess_about_copies_is_printed_unless_the_user_has_said() -> None:
    train(repeated(texts(1000, 5, 0.3), 4))
    job = ["train", "train.parquet", "--text-column", "text", "--no-save"]
    assert run(*job)["findings"]["copies"] == {"percent_of_rows": 75, "percent_recurring": 0}
    assert "the guess is that they are artefacts" in attempt(*job).output
    assert run(*job, "--copies", "recurring")["findings"]["copies"] is None


def test_rows_of_a_group_are_held_out_together() -> None:
    """Each seller has one class, and words of its own, which say nothing of new sellers."""
    draw = np.random.default_rng(0)
    sellers = np.repeat(np.arange(800), 12)
    words = 6 * sellers[:, None] + draw.integers(6, size=(9600, 2))
    common = texts(9600, 10, 0.0)["text"]
    text = np.array([f"{it} s{a} s{b}" for it, (a, b) in zip(common, words, strict=True)])
    table = {"label": draw.integers(10, size=800)[sellers], "text": text}
    known, new = split(table, 6000)
    alone = quality(train(known), new).excess
    together = quality(train(known | {"seller": sellers[:6000]}), new).excess
    assert together < 0.05 < alone - 0.05
    assert run("audit", "model", "train.parquet", "--blocks", "all")


def test_a_join_with_counts_like_those_of_chance_is_not_far_too_sure() -> None:
    known, new = split(texts(9000, 20, 0.2), 4000)
    counts = np.random.default_rng(0).geometric(1 / 3, 4000)
    assert abs(quality(train(repeated(known, counts)), new).excess) < 0.12


def test_copies_of_vectors_do_no_harm() -> None:
    labels = np.arange(4500) % 10
    known, new = split({"label": labels, "vector": vectors(labels, 300, 0.15)}, 500)
    once, often = (quality(train(repeated(known, copies)), new) for copies in (1, 12))
    assert often.top1 > once.top1 - 0.03
    assert often.log_loss < 1.1 * once.log_loss


def test_copies_of_every_row_do_not_change_the_features() -> None:
    table = texts(1000, 5, 0.3)
    text = "".join(f"{it}\t{text}\n" for it, text in zip(*table.values(), strict=True))

    def terms(copies: int) -> list[str]:
        Path("rows.tsv").write_text(text * copies)
        run("train", "rows.tsv", "--epochs", 1, "--threads", 2, "--out", "model")
        return sorted(json.loads(Path("model/words.json").read_text()))

    assert terms(3) == terms(1001)


def serial_numbers_that_are_kept(
    copies: int | np.ndarray, *options: object, rows: int = 1000
) -> int:
    table = texts(rows, 5, 0.9)
    table["text"] = np.array([f"{it} serial{row}" for row, it in enumerate(table["text"])])
    train(repeated(table, copies), "--min-count", 2, *options)
    return len(re.findall(r"serial\d", Path("model/words.json").read_text()))


def test_copies_of_a_few_rows_keep_their_terms() -> None:
    assert serial_numbers_that_are_kept(50, rows=10) == 10


def test_only_copies_that_recur_count_towards_min_count() -> None:
    uneven = np.arange(1000) % 6 + 1
    assert serial_numbers_that_are_kept(uneven, "--copies", "artefacts") == 0
    assert serial_numbers_that_are_kept(uneven, "--copies", "recurring") == np.sum(uneven > 1)
    assert serial_numbers_that_are_kept(3, "--copies", "recurring") == 1000


def test_terms_with_one_key_stay_apart() -> None:
    """Rows that differ only in these two words must not pass for copies."""
    twins = ["fjhndpjnjncclhej", "kmncgnbnpfjbhhbj"]
    lines = [f"c{row % 3}\tred {twin} w{row % 5}\n" for twin in twins for row in range(40)]

    def fingerprint(*files: list[str]) -> str:
        paths = [Path(f"part-{number}.tsv") for number in range(len(files))]
        for path, its_lines in zip(paths, files, strict=True):
            path.write_text("".join(its_lines))
        return str(
            run("train", *paths, "--ngrams", 2, "--threads", 2, "--out", "model")["fingerprint"]
        )

    assert fingerprint(lines) == fingerprint(lines[::-1]) == fingerprint(lines[40:], lines[:40])
    terms = Path("model/words.json").read_text()
    assert all(f"red {twin}" in terms and f'{twin} w"' in terms for twin in twins)


@pytest.mark.parametrize("most_copies", [2, 4])
def test_artefacts_leave_the_expected_share_of_new_categories_alone(most_copies: int) -> None:
    draw = np.random.default_rng(0)
    known, new = split(texts(12_000, 20, 0.3) | {"town": draw.integers(4000, size=12_000)}, 8000)
    copies = draw.integers(2, most_copies + 1, size=8000)
    quality(train(repeated(known, copies), "--copies", "artefacts"), new)
    columns = run("evaluate", "model", "test.parquet")["unseen"]
    town = next(it for it in columns if it["column"] == "town")
    assert not town["warning"] and abs(town["share"] - town["expected"]) < 0.07, town
