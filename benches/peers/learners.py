"""Each learner behind one interface. Options are written as its own documentation writes them.

`__init__` imports the learner and starts it. `train` reads the training file, trains, and saves the
model. Both are timed.
"""

import ast
import os
import pickle
import subprocess
import sys
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from datasets import ROTAMAX, Dataset

CORES = 8
SEED = 1


class Learner(ABC):
    def __init__(self, data: Dataset, options: str, model: Path):
        self.data, self.options, self.model = data, options, model

    @abstractmethod
    def train(self) -> None: ...

    @abstractmethod
    def predict(self) -> np.ndarray:
        """The likeliest class of each row of `test`."""

    @abstractmethod
    def scores(self) -> tuple[np.ndarray, bool]:
        """Rows of `loss` by classes, and whether these are proportional to probabilities."""

    def table(self, rows) -> np.ndarray:
        """Spreads rows of (class, score) pairs into a matrix."""
        matrix = []
        for pairs in rows:
            matrix.append(np.zeros(self.data.classes, np.float32))
            for label, score in pairs:
                matrix[-1][label] = score
        return np.array(matrix)

    def matrix(self, split: str):
        from sklearn.datasets import load_svmlight_file

        path, features = self.data.path(split), self.data.features
        rows, labels = load_svmlight_file(path, n_features=features, zero_based=False)
        rows.indices, rows.indptr = rows.indices.astype(np.int32), rows.indptr.astype(np.int32)
        return rows, labels


def parse_call(text: str) -> tuple[str, dict]:
    """`Name(a=1)` -> ("Name", {"a": 1})"""
    call = ast.parse(text, mode="eval").body
    return call.func.id, {word.arg: ast.literal_eval(word.value) for word in call.keywords}


class Rotamax(Learner):
    suffix = "svm"

    def number(self, label: str) -> int:
        return int(label)

    def rows(self, split: str) -> str:
        return self.data.path(split, self.suffix)

    def command(self, *words) -> str:
        words = [ROTAMAX, *words, "--threads", str(CORES)]
        return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout

    def train(self):
        self.command("train", self.rows("train"), "--out", self.model, *self.options.split())

    def predict(self):
        lines = self.command("predict", self.model, self.rows("test"), "--top", "1")
        return np.array([self.number(line.partition("\t")[0]) for line in lines.splitlines()])

    def scores(self):
        top = str(self.data.classes)
        lines = self.command("predict", self.model, self.rows("loss"), "--top", top)
        rows = (line.split("\t") for line in lines.splitlines())
        pairs = (
            zip(map(self.number, row[::2]), map(float, row[1::2]), strict=True) for row in rows
        )
        return self.table(pairs), True


class RotamaxOnText(Rotamax):
    """It reads the raw text, and so chooses its own features."""

    suffix = "tsv"

    def __init__(self, *args):
        super().__init__(*args)
        labels = (line.partition("\t")[0] for line in self.data.lines("train", "tsv"))
        self.numbers = dict(zip(labels, self.data.labels("train"), strict=True))

    def number(self, label: str) -> int:
        return self.numbers[label]


class NapkinXC(Learner):
    def __init__(self, *args):
        from napkinxc import models

        super().__init__(*args)
        kind, self.keywords = parse_call(self.options)
        make = getattr(models, kind)
        self.tree = make(str(self.model), threads=CORES, seed=SEED, **self.keywords)

    def train(self):
        self.tree.fit_on_file(self.data.path("train"))

    def predict(self):
        return np.array(self.tree.predict_for_file(self.data.path("test"), top_k=1))[:, 0]

    def scores(self):
        logistic = self.keywords.get("loss", "log") == "log"
        top = self.data.classes if logistic else 1
        rows = self.tree.predict_proba_for_file(self.data.path("loss"), top_k=top)
        return self.table(rows), logistic


