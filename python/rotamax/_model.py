"""A trained model, and training one on this machine."""

import json
import logging
import os
import shutil
import tempfile
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from functools import cache, cached_property
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _commands, _data, _display, _inputs, _native
from ._addresses import model_place
from ._data import StrPath
from ._missing import is_missing
from ._native import DEFAULT_SWITCH_ODDS
from ._numbers import Features
from ._progress import progress_bar
from ._records import check_same_order, index_of
from ._table import spelling_of, with_periods_spelt
from .errors import BadInputError

_MOST_BAD_ROWS_LISTED = 100


class Predictions(NamedTuple):
    """The best labels and their probabilities, with a row for each input row and the best first."""

    labels: NDArray[Any]
    probabilities: NDArray[np.float64]


class _Best(NamedTuple):
    """Predictions whose labels are places in `labels`, which starts with the model's own."""

    places: NDArray[np.uint32]
    probabilities: NDArray[np.float64]
    labels: NDArray[Any]
    unseen: list[dict[str, Any]]
    own: list[tuple[str | None, float | None, bool | None]]
    """Each row's own label, its probability, and whether the answer is another."""


class Comparison(dict[str, Any]):
    """What `rotamax compare --json` prints. As a string, it is the report in words."""

    def __init__(self, found: str, text: str, html: str) -> None:
        super().__init__(json.loads(found))
        self._text = text
        self.html = html
        """The report as one web page."""

    def __repr__(self) -> str:
        return self._text

    def _repr_html_(self) -> str:
        test = self["test"] or {"gained": [], "lost": []}
        movers = sum(min(len(test[kind]), 20) + 3 for kind in ("gained", "lost") if test[kind])
        rows = 8 + len(self["differences"]) + (26 + movers if self["test"] else 0)
        return _display.page(self.html, height=min(36 * rows, 900))


