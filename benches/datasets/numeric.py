"""Data sets of numbered features, in LIBSVM format: vectorised text, and made-up tasks."""

from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

import linux
import numpy as np
from sklearn.datasets import dump_svmlight_file, load_digits
from sklearn.decomposition import TruncatedSVD
from sklearn.feature_extraction.text import CountVectorizer, TfidfVectorizer
from sklearn.preprocessing import normalize
from text import MOST_TEST_ROWS, Split, split, words

if TYPE_CHECKING:
    from __main__ import Maker


def tf_idf(**options) -> TfidfVectorizer:
    return TfidfVectorizer(min_df=2, dtype=np.float32, **options)


# The text sets that are also written as numbered features: each file's suffix and its vectoriser.
VECTORIZERS = {
    "wordnet": {"svm": tf_idf(), "counts.svm": CountVectorizer(min_df=2)},
    "places": {"svm": tf_idf(analyzer="char_wb", ngram_range=(2, 4))},
    "three-rows": {"svm": tf_idf(analyzer="char_wb", ngram_range=(2, 4))},
    "short-rows": {"svm": tf_idf(ngram_range=(1, 2))},
    "many-classes": {"svm": tf_idf()},
    "long-rows": {"svm": tf_idf(ngram_range=(1, 2), sublinear_tf=True)},
}


def write(folder: Path, train, train_labels, test, test_labels, suffix: str = "svm") -> None:
    """Numbers the classes from 0, and leaves out test rows whose class has no training row."""
    classes, train_ids = np.unique(train_labels, return_inverse=True)
    known = np.isin(test_labels, classes)
    test_ids = np.searchsorted(classes, np.asarray(test_labels)[known])
    dump_svmlight_file(train, train_ids, str(folder / f"train.{suffix}"), zero_based=False)
    dump_svmlight_file(test[known], test_ids, str(folder / f"test.{suffix}"), zero_based=False)


def write_texts(folder: Path, rows: Split, vectorizer, suffix: str = "svm") -> None:
    """Fits the vectoriser to the training rows, and writes both splits as it gives them."""
    (train_labels, train_texts), (test_labels, test_texts) = (
        zip(*each, strict=True) for each in rows
    )
    features = vectorizer.fit_transform(train_texts).astype(np.float32)
    features.sort_indices()
    write(folder, features, train_labels, vectorizer.transform(test_texts), test_labels, suffix)


def catalogue(maker: "Maker", folder: Path) -> None:
    maker.synth(folder, "--rows 1000000 --features 100000 --classes 4000 --nnz 13")


def lopsided(maker: "Maker", folder: Path) -> None:
    train, train_labels, test, test_labels = maker.load("wordnet")
    merged = np.random.default_rng(0).random(int(train_labels.max()) + 1) < 0.5
    for labels in (train_labels, test_labels):
        labels[merged[labels.astype(int)]] = -1
    write(folder, train, train_labels, test, test_labels)


def next_word(_: "Maker", folder: Path) -> None:
    documents = [words(text) for text in linux.files(".rst").values()]
    counts = Counter(word for document in documents for word in document)
    vocabulary = {word for word, _ in counts.most_common(10_000)}
    # Whole documents are held out, because a document repeats its own phrases.
    train, test = [], []
    for number, document in enumerate(documents):
        for a, b, c, word in zip(document, document[1:], document[2:], document[3:], strict=False):
            if word in vocabulary:
                (train if number % 10 else test).append((word, f"3:{a} 2:{b} 1:{c} {b}+{c}"))
    vectorizer = CountVectorizer(analyzer=str.split, min_df=2)
    write_texts(folder, (split(train, 500_000)[0], split(test, MOST_TEST_ROWS)[0]), vectorizer)


def dense(maker: "Maker", folder: Path) -> None:
    train, train_labels, test, test_labels = maker.load("wordnet")
    projection = TruncatedSVD(128, random_state=0).fit(train)
    train, test = (normalize(projection.transform(rows)) for rows in (train, test))
    write(folder, train, train_labels, test, test_labels)


def gaussian(_: "Maker", folder: Path) -> None:
    random = np.random.default_rng(0)
    families, classes, columns, train_rows, test_rows = 50, 1000, 128, 100_000, 20_000
    centres = random.normal(0, 0.3, (families, columns))[random.integers(families, size=classes)]
    centres += random.normal(0, 0.3, (classes, columns))
    shares = 1 / np.arange(20, 20 + classes)
    labels = random.choice(classes, train_rows + test_rows, p=shares / shares.sum())
    rows = (centres[labels] + random.normal(size=(len(labels), columns))).astype(np.float32)
    write(folder, rows[:train_rows], labels[:train_rows], rows[train_rows:], labels[train_rows:])


def digits(_: "Maker", folder: Path) -> None:
    rows, labels = load_digits(return_X_y=True)
    write(folder, rows[::2], labels[::2], rows[1::2], labels[1::2])


def overfit(maker: "Maker", folder: Path) -> None:
    maker.synth(folder, "--rows 200000 --features 50000 --classes 500")


def uneven(maker: "Maker", folder: Path) -> None:
    train, train_labels, test, test_labels = maker.load("overfit")
    random = np.random.default_rng(0)
    for rows in (train, test):
        for start, end in zip(rows.indptr, rows.indptr[1:], strict=False):
            kept = round(2 * 20 ** random.random())
            rows.data[start:end] = random.permutation(end - start) < kept
        rows.eliminate_zeros()
    write(folder, train, train_labels, test, test_labels)


def uneven_scaled(maker: "Maker", folder: Path) -> None:
    train, train_labels, test, test_labels = maker.load("uneven")
    write(folder, normalize(train), train_labels, normalize(test), test_labels)


TASKS: dict[str, Callable[["Maker", Path], None]] = {
    make.__name__.replace("_", "-"): make
    for make in (
        *(catalogue, lopsided, next_word),
        *(dense, gaussian, digits, overfit, uneven, uneven_scaled),
    )
}
