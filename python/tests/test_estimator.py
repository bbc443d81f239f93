import gc
import os
import pickle
import signal
import tempfile
import threading
import time

import numpy as np
import pytest
from conftest import command, files
from scipy import sparse
from sklearn.datasets import load_digits
from sklearn.linear_model import LogisticRegression
from sklearn.utils.estimator_checks import parametrize_with_checks

from rotamax import SoftmaxClassifier, errors

# The objective is the same, but a repeated row takes other steps towards it than a heavy one does.
# `test_weights_mean_what_they_do_in_scikit_learn` checks that they arrive at the same place.
STOCHASTIC = "stochastic gradient descent, like SGDClassifier"
EXPECTED_FAILURES = {
    "check_sample_weight_equivalence_on_dense_data": STOCHASTIC,
    "check_sample_weight_equivalence_on_sparse_data": STOCHASTIC,
}


@parametrize_with_checks(
    [SoftmaxClassifier(n_jobs=2)], expected_failed_checks=lambda _: EXPECTED_FAILURES
)
def test_check_estimator(estimator, check):
    check(estimator)


def test_it_writes_the_files_that_the_command_does(catalogue, tmp_path):
    fitted = SoftmaxClassifier(**catalogue.OPTIONS).fit(catalogue.X, catalogue.y)
    fitted.model_.save(tmp_path / "model")
    assert fitted.fingerprint_ == catalogue.fingerprint
    assert files(tmp_path / "model") == files(catalogue.model)


def test_the_form_of_the_input_changes_no_bit(catalogue):
    X, y = catalogue.X, catalogue.y
    halves = sparse.csr_array(((X.data / 2).repeat(2), X.indices.repeat(2), X.indptr * 2), X.shape)
    wide = sparse.csr_array(
        (X.data, X.indices.astype(np.int64), X.indptr.astype(np.int64)), X.shape
    )
    forms = [X.toarray(), np.asfortranarray(X.toarray()), X.tocsc(), X.astype("f4"), halves, wide]
    for threads, form in enumerate(forms, 1):
        fitted = SoftmaxClassifier(**catalogue.OPTIONS, n_jobs=threads).fit(form, y.astype(int))
        assert fitted.fingerprint_ == catalogue.fingerprint
    assert halves.nnz == 2 * X.nnz, "the caller's matrix must be left alone"


def test_every_view_of_the_model_agrees(catalogue):
    # As strings "10" comes before "9", so `classes_` is not in the model's own order.
    names, X = catalogue.y.astype(int).astype(str), catalogue.X_test
    fitted = SoftmaxClassifier(**catalogue.OPTIONS).fit(catalogue.X, names)
    assert list(fitted.classes_) != list(fitted.model_.labels)
    top1 = command("evaluate", catalogue.model, catalogue.test)["top1"]
    assert fitted.score(X, catalogue.y_test.astype(int).astype(str)) == top1

    scores, probabilities = fitted.decision_function(X), fitted.predict_proba(X)
    np.testing.assert_allclose(scores, X @ fitted.coef_.T + fitted.intercept_, atol=1e-4)
    top, ranked = fitted.predict_top_k(X, 3), np.argsort(-scores, axis=1)[:, :3]
    np.testing.assert_array_equal(top.labels, fitted.classes_[ranked])
    expected = np.take_along_axis(probabilities, ranked, axis=1)
    np.testing.assert_allclose(top.probabilities, expected, rtol=1e-5)


@pytest.mark.parametrize("class_weight", [None, "balanced", {0: 4.0, 3: 0.2}])
def test_weights_mean_what_they_do_in_scikit_learn(class_weight):
    X, y = load_digits(n_class=5, return_X_y=True)
    kept = (y != 1) | (np.arange(len(y)) % 4 == 0)
    X, y = X[kept] / 16, y[kept]
    weights = np.random.default_rng(0).choice([0, 0.5, 1, 3], len(y))
    ours = SoftmaxClassifier(exact=True, C=0.05, epochs=400, class_weight=class_weight, n_jobs=1)
    theirs = LogisticRegression(C=0.05, tol=1e-8, max_iter=5000, class_weight=class_weight)
    ours, theirs = (each.fit(X, y, weights).predict_proba(X) for each in (ours, theirs))
    assert np.abs(ours - theirs).mean() < 0.002


