"""Open bugs that are what is left of others: the fix covers the usual case, but not these."""

import numpy as np
from sklearn.datasets import dump_svmlight_file

from . import known_issue, symptom
from .clusters import run


@known_issue("few-new-tiny-columns-are-learnt-slowly")
def test_few_new_tiny_columns_are_learnt_slowly():
    random = np.random.default_rng(0)
    weights = 0.3 * random.normal(size=(100, 10))
    for name, varies in [("last", 0), ("this", 1), ("test", 1)]:
        x = random.normal(size=(8000, 100))
        x[:, :4] *= varies
        y = (x @ weights + random.gumbel(size=(len(x), 10))).argmax(axis=1)
        x[:, :4] = 0.005 + 0.001 * x[:, :4]
        dump_svmlight_file(x, y, f"{name}.svm", zero_based=False)
    run("train", "last.svm", "--out", "parent")
    run("train", "this.svm", "--warm-start", "parent", "--out", "warm")
    run("train", "this.svm", "--out", "cold")
    warm, cold = (run("evaluate", it, "test.svm")["log_loss"] for it in ["warm", "cold"])
    symptom(warm > 1.02 * cold, f"the log-loss is {warm:.3f}, and {cold:.3f} without a parent")
