"""Makes the data sets that all the benchmarks share. README.md describes each one.

    python3 benches/datasets DIR [NAME...]

Writes each data set to DIR/NAME, and DIR/NAME/done when it is complete.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import linux
import numeric
import numpy as np
import real_tables
import text
from sklearn.datasets import load_svmlight_files

ROTAMAX = Path(__file__).resolve().parents[2] / "target/release/rotamax"
# `kernel` takes 1.7 GB, so it is made only when it is named.
USUAL = [*text.TASKS, *numeric.TASKS, *real_tables.NAMES]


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
            self._write(name, folder)
            (folder / "done").touch()
        return folder

    def _write(self, name: str, folder: Path) -> None:
        if name == "kernel":
            linux.write_kernel(folder)
        elif name in numeric.TASKS:
            numeric.TASKS[name](self, folder)
        elif name in real_tables.NAMES:
            real_tables.write(name, folder)
        else:
            rows = text.TASKS[name]()
            for split, part in zip(("train", "test"), rows, strict=True):
                lines = (f"{label}\t{row}\n" for label, row in part)
                (folder / f"{split}.tsv").write_text("".join(lines), "utf-8")
            for suffix, vectorizer in numeric.VECTORIZERS.get(name, {}).items():
                numeric.write_texts(folder, rows, vectorizer, suffix)

    def load(self, name: str) -> list:
        """Returns the training rows and labels, then the test rows and labels."""
        folder = self.make(name)
        return load_svmlight_files([folder / "train.svm", folder / "test.svm"], dtype=np.float32)

    def synth(self, folder: Path, options: str) -> None:
        """Writes what `rotamax synth` gives for these options."""
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            command = [self.rotamax, "synth", *options.split(), "--parts", "1", "--out", scratch]
            subprocess.run(command, check=True, stdout=sys.stderr)
            Path(scratch, "train/part-00000.svm").rename(folder / "train.svm")
            Path(scratch, "test.svm").rename(folder / "test.svm")


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="benches/datasets", description="Make the benchmarks' data sets."
    )
    parser.add_argument("root", type=Path, metavar="DIR")
    parser.add_argument(
        "names", nargs="*", metavar="NAME", help=f"kernel, or by default: {' '.join(USUAL)}"
    )
    parser.add_argument("--rotamax", type=Path, default=ROTAMAX)
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - {"kernel", *USUAL}:
        parser.error(f"there is no data set named {', '.join(sorted(unknown))}")
    maker = Maker(arguments.root, arguments.rotamax)
    for name in arguments.names or USUAL:
        maker.make(name)


if __name__ == "__main__":
    main()