class Pecos(Learner):
    """XR-Linear. The options are `XLinearModel.train`'s, and `nr_splits` of the tree's builder."""

    def __init__(self, *args):
        # Threads that spin while they wait make it several times slower on a shared machine.
        os.environ["OMP_WAIT_POLICY"] = "passive"
        from pecos import xmc
        from pecos.utils import smat_util
        from pecos.xmc.xlinear.model import XLinearModel

        super().__init__(*args)
        self.xmc, self.load, self.library = xmc, smat_util.load_matrix, XLinearModel

    def train(self):
        keywords = parse_call(self.options)[1]
        rows, labels = (self.load(self.data.path("train", f"{name}.npz")) for name in "xy")
        embedding = self.xmc.LabelEmbeddingFactory.create(
            labels, rows, method="pifa", threads=CORES
        )
        splits = keywords.pop("nr_splits", 16)
        tree = self.xmc.Indexer.gen(embedding, nr_splits=splits, seed=SEED, threads=CORES)
        self.library.train(rows, labels, C=tree, threads=CORES, **keywords).save(str(self.model))

    def likeliest(self, split: str) -> np.ndarray:
        fitted = self.library.load(str(self.model), is_predict_only=True)
        rows = self.matrix(split)[0].astype(np.float32)
        return fitted.predict(rows, only_topk=1, threads=CORES).indices

    def predict(self):
        return self.likeliest("test")

    def scores(self):
        return self.likeliest("loss")[:, None], False


class Omikuji(Learner):
    """The options are fields of its `HyperParam`."""

    def __init__(self, *args):
        import omikuji

        super().__init__(*args)
        self.library = omikuji.Model

    def train(self):
        settings = self.library.default_hyper_param()
        for name, value in parse_call(self.options)[1].items():
            setattr(settings, name, value)
        path = self.data.path("train", "xmc")
        self.fitted = self.library.train_on_data(path, settings, n_threads=CORES)
        self.fitted.save(str(self.model))

    def likeliest(self, split: str) -> np.ndarray:
        def of_line(line: str) -> int:
            pairs = (pair.split(":") for pair in line.split()[1:])
            return self.fitted.predict([(int(i), float(x)) for i, x in pairs], top_k=1)[0][0]

        self.fitted.densify_weights(0.05, n_threads=CORES)
        with ThreadPoolExecutor(CORES) as pool:  # it predicts one row in each call
            return np.array(list(pool.map(of_line, self.data.lines(split))))

    def predict(self):
        return self.likeliest("test")

    def scores(self):
        return self.likeliest("loss")[:, None], False


class Liblinear(Learner):
    def __init__(self, *args):
        import sklearn.datasets  # noqa: F401 (its parser is far faster than LIBLINEAR's Python one)
        from liblinear import liblinearutil

        super().__init__(*args)
        self.library = liblinearutil

    def train(self):
        rows, labels = self.matrix("train")
        self.fitted = self.library.train(labels, rows, f"-q {self.options}")
        self.library.save_model(str(self.model), self.fitted)

    def margins(self, rows) -> np.ndarray:
        shape = (self.fitted.nr_feature + (self.fitted.bias >= 0), self.fitted.nr_class)
        weights = np.ctypeslib.as_array(self.fitted.w, shape)
        intercepts = weights[-1] * self.fitted.bias if self.fitted.bias >= 0 else 0
        margins = rows @ weights[: rows.shape[1]] + intercepts
        return margins[:, np.argsort(self.fitted.get_labels())]

    def predict(self):
        return in_batches(lambda rows: self.margins(rows).argmax(axis=1), self.matrix("test")[0])

    def scores(self):
        margins = self.margins(self.matrix("loss")[0])
        logistic = self.fitted.is_probability_model()
        return (1 / (1 + np.exp(-margins)) if logistic else margins), logistic


def in_batches(function, rows) -> np.ndarray:
    """Keeps a matrix of rows by classes small."""
    return np.concatenate([function(rows[at : at + 2000]) for at in range(0, rows.shape[0], 2000)])


class FastText(Learner):
    def __init__(self, *args):
        import fasttext

        super().__init__(*args)
        self.library = fasttext

    def train(self):
        path, keywords = self.data.path("train", "words"), parse_call(self.options)[1]
        self.fitted = self.library.train_supervised(
            path, thread=CORES, seed=SEED, verbose=0, **keywords
        )
        self.fitted.save_model(str(self.model))

    def likeliest(self, split: str, count: int):
        texts = [line.partition(" ")[2] for line in self.data.lines(split, "words")]
        labels, probabilities = self.fitted.predict(texts, k=count)
        return [[int(x.removeprefix("__label__")) for x in row] for row in labels], probabilities

    def predict(self):
        return np.array(self.likeliest("test", 1)[0])[:, 0]

    def scores(self):
        return self.table(map(zip, *self.likeliest("loss", -1))), True