class Model:
    """One epoch of one model, in a folder, in a compact file or on a cluster.

    It comes from `Model.load`, `train` or `Client.model`. A folder and a cluster give the same
    answers. A model that is not on a cluster can be pickled.
    """

    def __init__(
        self,
        native: _native.Model,
        name: str,
        folder: Path | str | None = None,
        reopen: Callable[[], _native.Model] | None = None,
    ) -> None:
        self._opened = os.getpid(), native
        self._reopen = reopen
        self._folder = folder
        self.name = name
        provenance = json.loads(native.provenance())
        self.fingerprint: str = provenance["fingerprint"]
        self.epoch: int = provenance["epoch"]
        self.data_hash: str = provenance["data_hash"]
        self.config: dict[str, Any] = provenance["config"]
        details = json.loads(native.details())
        self._shape: dict[str, int] = details["shape"]
        self._last_epoch: int = details["last_epoch"]
        self._last_excluded: tuple[object, list[str]] = None, []
        self._is_unfinished = False  # Whether it was asked for as a job that has epochs to train.
        self.compaction: dict[str, Any] | None = details["compaction"]
        """For a compact file, its `checksum`, `bytes`, `prune` and numbers of weights."""
        self.epochs: list[dict[str, Any]] = [
            {"epoch": epoch, "loss": loss} for epoch, loss in enumerate(native.losses(), 1)
        ]
        """Each epoch's running `loss`. From `train`, also its `seconds` and any `validation`.

        A compact file has none, and a cluster's are in `Job.epochs`.
        """

    @property
    def _native(self) -> "_native.Model":
        # A forked child has none of its parent's threads, so it needs its own connection.
        if self._reopen is not None and self._opened[0] != os.getpid():
            native = self._reopen()
            if json.loads(native.provenance())["fingerprint"] != self.fingerprint:
                raise BadInputError(f"{self.name} is another model now")
            self._opened = os.getpid(), native
        return self._opened[1]

    @classmethod
    def load(cls, folder: StrPath, *, memory: int | str | None = None) -> "Model":
        """Opens a model's folder, a compact file or a store's live model, at a path or in S3.

        `memory` is three quarters of the machine's free memory by default. Weights that do not fit
        in it are read from disk again for every call, and a `RuntimeWarning` says so.
        """
        place = model_place(folder)
        path = place if isinstance(place, str) else place.absolute()
        native = _native.Model(path, _size(memory))
        native.hold_weights()
        own = native.place() or path
        path = own if isinstance(place, str) else Path(own)
        if streamed := native.streamed_bytes():
            warnings.warn(
                f"{os.fspath(folder)} does not fit in memory, so every call will read "
                f"{streamed / 2**20:,.0f} MiB from disk; use large batches, or raise `memory`",
                RuntimeWarning,
                stacklevel=2,
            )
        return cls(native, os.fspath(folder), path)

    @classmethod
    def _load_whole(cls, path: Path) -> "Model":
        native = _native.Model(path, _size(None if path.is_file() else 2**62))
        return cls(native, os.fspath(path), path.absolute())

    @classmethod
    def _temporary(cls, write: Callable[[Path], object]) -> "Model":
        """Has `write` make a model in a temporary folder, which is deleted with the model."""
        scratch = Path(tempfile.mkdtemp(prefix="rotamax-"))
        try:
            write(scratch / "model")
            model = cls._load_whole(scratch / "model")
        except BaseException:
            shutil.rmtree(scratch, ignore_errors=True)
            raise
        weakref.finalize(model, _remove, scratch, os.getpid())
        model.name = model.fingerprint[:12]
        return model

    @cached_property
    def labels(self) -> NDArray[np.object_]:
        """The labels, as strings, in class order."""
        return np.array(self._native.labels(), dtype=object)

    @cached_property
    def feature_names(self) -> NDArray[np.object_]:
        """Each feature's name, such as `red cup`, `brand = Acme` or `price near 9.5`."""
        return np.array(self._native.feature_names(), dtype=object)

    @cached_property
    def _reading(self) -> _inputs.Reading:
        native = self._native
        options = json.loads(native.read_options())
        indices = cache(lambda: np.array(native.feature_indices(), np.uint64))
        features = Features(
            native.index_names(),
            indices,
            options["had_numbered_columns"],
            *native.inheritance(),
        )
        return _inputs.Reading(
            options, native.input_columns(), features, native.check_period_column
        )

    def predict(
        self,
        X: Any,
        top: int = 5,
        *,
        within: Iterable[Any] | None = None,
        exclude: StrPath | Iterable[Any] | None = None,
        min_probability: float | None = None,
        label_separator: str | None = None,
        max_bad_rows: int | None = None,
        threads: int | None = None,
    ) -> Predictions:
        """Returns the `top` likeliest labels of each row.

        `X` is of the kind that the model was trained on: a table with its columns, a list of
        strings, or a matrix. A row whose best label is less likely than `min_probability` gets
        `None` for its labels. If labels are paths with `label_separator` between their parts, such
        a row first gets the deepest ancestor whose classes together are likely enough.

        `within` has a branch of that taxonomy for each row, in which its answers must be. `exclude`
        has labels or branches that are never answered, or is the path of a file that lists them.

        Up to `max_bad_rows` rows that cannot be read get `None` and NaN, and a warning lists them.
        By default that is as many as the model was trained with.
        """
        settings = min_probability, label_separator, max_bad_rows
        best = self._best(X, top, threads, *settings, within=within, exclude=exclude)
        return Predictions(best.labels[best.places], best.probabilities)

    def predict_frame(
        self,
        X: Any,
        top: int = 1,
        *,
        within: Iterable[Any] | None = None,
        exclude: StrPath | Iterable[Any] | None = None,
        given_label: bool | Iterable[Any] = False,
        previous: Iterable[Any] | None = None,
        switch_odds: float = DEFAULT_SWITCH_ODDS,
        min_probability: float | None = None,
        label_separator: str | None = None,
        max_bad_rows: int | None = None,
        threads: int | None = None,
    ) -> Any:
        """Returns what `predict` does, as a pandas DataFrame with the index of `X`.

        Its columns are `label` and `probability`, then `label_2`, `probability_2` and so on.
        `attrs["unseen"]` says how much of each column of `X` the model has never seen, and
        `attrs["mean_probability"]` how likely the labels that were given are on average.

        `previous` has each row's last answer, which stays unless the best label is `switch_odds`
        times as likely. The frame then ends with a column `changed`.

        `given_label` adds each row's own label and its `given_probability`, which is low for wrong
        labels. It is those labels, or `True` for the table's label column.
        """
        import pandas as pd

        own: tuple[list[str], float | None] | None = None
        if previous is not None and given_label is not False:
            raise BadInputError("give only one of given_label and previous")
        check_same_order(X, previous=previous, given_label=given_label)
        if previous is not None:
            own = _cells("previous", previous), switch_odds
        elif given_label is not False:
            X = list(X) if isinstance(X, Iterator) else X
            given = _inputs.given_labels(X, self._reading) if given_label is True else given_label
            own = _cells("given_label", with_periods_spelt(given)), None
        settings = min_probability, label_separator, max_bad_rows
        best = self._best(X, top, threads, *settings, own, within, exclude)
        labels, probabilities = best.labels[best.places], best.probabilities
        columns = {}
        for rank in range(labels.shape[1]):
            suffix = f"_{rank + 1}" if rank else ""
            columns[f"label{suffix}"] = labels[:, rank]
            columns[f"probability{suffix}"] = probabilities[:, rank]
        if previous is not None:
            columns["changed"] = pd.array([it[2] for it in best.own], dtype="boolean")
        elif own is not None:
            columns["given_label"] = np.array([it[0] for it in best.own], object)
            columns["given_probability"] = np.array([it[1] for it in best.own], float)
        is_pandas = isinstance(X, pd.DataFrame | pd.Series)
        index = index_of(X, self._reading.columns) if is_pandas else None
        frame = pd.DataFrame(columns, index=index)
        frame.attrs["unseen"] = best.unseen
        given = frame["probability"][frame["label"].notna()]
        frame.attrs["mean_probability"] = round(float(given.mean()), 6) if len(given) else None
        return frame

    def evaluate(
        self,
        data: Any,
        y: ArrayLike | None = None,
        *,
        by: str | Iterable[str] = (),
        label_separator: str | None = None,
        label_map: _data.LabelMap | None = None,
        skip_label: Any = (),
        test_split: str | None = None,
        table_version: int | None = None,
        format: str = "auto",
    ) -> dict[str, Any]:
        """Returns what `rotamax evaluate --json` prints. Its arguments are as for `train`.

        With `label_separator`, labels are paths, and `levels` has the accuracy at each level.
        With `by`, `segments` has the figures for each value of those columns.
        With `test_split`, only the rows that it has kept out of training are read. A model that
        was trained with one needs it here too, or `"none"` for rows that it has not seen.
        """
        rows = _data.Scoring(format, table_version, label_map, by, skip_label, test_split)
        with _inputs.test_files(data, y, self._reading, by=rows.columns) as files:
            report = self._native.evaluate(files, False, label_separator, rows.json())
        return _with_warnings(json.loads(report))

    def evaluate_per_class(
        self,
        data: Any,
        y: ArrayLike | None = None,
        *,
        label_map: _data.LabelMap | None = None,
        skip_label: Any = (),
        test_split: str | None = None,
        table_version: int | None = None,
        format: str = "auto",
    ) -> list[dict[str, Any]]:
        """Returns each label's figures, as `rotamax evaluate --per-class` gives them."""
        rows = _data.Scoring(format, table_version, label_map, (), skip_label, test_split)
        with _inputs.test_files(data, y, self._reading, by=rows.columns) as files:
            return list(
                json.loads(self._native.evaluate(files, True, None, rows.json()))["classes"]
            )

    def audit(
        self,
        data: Any,
        y: ArrayLike | None = None,
        *,
        sample_weight: ArrayLike | None = None,
        feature_names: ArrayLike | None = None,
        blocks: int | Literal["all"] | None = None,
        sample_seed: int | None = None,
        warm_start: "Model | StrPath | None" = None,
        label_names: StrPath | None = None,
        table_version: int | None = None,
        format: str = "auto",
        threads: int | None = None,
        memory: int | str | None = None,
    ) -> dict[str, Any]:
        """Trains some class blocks again, and returns what `rotamax audit --json` prints.

        The rows are given as they were to `train`. Raises `AuditFailedError` if anything differs.
        """
        parent = warm_start._as_folder() if isinstance(warm_start, Model) else warm_start
        flags = {
            "blocks": blocks,
            "sample-seed": sample_seed,
            "warm-start": parent,
            "label-names": label_names,
            "table-version": table_version,
            "format": format,
            "threads": threads,
            "memory": memory,
        }
        own = {"max_bad_rows": self._reading.options["max_bad_rows"]}
        given = _inputs.training_data(data, y, sample_weight, feature_names, own, self._reading)
        with given as prepared, prepared.files() as files:
            return _commands.run("audit", [self._as_folder(), *files], flags, prepared.in_rows)

    def _as_folder(self) -> str:
        """Returns the model's folder, once that is seen to hold this model still."""
        if self._folder is None or self.compaction:
            raise BadInputError("give a job, a store, or a model that is in a folder")
        if (
            json.loads(_native.Model(self._folder, None).provenance())["fingerprint"]
            != self.fingerprint
        ):
            raise BadInputError(f"{self._folder} holds another model now")
        return os.fspath(self._folder)

    def explain(self, X: Any, features: int = 8) -> list[dict[str, Any]]:
        """Returns each row's best `label`, and the `explanation` that `predict --explain` gives."""
        if features < 1:
            raise BadInputError(f"features is {features}; it must be at least 1")
        rows = json.loads(self._native.explain(_inputs.queries(X, self._reading), features))
        return [{"label": self.labels[best], "explanation": terms} for best, terms in rows]

    def compact(self, file: StrPath, *, prune: float | None = None) -> "Model":
        """Writes the small file for serving that `rotamax compact` writes, and opens it."""
        self._native.compact(model_place(file), prune)
        return Model.load(file)

    def compare(
        self,
        new: "Model",
        data: Any = (),
        y: ArrayLike | None = None,
        *,
        by: str | Iterable[str] = (),
        unlabelled: Any = None,
        old_data: Any = None,
        label_map: _data.LabelMap | None = None,
        tolerance: float | None = None,
        max_churn: float | None = None,
        skip_label: Any = (),
        test_split: str | None = None,
        table_version: int | None = None,
        format: str = "auto",
    ) -> Comparison:
        """Reports whether `new` is the same model, why not, and how both do on labelled rows.

        Each model reads a table as its `evaluate` does. The columns of a matrix must be those that
        `new` was trained on. They are matched with this model's by name, if both were given
        `feature_names`. If this model has other features, `old_data` gives it the same rows with
        its own.

        `["test"]["passes"]` is the verdict of a gate. `by`, `tolerance`, in percentage points, and
        `max_churn`, a share, are as for `rotamax compare`. So is `unlabelled`, which is a table
        or files, of which only the churn is measured.
        """
        names, limits = (self.name, new.name), (tolerance, max_churn)
        by = _data.column_names(by)
        rows = _data.Scoring(format, table_version, label_map, by, skip_label, test_split)
        with (
            _inputs.compared_files(data, old_data, y, self._reading, new._reading, rows) as files,
            _inputs.unlabelled_files(unlabelled, new._reading, self._reading) as waiting,
        ):
            needing = old_data, tolerance, None if waiting else max_churn
            if not files[0] and (rows.columns or any(it is not None for it in needing)):
                raise BadInputError(
                    "by, old_data, tolerance, max_churn and test_split need test rows"
                )
            found, text, html, problems = self._native.compare(
                new._native,
                names,
                (*files, waiting),
                limits,
                rows.json(),
            )
        _warn(problems, stacklevel=2)
        return Comparison(found, text, html)

    def save(self, folder: StrPath, *, normalizers: bool = True) -> None:
        """Writes the model's folder or compact file, which appears whole or not at all.

        The normalizers are most of a large model's folder, and only `rotamax audit` reads them.
        Without them the model still predicts, and can be the parent of a warm start.
        """
        self._native.save(model_place(folder), normalizers)

    def _excluded(
        self, exclude: StrPath | Iterable[Any] | None, separator: str | None
    ) -> list[str] | None:
        """The labels to exclude. For a store's model, they follow the store's label maps."""
        labels = _data.excluded_labels(exclude)
        if not labels or self._folder is None:
            return labels
        asked, names = self._last_excluded
        if asked != (labels, separator):
            names = _native.names_to_exclude(os.fspath(self._folder), labels, separator)
            self._last_excluded = (labels, separator), names
        return names

    def _best(
        self,
        X: Any,
        top: int,
        threads: int | None,
        min_probability: float | None = None,
        label_separator: str | None = None,
        max_bad_rows: int | None = 0,
        own: tuple[list[str], float | None] | None = None,
        within: Iterable[Any] | None = None,
        exclude: StrPath | Iterable[Any] | None = None,
    ) -> _Best:
        if top < 1:
            raise BadInputError(f"top is {top}; it must be at least 1")
        if max_bad_rows is None:
            max_bad_rows = self._reading.options["max_bad_rows"] or 0
        if max_bad_rows < 0:
            raise BadInputError(f"max_bad_rows is {max_bad_rows}; it must be at least 0")
        check_same_order(X, within=within)
        top, rows = min(top, len(self.labels)), _inputs.queries(X, self._reading)
        limits = (
            None if within is None else _cells("within", within),
            self._excluded(exclude, label_separator),
        )
        best, (unseen, warning, bad_rows), own_labels = self._native.predict(
            rows, top, threads or 0, min_probability, label_separator, max_bad_rows, own, limits
        )
        places, probabilities, others = best
        places, probabilities = places.reshape(-1, top), probabilities.reshape(-1, top)
        labels, columns = self.labels, json.loads(unseen)
        messages = [column["warning"] for column in columns] + [warning]
        if bad_rows or min_probability is not None or limits != (None, None):
            labels = np.append(labels, np.array(others))
        if bad_rows:
            numbers, reasons = map(list, zip(*bad_rows, strict=True))
            places[numbers], probabilities[numbers] = len(self.labels), np.nan
            total = f"bad rows that got an empty answer: {len(bad_rows)}"
            messages.append("\n".join([total, *reasons[:_MOST_BAD_ROWS_LISTED]]))
        _warn(messages, stacklevel=3)
        unread = {row for row, _ in bad_rows}
        found: list[tuple[str | None, float | None, bool | None]] = [
            (None, None, None) if row in unread else (label or None, probability, changed)
            for row, (label, probability, changed) in enumerate(own_labels)
        ]
        return _Best(places, probabilities, labels, columns, found)

    def __repr__(self) -> str:
        return f"<Model {self.fingerprint[:12]}: {len(self.labels)} classes, epoch {self.epoch}>"

    def _repr_html_(self) -> str:
        shape = self._shape
        facts = {
            "Fingerprint": self.fingerprint,
            "Epoch": f"{self.epoch} of {self._last_epoch}",
            "Classes": f"{shape['classes']:,}: {_display.first_few(self.labels)}",
            "Features": f"{shape['features']:,}",
            "Training rows": f"{shape['rows']:,}",
            "Options": _display.options(self.config),
        }
        if compaction := self.compaction:
            kept, of = compaction["kept_weights"], compaction["source_weights"]
            facts["Compact"] = f"{compaction['bytes']:,} bytes, with {kept:,} of {of:,} weights"
        return _display.facts(f"Model {self.name}", facts)

    def __deepcopy__(self, memo: object) -> "Model":
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        if self._folder is None:
            raise TypeError("a model on a cluster cannot be pickled; export it first")
        if isinstance(self._folder, str):
            return Model._temporary(self.save).__reduce__()
        paths = [self._folder, *sorted(self._folder.rglob("*"))]
        files = (path for path in paths if path.is_file())
        contents = {str(path.relative_to(self._folder)): path.read_bytes() for path in files}
        # This is checked after reading, because the folder may be replaced at any time.
        now = Model._load_whole(self._folder)
        if (now.fingerprint, now.compaction) != (self.fingerprint, self.compaction):
            raise BadInputError(f"{self._folder} holds another model now")
        return _unpickle, (contents,)


