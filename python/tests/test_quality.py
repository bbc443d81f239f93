"""The learner is softmax regression, and its defaults need no tuning."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from conftest import command
from scipy.special import softmax
from sklearn.datasets import dump_svmlight_file, load_digits, load_iris, load_wine
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import log_loss
from sklearn.utils.class_weight import compute_sample_weight

from rotamax import SoftmaxClassifier


def objective(model, X, y, C, weights):
    loss = log_loss(y, model.predict_proba(X), sample_weight=weights)
    return loss + np.square(model.coef_, dtype=float).sum() / (2 * C * weights.sum())


def converged(X, y, C, weights):
    model = LogisticRegression(C=C, tol=1e-9, max_iter=5000).fit(X, y, sample_weight=weights)
    return objective(model, X, y, C, weights)


def test_a_long_run_reaches_scikit_learns_objective(tmp_path):
    X, y = load_digits(return_X_y=True)
    X, data, model = X / 16, tmp_path / "digits.svm", tmp_path / "model"
    dump_svmlight_file(X, y, str(data))
    command("train", data, "--exact", "-C", 1, "--epochs", 2000, "--threads", 1, "--out", model)
    best = converged(X, y, 1, np.ones(len(y)))
    assert command("evaluate", model, data)["objective"] == pytest.approx(best, rel=1e-3)


@pytest.mark.parametrize(("load", "allowance"), [(load_iris, 0.005), (load_wine, 0.06)])
def test_unscaled_columns_reach_it_too_with_coefficients_in_their_units(load, allowance):
    X, y = load(return_X_y=True)
    ours = SoftmaxClassifier(exact=True, C=1, epochs=100).fit(X, y)
    best = LogisticRegression(C=1, solver="newton-cg", tol=1e-9, max_iter=5000).fit(X, y)
    found, wanted = (objective(model, X, y, 1, np.ones(len(y))) for model in (ours, best))
    assert found == pytest.approx(wanted, rel=allowance)
    by_hand = softmax(X @ ours.coef_.T + ours.intercept_, axis=1)
    assert by_hand == pytest.approx(ours.predict_proba(X), abs=1e-4)


def test_weights_mean_what_they_mean_in_scikit_learn(catalogue):
    X, y = catalogue.X[:1500], catalogue.y[:1500]
    X.indices, X.indptr = X.indices.astype(np.int32), X.indptr.astype(np.int32)
    own = np.random.default_rng(0).uniform(0, 4, len(y))
    for options, fitting, weights in [
        ({}, {"sample_weight": own}, own),
        ({"class_weight": "balanced"}, {}, compute_sample_weight("balanced", y)),
    ]:
        model = SoftmaxClassifier(exact=True, C=3, epochs=1000, **options).fit(X, y, **fitting)
        best = converged(X, y, 3, weights)
        assert objective(model, X, y, 3, weights) == pytest.approx(best, rel=1e-3)


@pytest.fixture(scope="module")
def wordnet(tmp_path_factory):
    root = tmp_path_factory.mktemp("datasets")
    maker = Path(__file__).parents[2] / "benches" / "datasets"
    subprocess.run([sys.executable, maker, root, "wordnet"], check=True)
    return root / "wordnet"


def top1(train, test, *options):
    report = command("train", train, "--validation", test, "--no-save", *options)
    return report["epochs"][-1]["validation"]["top1"]


@pytest.fixture(scope="module")
def plain_top1(wordnet):
    command("train", wordnet / "train.svm", "-C", 30, "--out", wordnet / "model")
    return command("evaluate", wordnet / "model", wordnet / "test.svm")["top1"]


def test_wordnet(plain_top1):
    assert plain_top1 >= 0.525


def test_wordnet_with_the_exact_recipe(wordnet, tmp_path):
    command("train", wordnet / "train.svm", "--exact", "-C", 30, "--out", tmp_path)
    assert command("evaluate", tmp_path, wordnet / "test.svm")["top1"] >= 0.525
    assert command("evaluate", tmp_path, wordnet / "train.svm")["objective"] <= 0.795


def test_wordnet_as_raw_counts(wordnet):
    assert top1(wordnet / "train.counts.svm", wordnet / "test.counts.svm", "-C", 1) >= 0.49


def test_wordnet_as_raw_text(wordnet):
    assert top1(wordnet / "train.tsv", wordnet / "test.tsv", "-C", 30) >= 0.525


def sort_by_label(lines):
    lines.sort(key=lambda line: int(line.split()[0]))


def scale_a_few_rows(lines):
    for row in range(0, len(lines), 10_000):
        label, *pairs = lines[row].split()
        scaled = (f"{i}:{float(x) * 1000}" for i, x in (pair.split(":") for pair in pairs))
        lines[row] = " ".join([label, *scaled])


def lengthen_a_few_rows(lines):
    for row in range(0, len(lines), 10_000):
        features = np.sort(np.random.default_rng(row).choice(45_000, 10_000, replace=False))
        lines[row] = " ".join([lines[row].split()[0], *(f"{i + 1}:1" for i in features)])


@pytest.mark.parametrize(
    ("spoil", "allowance"),
    [(sort_by_label, 0.005), (scale_a_few_rows, 0.01), (lengthen_a_few_rows, 0.01)],
)
def test_awkward_rows_need_no_tuning(wordnet, plain_top1, spoil, allowance, tmp_path):
    lines = (wordnet / "train.svm").read_text().splitlines()
    spoil(lines)
    (tmp_path / "spoilt.svm").write_text("\n".join(lines))
    found = top1(tmp_path / "spoilt.svm", wordnet / "test.svm", "-C", 30)
    print(f"top-1 is {found:.2%}, against {plain_top1:.2%}")
    assert abs(found - plain_top1) < allowance


def test_a_raw_price_beside_the_words_needs_no_tuning(wordnet, plain_top1, tmp_path):
    random = np.random.default_rng(0)
    for name in ("train.svm", "test.svm"):
        lines = (wordnet / name).read_text().splitlines()
        priced = (f"{line} 99999:{random.lognormal(2, 1):.2f}\n" for line in lines)
        (tmp_path / name).write_text("".join(priced))
    assert top1(tmp_path / "train.svm", tmp_path / "test.svm") > plain_top1 - 0.01