class VowpalWabbit(Learner):
    def __init__(self, *args):
        import vowpalwabbit

        super().__init__(*args)
        self.library = vowpalwabbit

    def command(self, words: str) -> None:
        self.library.Workspace(f"--quiet {words}").finish()

    def train(self):
        # Classes count from 1, except for --plt, which is given a class 0 that no row has.
        classes = self.data.classes + ("--plt" in self.options)
        options = f"--loss_function logistic {self.options.replace('K', str(classes))}"
        if "--passes" in options:
            options += f" --holdout_off --cache_file {self.model}.cache"
        self.command(f"-d {self.data.path('train', 'vw')} -f {self.model} {options}")

    def output(self, split: str, options: str = "") -> list[str]:
        out = self.model.with_suffix(".out")
        if "--plt" in self.options:
            options += " --top_k 1"
        rows = self.data.path(split, "vw")
        self.command(f"-t -i {self.model} -d {rows} -p {out} --loss_function logistic {options}")
        return out.read_text().splitlines()

    def predict(self):
        return np.array([int(line.split()[0]) - 1 for line in self.output("test")])

    def scores(self):
        if "--oaa" not in self.options:  # the trees give a class and nothing more
            return np.array([[int(line)] for line in self.output("loss")]), False
        lines = self.output("loss", "--probabilities")
        rows = [[pair.partition(":")[2] for pair in line.split()] for line in lines]
        return np.array(rows, np.float32), True


class ScikitLearn(Learner):
    def __init__(self, *args):
        import sklearn.datasets  # noqa: F401
        from sklearn import linear_model

        super().__init__(*args)
        kind, keywords = parse_call(self.options)
        self.estimator = getattr(linear_model, kind)(random_state=SEED, **keywords)

    def train(self):
        rows, labels = self.matrix("train")
        self.estimator.fit(rows.astype(np.float32), labels)
        with open(self.model, "wb") as file:
            pickle.dump(self.estimator, file)

    def predict(self):
        # Otherwise every batch would transpose the weights.
        self.estimator.coef_ = np.asfortranarray(self.estimator.coef_)
        return in_batches(self.estimator.predict, self.matrix("test")[0].astype(np.float32))

    def scores(self):
        rows = self.matrix("loss")[0].astype(np.float32)
        if hasattr(self.estimator, "predict_proba"):
            return self.estimator.predict_proba(rows), True
        return self.estimator.decision_function(rows), False


class Spark(Learner):
    HEAP = "22g"  # the JVM needs some room beside it, under the cap

    def __init__(self, *args):
        from pyspark.ml import classification
        from pyspark.sql import SparkSession

        super().__init__(*args)
        os.environ.update(PYSPARK_PYTHON=sys.executable, SPARK_LOCAL_IP="127.0.0.1")
        settings = {
            "spark.driver.memory": self.HEAP,
            "spark.driver.maxResultSize": "0",
            "spark.local.dir": str(self.model.parent),
            "spark.ui.enabled": "false",
        }
        builder = SparkSession.builder.master(f"local[{CORES}]")
        self.session = builder.config(map=settings).getOrCreate()
        kind, keywords = parse_call(self.options)
        self.estimator = getattr(classification, kind)(**keywords)

    def frame(self, split: str):
        reader = self.session.read.format("libsvm").option("numFeatures", self.data.features)
        return reader.load(self.data.path(split))

    def train(self):
        self.fitted = self.estimator.fit(self.frame("train"))
        self.fitted.save(str(self.model))

    def column(self, split: str, name: str) -> list:
        return [row[0] for row in self.fitted.transform(self.frame(split)).select(name).collect()]

    def predict(self):
        return np.array(self.column("test", "prediction"))

    def scores(self):
        return np.array([row.toArray() for row in self.column("loss", "probability")]), True


# The name in tables -> (the adapter, the package whose version is recorded)
LEARNERS = {
    "rotamax": (Rotamax, None),
    "napkinXC": (NapkinXC, "napkinxc"),
    "PECOS": (Pecos, "libpecos"),
    "Omikuji": (Omikuji, "omikuji"),
    "LIBLINEAR": (Liblinear, "liblinear-multicore"),
    "fastText": (FastText, "fasttext"),
    "Vowpal Wabbit": (VowpalWabbit, "vowpalwabbit"),
    "scikit-learn": (ScikitLearn, "scikit-learn"),
    "Spark MLlib": (Spark, "pyspark"),
    "rotamax on raw text": (RotamaxOnText, None),
}
