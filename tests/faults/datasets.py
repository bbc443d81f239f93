"""Makes the data and the queries of each job, and records what the reference gives for them."""

import argparse
import hashlib
import json
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, fields, replace
from pathlib import Path
from zlib import crc32

import pyarrow.parquet as parquet

from . import lakes
from .record import Recorder

QUERY_ROWS = [1, 3, 10, 40, 150]
ALL_ROWS = len(QUERY_ROWS)  # The query of a scoring job, which is all the training rows.
# The forms of data. PRICED has a column that is far out of scale. DENSE has signed values in every
# column, so it is not screened. TABLE is CSV with a text, a category and a number in each row.
PLAIN, TEXT, PRICED, DENSE, TABLE = FORMS = range(5)
# LISTINGS is `synth --listings` with some bad rows. Its text features are chosen from the data, and
# the spec's `features` is its `--max-features`.
LISTINGS = 5
# SIGNED is as sparse as PLAIN, but half of its values are negative.
SIGNED = 6
# VECTORS is `synth --listings --whole`: Parquet, with an embedding beside the other columns.
VECTORS = 7
# These are listings in a table that has deleted, unclassified and test rows. Their jobs choose
# their terms, and learn the labels' names.
DELTA, ICEBERG = LAKES = 8, 9
FORM_NAMES = {
    PLAIN: "sparse",
    SIGNED: "signed",
    DENSE: "dense",
    PRICED: "out-of-scale",
    TABLE: "table",
    TEXT: "text",
    LISTINGS: "listings",
    VECTORS: "vectors",
    DELTA: "delta",
    ICEBERG: "iceberg",
}
_SUFFIXES = {TEXT: "tsv", TABLE: "csv", LISTINGS: "csv", VECTORS: "parquet"}
_SUFFIXES |= dict.fromkeys(LAKES, "parquet")
# These rows cannot be read. A job may skip exactly this many, so it fails if it counts one twice.
_BAD_LISTINGS = [
    "B1,Mug with no price,Acme,free,Mugs",
    "B2,Mug, with one field too many,Acme,1.00,Mugs",
    'B3,"Mug with a quote that is never closed,Acme,1.00,Mugs',
    "B4,Mug with no label,Acme,1.00,",
    "B5,Mug with too few fields",
]
# The fields in which both `train` and `status` report on the reading of the data.
REPORT_FIELDS = ("bad_rows", "first_bad_rows", "chosen_features", "warnings")
_DENSE_COLUMNS = 24
# A job this large is there to need several slices, so `--data` must not change its size.
_LARGE_ROWS = 100_000
# Text gives many more features than numbered rows do. With more rows, small nodes would refuse it.
_MOST_ROWS_OF_TEXT = 6000