def test_a_pickle_outlives_its_files(catalogue, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    fitted = SoftmaxClassifier(**catalogue.OPTIONS).fit(catalogue.X, catalogue.y)
    expected, pickled = fitted.predict_proba(catalogue.X_test), pickle.dumps(fitted)
    del fitted
    gc.collect()
    assert not list(tmp_path.iterdir())
    np.testing.assert_array_equal(pickle.loads(pickled).predict_proba(catalogue.X_test), expected)


def test_added_rows_keep_the_classes_that_they_lack(catalogue):
    fitted = SoftmaxClassifier(warm_start=True, new_rows="add").fit(catalogue.X, catalogue.y)
    classes, before = fitted.classes_, fitted.score(catalogue.X_test, catalogue.y_test)
    fitted.fit(catalogue.X_test[:10], catalogue.y_test[:10])
    np.testing.assert_array_equal(fitted.classes_, classes)
    assert fitted.score(catalogue.X_test, catalogue.y_test) > before - 0.01


def test_a_warm_start_carries_on_with_new_classes(catalogue):
    known = catalogue.y != catalogue.y.max()
    warm = SoftmaxClassifier(epochs=5, warm_start=True).fit(catalogue.X[known], catalogue.y[known])
    parent = warm.fingerprint_
    warm.set_params(epochs=1).fit(catalogue.X, catalogue.y)
    assert warm.model_.config["parent"] == parent
    assert warm.classes_[-1] == catalogue.y.max()


def test_a_fit_that_fails_leaves_the_last_one_whole():
    fitted = SoftmaxClassifier().fit(np.eye(4), [0, 1, 2, 0])
    before = fitted.coef_
    with pytest.raises(errors.BadInputError):
        fitted.set_params(C=-1).fit(np.eye(2), [0, 1])
    np.testing.assert_array_equal(fitted.coef_, before)
    assert fitted.predict(np.eye(4)).shape == (4,)


def test_a_class_weight_finds_its_class_by_equality():
    X, y = np.eye(4), np.array([True, False, False, False])
    one, true = (SoftmaxClassifier(class_weight={key: 3}).fit(X, y) for key in (1, True))
    assert one.fingerprint_ == true.fingerprint_ != SoftmaxClassifier().fit(X, y).fingerprint_


def test_ctrl_c_stops_training_and_leaves_nothing(catalogue, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()
    started = time.monotonic()
    with pytest.raises(KeyboardInterrupt):
        SoftmaxClassifier(epochs=1_000_000, n_jobs=2).fit(catalogue.X, catalogue.y)
    assert time.monotonic() - started < 20
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("parameters", "weights", "complaint"),
    [
        ({"C": -1}, None, "C is -1"),
        ({"C": np.inf}, None, "C is inf"),
        ({"C": np.float32("nan")}, None, "C is nan"),
        ({"class_weight": "even"}, None, "`even`"),
        ({"class_weight": {"typo": 2}}, None, "`typo`"),
        ({}, [1, -1], "row 1"),
        ({}, [1, 1, 1], "each of 2 rows"),
    ],
)
def test_bad_input_is_named(parameters, weights, complaint):
    with pytest.raises(errors.BadInputError, match=complaint):
        SoftmaxClassifier(**parameters).fit(np.eye(2), ["a", "b"], weights)


def test_plain_cells_and_labels_give_the_model_of_their_numpy_twins():
    # Columns of Python's own types take a shorter path, both as cells and as labels.
    cells = ["red\nmug", None, 2.5, float("nan"), 7, True, "blue\0cup", 1e300] * 5
    labels = ["b", "a", "10", "9"] * 10
    twins = [np.str_(it) if isinstance(it, str) else it for it in cells]
    plain, general = (
        SoftmaxClassifier(category_column="kind", n_jobs=2).fit({"kind": column}, y)
        for column, y in [(cells, np.array(labels, object)), (twins, np.array(labels))]
    )
    assert plain.fingerprint_ == general.fingerprint_
    assert list(plain.classes_) == list(general.classes_) == ["10", "9", "a", "b"]
