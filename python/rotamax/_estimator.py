"""The scikit-learn estimator."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from copy import copy
from numbers import Integral
from typing import Any, Literal

import numpy as np
from joblib import effective_n_jobs
from numpy.typing import ArrayLike, NDArray
from scipy.special import log_softmax, softmax
from sklearn.base import BaseEstimator, ClassifierMixin
from sklearn.metrics import accuracy_score
from sklearn.utils import check_array, check_random_state
from sklearn.utils.multiclass import check_classification_targets
from sklearn.utils.validation import check_is_fitted, validate_data

from . import _data, _inputs, _missing, _numbers, _table
from ._client import Client
from ._model import Model, Predictions, train
from .errors import BadInputError

_FLOATS = (np.float32, np.float64)
_READING_KEYS = (
    *_table.FEATURE_KEYS,
    "ngrams",
    "char_ngrams",
    "terms",
    "join_text",
    "features_from",
    "min_count",
    "max_features",
    "max_bad_rows",
    "group_column",
    "copies",
)


class SoftmaxClassifier(ClassifierMixin, BaseEstimator):
    """Multinomial logistic regression with an L2 penalty, for sparse rows and very many classes.

    It trains by stochastic gradient descent. The same data and parameters give the same model on
    any machine, at any `n_jobs`, and on any cluster.

    Parameters
    ----------
    exact : bool, default=False
        Minimise the objective of `LogisticRegression`: score every class for every row, and keep
        every weight. The default skips classes that a row is unlikely to have and drops small
        weights, which is much faster with many classes.
    C : float, default=None
        The inverse strength of the penalty. By default it is 60, or 30 with `exact`, divided by a
        typical row's squared length, so that the units of the features do not matter.
    epochs : int, default=None
        The number of passes over the data. By default it is up to 10, and fewer for large data.
        Tiny data sets need many more.
    step : float, default=None
        The step size at the start, for a row of typical length. By default it follows from the
        data and the number of epochs, as in `rotamax train`.
    class_weight : "balanced" or dict, default=None
        As in scikit-learn, but without `exact`, "balanced" shifts the classes' scores instead.
    weight_power : float, default=None
        The power, from 0 to 1, to which `sample_weight` is raised. By default it is chosen on
        held-out rows.
    calibration_group : str, default=None
        Fit the calibration, and the vectors' share, only on the rows that have this value in
        `group_column`. Name the rows that the vectors' encoder was not fitted to.
    block_width : int, default=None
        The number of classes in a class block. By default it follows from the data.
    text_column, category_column, number_column, vector_column : str or list of str, default=None
        The columns of a table to make features from. Without them, `X` is a matrix of numbers or
        a list of strings.
    ngrams : int, default=None
        The longest run of words that is a feature of a text. If neither this nor `char_ngrams` is
        given, both are chosen from the data.
    char_ngrams : str or tuple, default=None
        The lengths of the runs of characters that are features of a text too, such as "2-4".
        With "2-4:latin" the text is first spelt in Latin letters.
    terms : {"fine", "early", "plain"}, default=None
        "fine" also makes words of punctuation, cuts words at digits and counts a term once in a
        row. "early" then favours a text's first words. "plain" gives scikit-learn's tf-idf. By
        default it is chosen from the data, or is "fine" if n-grams are given.
    join_text : list of str, default=None
        All the text columns, in the order in which to join them into one text. By default they
        stay apart.
    features_from : path, default=None
        An earlier model or a store, whose terms the texts get in place of a new choice.
    min_count : int, default=None
        Features in fewer rows than this are dropped. By default it is 2 for text and categories.
    max_features : int, default=None
        How many of the commonest terms of text and categories are kept. The default is 16 million.
    max_bad_rows : int, default=None
        `fit` skips up to this many rows of text or a table that cannot be read or have no label,
        and warns. Predicting still raises an error for one, because every row must get a class.
    group_column : str, default=None
        A column of a table, such as a seller. Rows with one value in it are held out together.
    copies : "artefacts" or "recurring", default=None
        Whether equal rows were only repeated, or will recur in new rows. By default it is guessed.
    random_state : int or RandomState, default=0
        The seed of training. With `None`, one is drawn at random.
    warm_start : bool, default=False
        Start each `fit` from the last one's model, matched by label and feature. A matrix whose
        columns have been renumbered, as by fitting a vectoriser again, needs `feature_names`.
    new_rows : "replace" or "add", default=None
        Whether a warm start's rows replace those of the earlier fits, or add to them. With "add"
        the model keeps its classes and features. It must be given for under half as many rows.
    cluster : path or Client, default=None
        The cluster to train on. The model is brought back, and the job is then deleted. If the
        model cannot be brought back, the job is kept, and the error gives its number.
    n_jobs : int, default=-1
        The number of threads on this machine. -1 means one for each core.
    verbose : bool, default=False
        Show a progress bar.

    Attributes
    ----------
    classes_ : ndarray of shape (n_classes,)
    coef_ : ndarray of shape (n_classes, n_features), or (1, n_features) for two classes
        Dense, and built afresh each time that it is read. For text and tables, its columns are
        those of `model_.feature_names`.
    intercept_ : ndarray of shape (n_classes,), or (1,) for two classes
    fingerprint_ : str
        The hash of the weights, the labels and the features, which identifies the model.
    model_ : Model
        `model_.save(folder)` writes a folder that the `rotamax` command reads.
    n_features_in_, feature_names_in_
        As in scikit-learn.
    """

    def __init__(
        self,
        *,
        # It gains scikit-learn's own objective. It is off because it is slower with many classes,
        # and mostly worse: top-1 was 52.9 against 54.7 on `wordnet` (journal/screening.md, of an
        # earlier recipe). Turn it on when you need that very objective.
        exact: bool = False,
        C: float | None = None,
        epochs: int | None = None,
        step: float | None = None,
        class_weight: Literal["balanced"] | Mapping[Any, float] | None = None,
        weight_power: float | None = None,
        calibration_group: str | None = None,
        block_width: int | None = None,
        text_column: str | Sequence[str] | None = None,
        category_column: str | Sequence[str] | None = None,
        number_column: str | Sequence[str] | None = None,
        vector_column: str | Sequence[str] | None = None,
        ngrams: int | None = None,
        char_ngrams: str | tuple[int, int] | None = None,
        terms: str | None = None,
        join_text: Sequence[str] | None = None,
        features_from: _data.StrPath | None = None,
        min_count: int | None = None,
        max_features: int | None = None,
        max_bad_rows: int | None = None,
        group_column: str | None = None,
        copies: Literal["artefacts", "recurring"] | None = None,
        random_state: int | np.random.RandomState | None = 0,
        # It gains accuracy in a short job: 53.2% against 49.2% after one epoch on WordNet, but
        # 54.0% against 54.6% after ten (journal/screening.md, of an earlier recipe). It is off
        # because the model then depends on the earlier fit. Turn it on to update a model in few
        # epochs.
        warm_start: bool = False,
        new_rows: Literal["replace", "add"] | None = None,
        cluster: _data.StrPath | Client | None = None,
        n_jobs: int | None = -1,
        # It shows how far the job is. It is off because a library should be silent. Turn it on in a
        # notebook or a terminal. Its gain was not measured, and no journal entry covers it.
        verbose: bool = False,
    ) -> None:
        self.exact = exact
        self.C = C
        self.epochs = epochs
        self.step = step
        self.class_weight = class_weight
        self.weight_power = weight_power
        self.calibration_group = calibration_group
        self.block_width = block_width
        self.text_column = text_column
        self.category_column = category_column
        self.number_column = number_column
        self.vector_column = vector_column
        self.ngrams = ngrams
        self.char_ngrams = char_ngrams
        self.terms = terms
        self.join_text = join_text
        self.features_from = features_from
        self.min_count = min_count
        self.max_features = max_features
        self.max_bad_rows = max_bad_rows
        self.group_column = group_column
        self.copies = copies
        self.random_state = random_state
        self.warm_start = warm_start
        self.new_rows = new_rows
        self.cluster = cluster
        self.n_jobs = n_jobs
        self.verbose = verbose

    def fit(
        self,
        X: Any,
        y: ArrayLike,
        sample_weight: ArrayLike | None = None,
        feature_names: ArrayLike | None = None,
    ) -> SoftmaxClassifier:
        """Trains a model. Ctrl-C stops it.

        `feature_names` names the columns of a matrix, as a vectoriser's `get_feature_names_out()`
        does. A warm start and `Model.compare` then match features by name and not by position.
        """
        naming = _numbers.renaming_options(_table.frame_columns(X), feature_names)
        if period := _table.period_metadata(y):
            # `classes_` has the ordinals that numpy makes of `y`. The model has the periods.
            y = _missing.listed(y)
        if is_matrix := not self._makes_features(X):
            X = _missing.with_nulls_plain(X)
            table, parent = _table.as_table(X), self._parent()
            reading = parent._reading if parent else None
            if table and feature_names is None:
                if reading and _inputs.is_numbered_as(reading, table):
                    X = _numbers.matrix_of(table, self._features(reading.features.names))
                else:
                    feature_names = _inputs.names_to_keep(table, reading)
            exact = None if y is None else _data.exact_labels(y)
            if exact is not None and exact.dtype == object:
                # scikit-learn finds only the missing labels that are NaN.
                exact = _data.checked_labels(exact)
            # Validating records the columns, and a fit that fails must leave the last one whole.
            rows, y = validate_data(copy(self), X, exact, accept_sparse="csr", dtype=_FLOATS)
            labels = y
        elif self.max_bad_rows:
            present = [it for it in _missing.listed(y) if not _missing.is_missing(it)]
            rows, labels = X, _data.exact_labels(present)
        else:
            rows, y = X, _data.checked_labels(y)
            labels = y
        classes = _checked_classes(labels)
        if self.new_rows == "add" and self._parent():
            classes = np.union1d(vars(self)["classes_"], classes)
        if len(classes) < 2:
            raise BadInputError("y has only one class; a classifier needs two or more")
        class_weight, names = _weights_of_present(self.class_weight, classes), list(classes)
        if period:
            names = _table.period_texts(classes, period)
            y = np.array(_table.period_texts(y, period), object)
            if isinstance(class_weight, Mapping):
                spelt = _table.period_texts(class_weight, period)
                class_weight = dict(zip(spelt, class_weight.values(), strict=True))
        place = {_table.label_of(label): index for index, label in enumerate(names)}
        for index, label in enumerate(names):
            if (other := place[_table.label_of(label)]) != index:
                raise BadInputError(
                    f"the labels '{label}' and '{classes[other]}' are two spellings of one class; "
                    "write them in the same way"
                )
        weights = _checked_weights(sample_weight, len(np.asarray(y)))
        model = self._train(rows, y, weights, class_weight, feature_names=feature_names, **naming)

        if is_matrix:
            validate_data(self, X, skip_check_array=True)
            self._columns = [str(name) for name in _table.frame_columns(X) or ()]
        else:
            self.__dict__.pop("n_features_in_", None)
            self.__dict__.pop("feature_names_in_", None)
        # The model orders strings that spell integers by value, and numpy orders them by letter.
        places = [place[label] for label in model.labels]
        # A class whose rows were all skipped is not in the model.
        kept, self._places = np.unique(places, return_inverse=True)
        self.classes_, self.model_, self.fingerprint_ = classes[kept], model, model.fingerprint
        return self

    def _makes_features(self, X: Any) -> bool:
        """Whether `X` is text or a table to make features from, and not a matrix of them."""
        if _table.is_texts(X) or any(getattr(self, key) for key in _table.FEATURE_KEYS):
            return True
        table = _table.as_table(X)
        return table is not None and not table.is_numeric()

    def _parent(self) -> Model | None:
        return getattr(self, "model_", None) if self.warm_start else None

    def _train(self, X: Any, y: ArrayLike, weights: Any, class_weight: Any, **naming: Any) -> Model:
        options: dict[str, Any] = {
            "exact": self.exact,
            "C": self.C,
            "epochs": self.epochs,
            "step": self.step,
            "class_weight": class_weight,
            "weight_power": self.weight_power,
            "calibration_group": self.calibration_group,
            "block_width": self.block_width,
            "seed": _seed(self.random_state),
            "sample_weight": weights,
            "progress": self.verbose,
            **naming,
        }
        options |= {key: getattr(self, key) for key in _READING_KEYS}
        if self._parent() or not self.warm_start:
            options["new_rows"] = self.new_rows
        if self.cluster is None:
            return train(X, y, warm_start=self._parent(), threads=self._threads(), **options)
        if self.warm_start:
            raise BadInputError("for a warm start on a cluster, use Client.submit(warm_start=job)")
        client = self.cluster if isinstance(self.cluster, Client) else Client(self.cluster)
        return client._train_and_delete(X, y, **options)

    def predict(self, X: Any) -> NDArray[Any]:
        """Returns each row's likeliest class."""
        return self.predict_top_k(X, 1).labels[:, 0]

    def predict_top_k(self, X: Any, k: int = 5) -> Predictions:
        """Returns each row's `k` likeliest classes and their probabilities, in little memory."""
        X = self._checked(X)
        best = self.model_._best(X, k, self._threads())
        return Predictions(self.classes_[self._places[best.places]], best.probabilities)

    def predict_proba(self, X: Any) -> NDArray[np.float64]:
        """Returns every class's probability, in the order of `classes_`."""
        return np.asarray(softmax(self._scores(X, as_logits=True), axis=1))

    def predict_log_proba(self, X: Any) -> NDArray[np.float64]:
        """Returns the logarithm of `predict_proba`."""
        return np.asarray(log_softmax(self._scores(X, as_logits=True), axis=1))

    def decision_function(self, X: Any) -> NDArray[np.float64]:
        """Returns every class's score or, for two classes, the second's score minus the first's."""
        scores = self._scores(X)
        return scores[:, 1] - scores[:, 0] if len(self.classes_) == 2 else scores

    def score(self, X: Any, y: ArrayLike, sample_weight: ArrayLike | None = None) -> float:
        """Returns the share of the rows whose class is predicted."""
        sides: list[Any] = [_data.checked_labels(y), self.predict(X)]
        if any(_are_python_integers(labels) for labels in sides):
            sides = [[_table.label_of(label) for label in labels.flat] for labels in sides]
        return float(accuracy_score(*sides, sample_weight=_missing.with_nulls_plain(sample_weight)))

    @property
    def coef_(self) -> NDArray[np.float32]:
        check_is_fitted(self)
        features = getattr(self, "n_features_in_", None) or len(self.model_.feature_names)
        table = np.zeros((features, len(self.classes_)), np.float32)
        self.model_._native.weights(table)
        return self._as_scikit_learn_has_it(table.T)

    @property
    def intercept_(self) -> NDArray[np.float32]:
        check_is_fitted(self)
        return self._as_scikit_learn_has_it(np.array(self.model_._native.intercepts(), np.float32))

    def _as_scikit_learn_has_it(self, by_class: NDArray[np.float32]) -> NDArray[np.float32]:
        by_class = by_class[np.argsort(self._places)]
        return np.diff(by_class, axis=0) if len(by_class) == 2 else by_class

    def _scores(self, X: Any, as_logits: bool = False) -> NDArray[np.float64]:
        """Returns all scores. With `as_logits`, the best is lowered as the calibration says."""
        X = self._checked(X)
        rows = _inputs.queries(X, self.model_._reading)
        count = len(rows.row_starts) - 1 if isinstance(rows, _data.Matrix) else len(rows)
        table = np.empty((count, len(self.classes_)), np.float32)
        self.model_._native.scores(rows, table, self._threads(), as_logits)
        return table[:, np.argsort(self._places)].astype(np.float64)

    def _checked(self, X: Any) -> Any:
        check_is_fitted(self)
        if self.model_._reading.columns:
            return X
        X = self._placed(_missing.with_nulls_plain(X))
        return validate_data(self, X, accept_sparse="csr", dtype=_FLOATS, reset=False)

    def _placed(self, X: Any) -> Any:
        """Returns `X` with its columns in the order that they had in `fit`."""
        width, names = self.n_features_in_, self.model_._reading.features.names
        # An estimator that was pickled by an earlier release has no `_columns`.
        fitted = getattr(self, "_columns", None) or list(getattr(self, "feature_names_in_", ()))
        if (given := _table.frame_columns(X)) is not None:
            # A frame that is in order is left as it is, so a sparse one stays sparse.
            if list(map(str, given)) == list(fitted or names or map(str, range(width))):
                return X
            if hasattr(self, "feature_names_in_"):
                # This refuses a frame whose names are not those of `fit`, as all estimators do.
                validate_data(self, X, skip_check_array=True, reset=False, ensure_2d=False)
        if (table := _table.as_table(X)) is None:
            return X
        if table.records is None and len(table.columns) < width:
            raise BadInputError(
                f"X has {len(table.columns)} features, but SoftmaxClassifier is expecting {width} "
                "features as input"
            )
        if fitted and set(fitted) <= set(table.columns):
            names = fitted
        return _numbers.matrix_of(table, self._features(names), width)

    def _features(self, names: Sequence[str]) -> _numbers.Features:
        """Describes the columns of `fit`. Unlike the model, it counts those that were all 0."""
        own = self.model_._reading.features
        return own._replace(names=names, indices=lambda: np.arange(self.n_features_in_))

    def _threads(self) -> int:
        return 0 if self.n_jobs == -1 else int(effective_n_jobs(self.n_jobs))

    def __sklearn_is_fitted__(self) -> bool:
        return hasattr(self, "model_")

    def __sklearn_tags__(self) -> Any:
        tags = super().__sklearn_tags__()
        tags.input_tags.sparse = True
        return tags


