#!/usr/bin/env python3
"""Makes the data sets on which the learner's defaults are chosen. README.md describes each one.

    apt-get install wordnet-base libtimezonemap-data linux-source-6.1; pip install scikit-learn
    datasets.py DIR [NAME...]

Writes DIR/NAME/{train,test}.svm, and DIR/NAME/done when both are complete.
"""

import argparse
import functools
import re
import subprocess
import sys
import tarfile
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
from sklearn.datasets import dump_svmlight_file, load_digits, load_svmlight_files
from sklearn.decomposition import TruncatedSVD
from sklearn.feature_extraction.text import CountVectorizer, TfidfVectorizer
from sklearn.preprocessing import normalize

BENCHES = Path(__file__).resolve().parents[1]
LINUX_SOURCE = Path("/usr/src/linux-source-6.1.tar.xz")
MOST_TEST_ROWS = 50_000

# A label and a text.
Row = tuple[str, str]


class Maker:
    """Makes data sets under one folder. A data set that is derived from another makes it first."""

    def __init__(self, root: Path, rotamax: Path) -> None:
        self.root = root
        self.rotamax = rotamax

    def make(self, name: str) -> Path:
        """Returns the data set's folder, after making it if it is not complete."""
        folder = self.root / name
        if not (folder / "done").exists():
            print(f"making {name}", file=sys.stderr)
            folder.mkdir(parents=True, exist_ok=True)
            DATASETS[name](self, folder)
            (folder / "done").touch()
        return folder

    def load(self, name: str) -> list:
        """Returns the training rows and labels, then the test rows and labels."""
        folder = self.make(name)
        return load_svmlight_files([folder / "train.svm", folder / "test.svm"], dtype=np.float32)

    def synth(self, folder: Path, options: str) -> None:
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            command = [self.rotamax, "synth", *options.split(), "--parts", "1", "--out", scratch]
            subprocess.run(command, check=True, stdout=sys.stderr)
            Path(scratch, "train/part-00000.svm").rename(folder / "train.svm")
            Path(scratch, "test.svm").rename(folder / "test.svm")


def write(folder: Path, train, train_labels, test, test_labels) -> None:
    """Numbers the classes from 0, and leaves out test rows whose class has no training row."""
    classes, train_ids = np.unique(train_labels, return_inverse=True)
    known = np.isin(test_labels, classes)
    test_ids = np.searchsorted(classes, np.asarray(test_labels)[known])
    dump_svmlight_file(train, train_ids, str(folder / "train.svm"), zero_based=False)
    dump_svmlight_file(test[known], test_ids, str(folder / "test.svm"), zero_based=False)


def write_texts(folder: Path, train: Sequence[Row], test: Sequence[Row], vectorizer) -> None:
    train_labels, train_texts = zip(*train, strict=True)
    test_labels, test_texts = zip(*test, strict=True)
    features = vectorizer.fit_transform(train_texts).astype(np.float32)
    features.sort_indices()
    write(folder, features, train_labels, vectorizer.transform(test_texts), test_labels)


