"""Times each feature beside the same work without it, by the command, in Python and on a cluster.

    pip install . pandas pyarrow deltalake 'pyiceberg[sql-sqlite]'
    rotamax synth --listings --rows 2000000 --classes 20000 --seed 7 --out DATA
    python benches/cluster/features.py DATA

It measures the package that is installed, and that package's program. A line has the seconds of the
three ways, in that order. Python trains on the files, and scores a data frame with a model that is
already open. It fails unless the three ways give the same model or the same answers.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from commands import COLUMNS, NODE_OPTIONS, NODES, OPTIONS, PROGRAM, read_table
from deltalake import write_deltalake
from local_cluster import LocalCluster
from program import Rotamax
from pyiceberg.catalog.sql import SqlCatalog

import rotamax

SEPARATOR = " > "
FAILURES: list[str] = []


def as_arguments(options: dict[str, object]) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


def race(name: str, *ways: Callable[[], object]) -> object:
    """Prints the seconds of each way, and returns their result. A failure stops no other race."""
    times, results = [], []
    for way in ways:
        began = time.monotonic()
        try:
            results.append(way())
        except (Exception, SystemExit) as error:
            results.append(error)
        times.append(f"{time.monotonic() - began:.2f}")
    print(name, *times, flush=True)
    if any(result != results[0] or isinstance(result, BaseException) for result in results):
        FAILURES.append(name)
        print("FAILED", *(f"{result!r:.100}" for result in results), flush=True)
    return results[0]


def write_tables(parts: list[Path], folder: Path) -> dict[str, Path]:
    """The same rows in each format, with a commit for each part, and the names of their labels."""
    options = pyarrow.csv.ConvertOptions(strings_can_be_null=True, null_values=[""])
    tables = [pyarrow.csv.read_csv(part, convert_options=options) for part in parts]
    (folder / "parquet").mkdir()
    catalogue = SqlCatalog("bench", uri="sqlite:///:memory:", warehouse=f"file://{folder}")
    catalogue.create_namespace("shop")
    iceberg = catalogue.create_table("shop.listings", tables[0].schema)
    for part, table in zip(parts, tables, strict=True):
        pyarrow.parquet.write_table(table, folder / "parquet" / f"{part.stem}.parquet")
        write_deltalake(folder / "delta", table, mode="append")
        iceberg.append(table)
    labels = pa.concat_tables(tables)["category"].unique().to_pylist()
    names = [label.rpartition(SEPARATOR)[2] for label in labels]
    pd.DataFrame({"label": labels, "name": names}).to_csv(folder / "names.csv", index=False)
    metadata = Path(iceberg.metadata_location.removeprefix("file://"))
    return {"parquet": folder / "parquet", "delta": folder / "delta", "iceberg": metadata}


class Features:
    def __init__(self, data: Path, scratch: Path, cluster: Rotamax):
        self.rows, self.scratch, self.cluster = data / "train", scratch, cluster
        self.jobs: dict[str, int] = {}
        self.test, self.table = scratch / "test.csv", read_table(data / "test.csv")
        self.table["department"] = self.table["category"].str.partition(SEPARATOR)[0]
        self.table.to_csv(self.test, index=False)

    def train(self, name: str, rows: Path, **options: object) -> object:
        """Leaves a job and a folder of that name, and returns their fingerprint."""
        job, out = [rows, *OPTIONS, *as_arguments(options)], self.scratch / f"model-{name}"
        options |= {"label_column": "category", "out": f"{out}-python", **COLUMNS}

        def submit() -> str:
            report = self.cluster.call("submit", *job, "--shared", "--wait")
            self.jobs[name] = report["job"]
            return report["fingerprint"]

        return race(
            name,
            lambda: PROGRAM.call("train", *job, "--out", out)["fingerprint"],
            lambda: rotamax.train(str(rows), **options).fingerprint,
            submit,
        )

    def run(self) -> str:
        """As many processes as the cluster has nodes. It includes their start and the export."""
        places = ["--state", self.scratch / "state", "--out", self.scratch / "model-run"]
        job = [self.rows, *OPTIONS, "--ngrams=2", "--nodes", NODES, *NODE_OPTIONS, *places]
        command = PROGRAM.command("run", *job, "--listen=127.0.0.1:0")
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        processes = [subprocess.Popen(command, **quiet) for _ in range(NODES)]
        if any([process.wait() for process in processes]):
            sys.exit("FAILED: a process of `run` did not exit with status 0")
        return rotamax.Model.load(self.scratch / "model-run").fingerprint

    def evaluate(self, name: str, model: rotamax.Model, **options: str) -> None:
        rows = [self.test, *as_arguments(options)]
        race(
            name,
            lambda: PROGRAM.call("evaluate", self.scratch / "model-csv", *rows)["top1"],
            lambda: model.evaluate(self.table, **options)["top1"],
            lambda: self.cluster.call("evaluate", self.jobs["csv"], *rows, "--shared")["top1"],
        )

    def predict(self, name: str, model: rotamax.Model, within: str | None = None) -> None:
        """Each way ends with its labels in memory."""
        separator = {"label_separator": SEPARATOR} if within else {}
        rows = [self.test, *as_arguments(separator | {"within_column": within} if within else {})]
        branches = self.table[within] if within else None

        def labels(program: Rotamax, source: object, out: Path, *options: str) -> list[str]:
            program.call("predict", source, *rows, "--id-column=sku", "--out", out, *options)
            return list(pd.read_parquet(out).set_index("sku")["label"][self.table["sku"]])

        out = self.scratch / name
        race(
            name,
            partial(labels, PROGRAM, self.scratch / "model-csv", out.with_suffix(".parquet")),
            lambda: list(model.predict(self.table, 1, within=branches, **separator).labels[:, 0]),
            partial(labels, self.cluster, self.jobs["csv"], out, "--shared"),
        )

    def promote(self, name: str, trained: str, *flags: str, **options: object) -> None:
        folder, stores = self.scratch / f"model-{trained}", self.scratch / "store"
        model, rows = rotamax.Model.load(folder), ["--test", self.test, *flags]
        race(
            name,
            lambda: PROGRAM.ask("promote", folder, f"{stores}-1", *rows)["event"],
            lambda: rotamax.Store(f"{stores}-2").promote(model, self.table, **options)["event"],
            lambda: self.cluster.ask("promote", self.jobs[trained], f"{stores}-3", *rows)["event"],
        )


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    parser.add_argument("data", type=Path, help="a folder that `synth --listings` wrote")
    data = parser.parse_args().data.resolve()
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder) / "files"
        scratch.mkdir()
        tables = write_tables(sorted(data.glob("train/*.csv")), scratch)
        up = [*NODE_OPTIONS, "--data-root", data, "--data-root", scratch, "--output-root", scratch]
        with LocalCluster(PROGRAM.binary, Path(folder) / "cluster", NODES, up) as cluster:
            cluster.up()
            features = Features(data, scratch, cluster.program)
            formats = {"csv": features.rows, **tables}
            fingerprints = {features.train(*each, ngrams=2) for each in formats.items()}
            if fingerprints != {race("run", features.run)}:
                FAILURES.append("one model from all formats and `run`")
            features.train("chosen-terms", features.rows)
            features.train("names", features.rows, ngrams=2, label_names=scratch / "names.csv")
            model = rotamax.Model.load(scratch / "model-csv")
            features.evaluate("evaluate", model)
            features.evaluate("by", model, by="brand")
            features.predict("predict", model)
            features.predict("within", model, within="department")
            features.promote("first", "csv", "--first", first=True)
            features.promote("promote", "names", "--by=brand", by="brand")
    if FAILURES:
        sys.exit(f"FAILED: {', '.join(FAILURES)}")


if __name__ == "__main__":
    main()