def _are_python_integers(labels: Any) -> bool:
    return labels.dtype == object and all(type(label) is int for label in labels)


def _checked_classes(labels: Any) -> NDArray[Any]:
    """Returns the distinct labels in order, and refuses those that cannot be classes."""
    are_strings = labels.dtype == object and set(map(type, labels)) == {str}
    # Sorting every row's string takes longer than training. Strings are always valid classes, and
    # scikit-learn only warns if most rows have one of their own.
    if are_strings and 2 * len(distinct := set(labels)) <= len(labels):
        return np.array(sorted(distinct), object)
    # scikit-learn does not know integers that fit neither int64 nor uint64.
    if not _are_python_integers(labels):
        check_classification_targets(labels)
    return np.unique(labels)


def _checked_weights(weights: Any, rows: int) -> NDArray[np.float64] | None:
    if weights is None:
        return None
    if np.isscalar(weights):
        weights = np.full(rows, weights)
    weights = _missing.with_nulls_plain(weights)
    return np.asarray(check_array(weights, ensure_2d=False, input_name="sample_weight"))


def _weights_of_present(class_weight: Any, classes: NDArray[Any]) -> Any:
    """Drops the weights of absent classes, since a fold of a cross-validation may lack a rare one.

    If some class has no weight, the others are kept, so that a misspelt label is still an error.
    """
    if not isinstance(class_weight, Mapping):
        return class_weight
    # Keyed by the classes themselves, since `1` means `True` here but would not as a name.
    present = {label: class_weight[label] for label in classes if label in class_weight}
    others = {label: weight for label, weight in class_weight.items() if label not in present}
    return present if len(present) == len(classes) else present | others


def _seed(random_state: Any) -> int:
    if isinstance(random_state, Integral):
        return int(random_state)
    return int(check_random_state(random_state).randint(2**31))