def split(rows: list[Row], most: int) -> tuple[list[Row], list[Row]]:
    """Draws at most `most` training rows, and other rows for the test."""
    order = np.random.default_rng(0).permutation(len(rows))
    held_out = min(len(rows) // 10, MOST_TEST_ROWS)
    return [rows[i] for i in order[held_out:][:most]], [rows[i] for i in order[:held_out]]


@functools.cache
def linux_files() -> dict[str, str]:
    """The text of Linux's C files and English documents, by path."""
    files = {}
    with tarfile.open(LINUX_SOURCE, "r|xz") as archive:
        for member in archive:
            wanted = member.name.endswith((".c", ".rst")) and "/translations/" not in member.name
            if wanted and member.isfile():
                files[member.name] = archive.extractfile(member).read().decode(errors="replace")
    return dict(sorted(files.items()))


def words(text: str) -> list[str]:
    return re.findall(r"[a-z][a-z0-9]*", text.lower())


def code_lines(label_of: Callable[[str], str]) -> list[Row]:
    """The distinct lines of C that have at least four words, labelled by the path of their file."""
    labels = {}
    for path, text in linux_files().items():
        if path.endswith(".c"):
            label = label_of(path)
            for line in text.splitlines():
                if len(found := words(line)) >= 4:
                    labels.setdefault(" ".join(found), label)
    return [(label, line) for line, label in labels.items()]


def tf_idf(**options) -> TfidfVectorizer:
    return TfidfVectorizer(min_df=2, dtype=np.float32, **options)


def wordnet(_: Maker, folder: Path) -> None:
    subprocess.run([sys.executable, BENCHES / "wordnet.py", folder], check=True)


def places(_: Maker, folder: Path) -> None:
    subprocess.run([sys.executable, BENCHES / "places.py", folder], check=True)


def catalogue(maker: Maker, folder: Path) -> None:
    maker.synth(folder, "--rows 1000000 --features 100000 --classes 4000 --nnz 13")


def short_rows(_: Maker, folder: Path) -> None:
    rows = code_lines(lambda path: path.rpartition("/")[0])
    write_texts(folder, *split(rows, 2_000_000), tf_idf(ngram_range=(1, 2)))


def many_classes(_: Maker, folder: Path) -> None:
    write_texts(folder, *split(code_lines(lambda path: path), 1_000_000), tf_idf())


def long_rows(_: Maker, folder: Path) -> None:
    passage = 120
    rows = []
    for path, text in linux_files().items():
        if path.endswith(".c"):
            prose = words(" ".join(re.findall(r"/\*.*?\*/", text, re.DOTALL)[1:]))
            starts = range(0, len(prose) - passage + 1, passage)
            label = path.rpartition("/")[0]
            rows += [(label, " ".join(prose[at : at + passage])) for at in starts]
    write_texts(folder, *split(rows, 200_000), tf_idf(ngram_range=(1, 2), sublinear_tf=True))


def three_rows(maker: Maker, folder: Path) -> None:
    names = defaultdict(list)
    for line in (maker.make("places") / "train.tsv").read_text("utf-8").splitlines():
        city, name = line.split("\t")
        names[city].append((city, name))
    cities = [rows for rows in names.values() if len(rows) >= 4]
    train = [row for rows in cities for row in rows[:3]]
    test = [rows[3] for rows in cities]
    write_texts(folder, train, test, tf_idf(analyzer="char_wb", ngram_range=(2, 4)))


def lopsided(maker: Maker, folder: Path) -> None:
    train, train_labels, test, test_labels = maker.load("wordnet")
    merged = np.random.default_rng(0).random(int(train_labels.max()) + 1) < 0.5
    for labels in (train_labels, test_labels):
        labels[merged[labels.astype(int)]] = -1
    write(folder, train, train_labels, test, test_labels)


def next_word(_: Maker, folder: Path) -> None:
    documents = [words(text) for path, text in linux_files().items() if path.endswith(".rst")]
    counts = Counter(word for document in documents for word in document)
    vocabulary = {word for word, _ in counts.most_common(10_000)}
    # Whole documents are held out, because a document repeats its own phrases.
    train, test = [], []
    for number, document in enumerate(documents):
        for a, b, c, word in zip(document, document[1:], document[2:], document[3:], strict=False):
            if word in vocabulary:
                (train if number % 10 else test).append((word, f"3:{a} 2:{b} 1:{c} {b}+{c}"))
    vectorizer = CountVectorizer(analyzer=str.split, min_df=2)
    write_texts(folder, split(train, 500_000)[0], split(test, MOST_TEST_ROWS)[0], vectorizer)


def dense(maker: Maker, folder: Path) -> None:
    train, train_labels, test, test_labels = maker.load("wordnet")
    projection = TruncatedSVD(128, random_state=0).fit(train)
    train, test = (normalize(projection.transform(rows)) for rows in (train, test))
    write(folder, train, train_labels, test, test_labels)


def gaussian(_: Maker, folder: Path) -> None:
    random = np.random.default_rng(0)
    families, classes, columns, train_rows, test_rows = 50, 1000, 128, 100_000, 20_000
    centres = random.normal(0, 0.3, (families, columns))[random.integers(families, size=classes)]
    centres += random.normal(0, 0.3, (classes, columns))
    shares = 1 / np.arange(20, 20 + classes)
    labels = random.choice(classes, train_rows + test_rows, p=shares / shares.sum())
    rows = (centres[labels] + random.normal(size=(len(labels), columns))).astype(np.float32)
    write(folder, rows[:train_rows], labels[:train_rows], rows[train_rows:], labels[train_rows:])


def digits(_: Maker, folder: Path) -> None:
    rows, labels = load_digits(return_X_y=True)
    write(folder, rows[::2], labels[::2], rows[1::2], labels[1::2])


def overfit(maker: Maker, folder: Path) -> None:
    maker.synth(folder, "--rows 200000 --features 50000 --classes 500")


def uneven(maker: Maker, folder: Path) -> None:
    train, train_labels, test, test_labels = maker.load("overfit")
    random = np.random.default_rng(0)
    for rows in (train, test):
        for start, end in zip(rows.indptr, rows.indptr[1:], strict=False):
            kept = round(2 * 20 ** random.random())
            rows.data[start:end] = random.permutation(end - start) < kept
        rows.eliminate_zeros()
    write(folder, train, train_labels, test, test_labels)


def uneven_scaled(maker: Maker, folder: Path) -> None:
    train, train_labels, test, test_labels = maker.load("uneven")
    write(folder, normalize(train), train_labels, normalize(test), test_labels)


DATASETS: dict[str, Callable[[Maker, Path], None]] = {
    make.__name__.replace("_", "-"): make
    for make in (
        *(wordnet, places, catalogue),
        *(short_rows, many_classes, long_rows, three_rows, lopsided, next_word),
        *(dense, gaussian, digits, overfit, uneven, uneven_scaled),
    )
}


def main() -> None:
    parser = argparse.ArgumentParser(description="Make the learner's benchmark data sets.")
    parser.add_argument("root", type=Path, metavar="DIR")
    parser.add_argument("names", nargs="*", metavar="NAME", help=f"default: {' '.join(DATASETS)}")
    parser.add_argument("--rotamax", type=Path, default=BENCHES.parent / "target/release/rotamax")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - set(DATASETS):
        parser.error(f"there is no data set named {', '.join(sorted(unknown))}")
    maker = Maker(arguments.root, arguments.rotamax)
    for name in arguments.names or DATASETS:
        maker.make(name)


if __name__ == "__main__":
    main()