def train(
    data: Any,
    y: ArrayLike | None = None,
    *,
    sample_weight: ArrayLike | None = None,
    feature_names: ArrayLike | None = None,
    config: StrPath | None = None,
    out: StrPath | None = None,
    warm_start: Model | StrPath | None = None,
    validation: Any = (),
    validation_y: ArrayLike | None = None,
    threads: int | None = None,
    memory: int | str | None = None,
    # It shows how far the job is. It is off because a library should be silent. Turn it on in a
    # notebook or a terminal. Its gain was not measured, and no journal entry covers it.
    progress: bool = False,
    **options: Any,
) -> Model:
    """Trains on this machine, as `rotamax train` does.

    `data` is the paths of files and folders, a table (pandas, Polars, Arrow or a dictionary of
    columns), a list of strings, or a matrix. The labels are in `y`, unless files or the table have
    them. `feature_names` names a matrix's columns, so that later models are matched by name.
    `options` are the keys of a job file, such as `C`, `exact`, `text_column` and `ngrams`, which
    override those of the file `config`, and the bounds `rows`, `features` and `classes`.
    Without `out`, the model lives in a temporary folder for as long as it is in use.

    `validation` is labelled files, or rows like `data` with their labels in a column or in
    `validation_y`. `Model.epochs` then has their figures after each epoch.
    """
    if warm_start is not None and not isinstance(warm_start, Model):
        warm_start = Model.load(warm_start)
    if warm_start is not None and warm_start._folder is None:
        raise BadInputError("the model to start from is on a cluster; export it first")
    options = _inputs.with_job_file(options, config)
    parent = warm_start._reading if warm_start else None
    if warm_start:
        # With its fingerprint named, a folder that has been replaced since is an error.
        options = {"parent": warm_start.fingerprint} | options

    epochs: list[dict[str, Any]] = []

    def write(folder: Path | str) -> None:
        place: dict[str, Any] = {
            "out": folder,
            "warm_start": warm_start and warm_start._folder,
            "threads": threads or 0,
            "memory": _size(memory),
        }
        given = _inputs.training_data(data, y, sample_weight, feature_names, options, parent)
        inherited = parent.options if parent else {}
        with (
            given as prepared,
            _inputs.validation_files(
                validation, validation_y, prepared, inherited, None, parent
            ) as files,
            progress_bar(progress) as show,
        ):
            place["validation"] = files
            keys = _data.options_json(prepared.options)
            report = _native.train(prepared.rows, keys, _data.to_json(place), show)
            prepared.warn(summary := json.loads(report))
            epochs.extend(summary["epochs"])
            if reason := summary["findings"]["dropped_parent"]:
                logging.getLogger("rotamax").warning(
                    "the parent was dropped, so the job started cold: %s", reason
                )

    model = _written(write, out)
    model.epochs = epochs
    return model