@dataclass(frozen=True)
class Spec:
    """Everything that decides a job's bits."""

    rows: int
    features: int
    classes: int
    epochs: int
    seed: int = 0
    block_width: int = 16
    nnz: int = 20
    form: int = PLAIN
    warm: int = 0  # With 1, it starts from its `parent`.
    exact: int = 0  # With 1, it has `--exact`.
    part_rows: int = 0  # With 0, it has no `--part-rows`, and no lap of so few rows is split.

    @property
    def parent(self) -> "Spec":
        """The smaller job whose model a warm start begins from."""
        return replace(self, classes=self.classes * 3 // 4, epochs=2, warm=0)

    @property
    def last_epoch(self) -> int:
        return self.epochs + self.warm

    @property
    def name(self) -> str:
        """All the fields joined by dashes, as the record and the command line name a job."""
        return "-".join(map(str, asdict(self).values()))

    @staticmethod
    def named(name: str) -> "Spec":
        return Spec(*map(int, name.split("-")))

    def options(self) -> list:
        options = ["--epochs", self.epochs, "--seed", self.seed, "--block-width", self.block_width]
        options += ["--exact"] * self.exact
        return options + ["--part-rows", self.part_rows] * bool(self.part_rows)

    def reading_options(self) -> list:
        columns = ["--text-column=title", "--category-column=brand", "--number-column=price"]
        if self.form == LISTINGS:
            limits = ["--max-bad-rows", len(_BAD_LISTINGS), "--max-features", self.features]
            return ["--label-column=category", *columns, *limits]
        if self.form == VECTORS:
            more = ["--text-column=description", "--vector-column=embedding", "--ngrams=1"]
            return ["--label-column=category", *columns, *more]
        if self.form in LAKES:
            return ["--label-column=category", *columns, "--text-column=notes"]
        return columns if self.form == TABLE else []


@dataclass(frozen=True)
class JobOverrides:
    """The options that give the same kind of rows or the same recipe to all the jobs of a run."""

    data: str | None
    recipe: str | None
    split_laps: bool

    @staticmethod
    def add_arguments(parser: argparse.ArgumentParser):
        parser.add_argument(
            "--data",
            choices=[name for form, name in FORM_NAMES.items() if form not in (LISTINGS, *LAKES)],
            help=f"the rows of each job with under {_LARGE_ROWS:,} of them [default: a mix]",
        )
        recipe = parser.add_mutually_exclusive_group()
        recipe.add_argument(
            "--recipe", choices=["default", "exact"], help="of every job [default: a mix]"
        )
        # It puts faults on split laps. It is off because it leaves out the exact recipe. Turn it on
        # after a change to laps. Its gain was not measured. See journal/fault-checks.md.
        recipe.add_argument(
            "--split-laps", action="store_true", help="use the default recipe, and split most laps"
        )

    @classmethod
    def from_arguments(cls, args: argparse.Namespace):
        return cls(*(getattr(args, field.name) for field in fields(cls)))

    def adjust(self, spec: Spec) -> Spec:
        if self.data and spec.rows < _LARGE_ROWS and spec.form != LISTINGS:
            spec = replace(spec, form={name: form for form, name in FORM_NAMES.items()}[self.data])
            if spec.form in (TEXT, TABLE, VECTORS):
                spec = replace(spec, rows=min(spec.rows, _MOST_ROWS_OF_TEXT))
        if self.split_laps:
            # A lap is split if its class block has at least twice `part_rows` rows.
            block_rows = spec.rows * spec.block_width // spec.classes
            return replace(spec, exact=0, part_rows=block_rows // 3)
        if self.recipe == "exact":
            # Rows take less memory with `--exact`, so a large job needs more to outgrow a node.
            grows = spec.rows >= _LARGE_ROWS and not spec.exact
            return replace(spec, rows=spec.rows + spec.rows // 2 * grows, exact=1, part_rows=0)
        return replace(spec, exact=0) if self.recipe else spec


def summarise(answer: dict) -> dict:
    """Returns an answer's epoch and fingerprint, and a hash that covers every digit of it."""
    digest = hashlib.sha256(json.dumps(answer, sort_keys=True).encode()).hexdigest()
    return {"epoch": answer["epoch"], "fingerprint": answer["fingerprint"], "sha256": digest}


def summarise_folder(model: Path) -> dict:
    """Does the same for a model's folder, with a hash that covers every file."""
    files = sorted(path for path in model.rglob("*") if path.is_file())
    hashes = {str(f.relative_to(model)): hashlib.sha256(f.read_bytes()).hexdigest() for f in files}
    manifest = json.loads((model / "manifest.json").read_text())
    return summarise({"epoch": manifest["epoch"], "fingerprint": manifest["fingerprint"], **hashes})


def summarise_compact(made: dict) -> dict:
    """Does the same for what `compact` prints, whose checksum covers every byte of the file."""
    return {"epoch": made["epoch"], "fingerprint": made["fingerprint"], "sha256": made["checksum"]}


def summarise_table(printed: dict, parts: list[Path]) -> dict:
    """Does the same for what `predict --out` prints, and every row of the files that it wrote."""
    rows = [row for part in parts for row in parquet.read_table(part).to_pylist()]
    return summarise(printed | {"job": None, "answers": rows})


def _rewrite_as_text(folder: Path):
    for path in folder.rglob("*.svm"):
        rows = re.sub(r"^(\S+) ", r"\1\t", path.read_text(), flags=re.M)
        path.with_suffix(".tsv").write_text(re.sub(r"(\d+):\S+", r"w\1", rows))
        path.unlink()


def _add_prices(folder: Path, index: int):
    for path in folder.rglob("*.svm"):
        rows = path.read_text().splitlines()
        path.write_text("".join(f"{row} {index}:{crc32(row.encode()) % 500}\n" for row in rows))


def _negate_some_values(folder: Path):
    def signed(cell: re.Match) -> str:
        return f"{cell[1]}:{'-' * (crc32(cell[0].encode()) % 2)}{cell[2]}"

    for path in folder.rglob("*.svm"):
        path.write_text(re.sub(r"(\d+):(\S+)", signed, path.read_text()))


def _rewrite_as_dense(folder: Path):
    """Each class has a centre, and each row is that centre with noise."""
    for path in folder.rglob("*.svm"):
        rows = []
        for row in path.read_text().splitlines():
            label = row.split()[0]
            centre, noise = random.Random(label), random.Random(row)
            values = (centre.gauss(0, 1) + noise.gauss(0, 1) for _ in range(_DENSE_COLUMNS))
            rows.append(" ".join([label, *(f"{at}:{x:.3f}" for at, x in enumerate(values))]))
        path.write_text("\n".join(rows) + "\n")


def _rewrite_as_table(folder: Path):
    for path in folder.rglob("*.svm"):
        rows = ["label,title,brand,price"]
        for row in path.read_text().splitlines():
            label, words = row.split()[0], re.findall(r"(\d+):", row)
            title, price = ", ".join(f"w{word}" for word in words), crc32(row.encode()) % 500 - 50
            rows.append(f'{label},"{title}",b{int(words[0]) % 40},{price if price % 7 else ""}')
        path.with_suffix(".csv").write_text("\n".join(rows) + "\n")
        path.unlink()


def _add_bad_listings(folder: Path):
    """Puts the bad rows into the parts, and makes the queries. The larger ones have a bad row."""
    rng, parts = random.Random(0), sorted((folder / "train").iterdir())
    for bad_row in _BAD_LISTINGS:
        lines = (part := rng.choice(parts)).read_text().splitlines()
        lines.insert(rng.randint(1, len(lines)), bad_row)
        part.write_text("\n".join(lines) + "\n")
    header, *lines = (folder / "test.csv").read_text().splitlines()
    lines.insert(8, _BAD_LISTINGS[0])
    for query, rows in enumerate(QUERY_ROWS):
        text = "\n".join([header, *lines[query : query + rows]]) + "\n"
        (folder / f"query-{query}.csv").write_text(text)


class DataSets:
    """The data sets of one run. Each is made when it is first needed."""

    def __init__(self, binary: Path, folder: Path, seed: int):
        self._binary, self._folder = binary, folder
        self._data_seed = seed - 1  # Runs count from 1, and `synth` from 0.

    def _run(self, *args) -> str:
        done = subprocess.run(map(str, [self._binary, *args]), capture_output=True, text=True)
        assert done.returncode == 0, f"{args}: {done.stderr}"
        return done.stdout

    def data(self, spec: Spec) -> Path:
        """Returns a folder that has the training files in train/, and the queries beside it."""
        name = f"data-{spec.rows}-{spec.features}-{spec.classes}-{spec.nnz}-{spec.form}"
        folder = self._folder / name
        if not folder.exists() and spec.form == LISTINGS:
            shape = ["--rows", spec.rows, "--classes", spec.classes, "--seed", self._data_seed]
            self._run("synth", "--listings", *shape, "--parts", 6, "--out", folder)
            _add_bad_listings(folder)
        elif not folder.exists() and spec.form in LAKES:
            shape = ["--rows", spec.rows, "--classes", spec.classes, "--seed", self._data_seed]
            self._run("synth", "--listings", *shape, "--parts", 6, "--out", folder)
            lakes.rewrite(folder, spec.form == DELTA, QUERY_ROWS)
        elif not folder.exists() and spec.form == VECTORS:
            shape = ["--rows", spec.rows, "--classes", spec.classes, "--seed", self._data_seed]
            self._run("synth", "--listings", "--whole", *shape, "--parts", 6, "--out", folder)
            table = parquet.read_table(folder / "test.parquet")
            for query, rows in enumerate(QUERY_ROWS):
                parquet.write_table(table.slice(query, rows), folder / f"query-{query}.parquet")
        elif not folder.exists():
            shape = ["--rows", spec.rows, "--features", spec.features, "--classes", spec.classes]
            shape += ["--nnz", spec.nnz, "--seed", self._data_seed]
            self._run("synth", *shape, "--parts", 6, "--out", folder)
            lines = (folder / "test.svm").read_text().splitlines(keepends=True)
            for query, rows in enumerate(QUERY_ROWS):
                (folder / f"query-{query}.svm").write_text("".join(lines[query : query + rows]))
            if spec.form == TEXT:
                _rewrite_as_text(folder)
            elif spec.form == PRICED:
                _add_prices(folder, spec.features + 1)
            elif spec.form == SIGNED:
                _negate_some_values(folder)
            elif spec.form == DENSE:
                _rewrite_as_dense(folder)
            elif spec.form == TABLE:
                _rewrite_as_table(folder)
        return folder

    def name_options(self, spec: Spec) -> list:
        return ["--label-names", self.data(spec) / "names.csv"] if spec.form in LAKES else []

    def reading_options(self, spec: Spec) -> list:
        """Returns the spec's own, and those that depend on what is in its folder."""
        filters = lakes.FILTERS if spec.form in LAKES else []
        return [*spec.reading_options(), *filters, *self.name_options(spec)]

    def scoring_options(self, spec: Spec, op: str, query: int) -> list:
        """A lake is judged on its test rows, and about half of its queries limit their answers."""
        if spec.form not in LAKES:
            return []
        if op == "evaluate":
            return lakes.TEST_SPLIT if query == ALL_ROWS else ["--test-split", "none"]
        limits = ["--exclude", self.data(spec) / "excluded.txt"]
        limits += ["--label-separator", lakes.SEPARATOR]
        if query == ALL_ROWS:
            return limits
        return [] if query % 2 else [*limits, "--within-column", "branch"]

    def query(self, spec: Spec, number: int) -> Path:
        if number == ALL_ROWS:
            return self.data(spec) / "train"
        return self.data(spec) / f"query-{number}.{_SUFFIXES.get(spec.form, 'svm')}"

    def validation_rows(self, spec: Spec) -> Path:
        """Returns the rows for `--validation`. They are many, so that a fault can interrupt it."""
        return self.data(spec) / "train"

    def parent_model(self, spec: Spec) -> Path:
        """Returns the folder of the reference's model for `spec.parent`."""
        folder = self._folder / f"parent-of-{spec.name}"
        if not folder.exists():
            options = [*spec.parent.options(), *self.reading_options(spec.parent), "--reference"]
            self._run("train", self.data(spec.parent) / "train", *options, "--out", folder)
        return folder

    def record_references(self, recorder: Recorder, calls: list[dict]):
        """Trains every job that was submitted, and asks it everything that the cluster answered."""
        names = {call["spec"] for call in calls if call["op"] == "submit" and call["exit"] != 3}
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda name: self._record(recorder, Spec.named(name), calls), names))

    def _record(self, recorder: Recorder, spec: Spec, calls: list[dict]):
        models = self._train(recorder, spec)
        if spec.form in LAKES:
            self._train_on_plain_rows(recorder, spec)
        if any(call.get("spec") == spec.name and "--validation" in call["args"] for call in calls):
            model, rows = models / f"epoch-{spec.last_epoch}", self.validation_rows(spec)
            options = self.scoring_options(spec, "evaluate", ALL_ROWS)
            figures = json.loads(self._run("evaluate", model, rows, *options, "--json"))
            recorder.add("reference", spec=spec.name, op="validate", query=None, **figures)
        questions = {
            (call["op"], call.get("query"), call["answer"]["epoch"])
            for call in calls
            if call.get("spec") == spec.name and "sha256" in (call["answer"] or {})
        }
        # An archived model is compared with the export of the last epoch.
        for op, query, epoch in questions | {("export", None, spec.last_epoch)}:
            if (model := models / f"epoch-{epoch}").exists():
                answer = self._ask(spec, model, op, query)
                recorder.add("reference", spec=spec.name, op=op, query=query, **answer)

    def _train(self, recorder: Recorder, spec: Spec) -> Path:
        models = self._folder / f"reference-{spec.name}"
        how = ["--reference", "--keep-epochs", models, "--out", models.with_suffix(".last")]
        reading = self.reading_options(spec)
        if spec.warm:
            how += ["--warm-start", self.parent_model(spec)]
        how += [*spec.options(), *reading, "--json"]
        trained = json.loads(self._run("train", self.data(spec) / "train", *how))
        report = {field: trained.get(field) for field in REPORT_FIELDS}
        if spec.form == LISTINGS:
            assert report["bad_rows"] == len(_BAD_LISTINGS), report
            assert any("--max-features" in each for each in report["warnings"]), report
        recorder.add("reference", spec=spec.name, op="read", query=None, epoch=0, **report)
        for epoch in range(1, spec.last_epoch + 1):
            manifest = json.loads((models / f"epoch-{epoch}/manifest.json").read_text())
            recorder.add(
                "reference",
                spec=spec.name,
                op="train",
                query=None,
                epoch=epoch,
                fingerprint=manifest["fingerprint"],
                loss=manifest["losses"][-1],
                blocks=[block["digest"] for block in manifest["class_blocks"]],
                example_blocks=manifest["shape"]["example_blocks"],
            )
        return models

    def _train_on_plain_rows(self, recorder: Recorder, spec: Spec) -> None:
        how = [*spec.options(), *spec.reading_options(), *self.name_options(spec), "--threads", 1]
        how += ["--warm-start", self.parent_model(spec)] if spec.warm else []
        rows = self.data(spec) / "plain.parquet"
        trained = json.loads(self._run("train", rows, *how, "--no-save", "--json"))
        found = {key: trained[key] for key in ("fingerprint", "rows", "chosen_features")}
        recorder.add("reference", spec=spec.name, op="plain", query=None, epoch=0, **found)

    def _ask(self, spec: Spec, model: Path, op: str, query: int | None) -> dict:
        if op == "export":
            return summarise_folder(model)
        if op == "compact":
            made = self._run(op, model, "--out", model.with_suffix(".rmx"), "--json")
            return summarise_compact(json.loads(made))
        asked = [self.query(spec, query), *self.scoring_options(spec, op, query)]
        if query == ALL_ROWS and op == "predict":
            table = model.with_suffix(".parquet")
            printed = self._run(op, model, *asked, "--out", table, "--json")
            return summarise_table(json.loads(printed), [table])
        return summarise(json.loads(self._run(op, model, *asked, "--json")))
