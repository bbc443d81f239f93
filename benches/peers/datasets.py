"""A copy of each data set of benches/datasets in every peer's own format. None of this is timed."""

import json
import subprocess
import sys
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
ROTAMAX = ROOT / "target/release/rotamax"

# Log-loss needs every class's probability, which some peers are slow to give.
LOSS_ROWS = {"wordnet": 2000, "places": 500, "catalogue": 2000}


@dataclass(frozen=True)
class Dataset:
    """Files named SPLIT.FORMAT. The split `loss` is the first rows of `test`."""

    folder: Path
    classes: int
    features: int

    @classmethod
    def open(cls, folder: Path) -> "Dataset":
        return cls(folder, **json.loads((folder / "shape.json").read_text()))

    def path(self, split: str, suffix: str = "svm") -> str:
        return str(self.folder / f"{split}.{suffix}")

    def lines(self, split: str, suffix: str = "svm") -> list[str]:
        return Path(self.path(split, suffix)).read_text("utf-8").split("\n")[:-1]

    def labels(self, split: str) -> list[int]:
        return [int(line.partition(" ")[0]) for line in self.lines(split)]


def prepare(name: str, folder: Path) -> None:
    if (folder / "shape.json").exists():
        return
    subprocess.run([sys.executable, ROOT / "benches/datasets", folder.parent, name], check=True)
    for path in [*folder.glob("test.svm"), *folder.glob("test.tsv")]:
        with open(path, "rb") as test:
            path.with_stem("loss").write_bytes(b"".join(islice(test, LOSS_ROWS[name])))
    shapes = {split: convert(folder / f"{split}.svm") for split in ("train", "test", "loss")}
    convert_for_label_trees(folder / "train.svm", **shapes["train"])
    (folder / "shape.json").write_text(json.dumps(shapes["train"]))


def convert_for_label_trees(svm: Path, classes: int, features: int) -> None:
    """Writes the rows for Omikuji, which wants a header, and for PECOS, which reads matrices."""
    import numpy as np
    from scipy import sparse
    from sklearn.datasets import load_svmlight_file

    rows, labels = load_svmlight_file(svm, dtype=np.float32, n_features=features, zero_based=False)
    count = len(labels)
    # Omikuji counts features from 0, so it is given a feature 0 that no row has.
    text = svm.read_text().replace(" \n", "\n")  # it refuses a space at the end of an empty row
    svm.with_suffix(".xmc").write_text(f"{count} {features + 1} {classes}\n{text}")
    ones = (np.ones(count, np.float32), (np.arange(count), labels.astype(np.int32)))
    sparse.save_npz(svm.with_suffix(".x.npz"), rows, compressed=False)
    sparse.save_npz(svm.with_suffix(".y.npz"), sparse.csr_matrix(ones), compressed=False)


def convert(svm: Path) -> dict[str, int]:
    """Writes the rows for Vowpal Wabbit and for fastText, which takes words without values."""
    classes = features = 0
    with (
        open(svm) as rows,
        open(svm.with_suffix(".vw"), "w") as vw,
        open(svm.with_suffix(".words"), "w") as words,
    ):
        for row in rows:
            label, *pairs = row.split()
            indices = [pair.partition(":")[0] for pair in pairs]
            print(int(label) + 1, "|", *pairs, file=vw)
            print(f"__label__{label}", *indices, file=words)
            classes = max(classes, int(label) + 1)
            features = max(features, int(indices[-1]) if indices else 0)
    return {"classes": classes, "features": features}