def _written(write: Callable[[Path | str], object], out: StrPath | None) -> Model:
    """Has `write` make a model at `out`, or else in a temporary folder, and opens it."""
    if out is None:
        return Model._temporary(write)
    write(model_place(out))
    return Model.load(out)


def _cells(keyword: str, column: Any) -> list[str]:
    if isinstance(column, str):
        raise BadInputError(f"{keyword} must be a column of labels, and not its name")
    if isinstance(column, Mapping | Set):
        raise BadInputError(f"{keyword} must have a value for each row, in the rows' order")
    return ["" if is_missing(it) else spelling_of(it) for it in _data.flat_values(keyword, column)]


def _with_warnings(report: dict[str, Any]) -> dict[str, Any]:
    _warn([*(it["warning"] for it in report["unseen"]), report.get("warning")], stacklevel=3)
    return report


def _warn(messages: Iterable[str | None], stacklevel: int) -> None:
    for message in filter(None, messages):
        warnings.warn(message, UserWarning, stacklevel=stacklevel + 1)


def _size(size: int | str | None) -> str | None:
    return None if size is None else str(size)


def _remove(scratch: Path, owner: int) -> None:
    # A forked child shares the folder, and must leave it to its parent.
    if os.getpid() == owner:
        shutil.rmtree(scratch, ignore_errors=True)


def _unpickle(contents: dict[str, bytes]) -> Model:
    def write(folder: Path) -> None:
        for name, content in contents.items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_bytes(content)

    return Model._temporary(write)
