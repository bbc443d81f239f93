"""A connection to a cluster."""

import contextlib
import json
import os
import time
import uuid
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime, timezone
from typing import Any, Literal

from numpy.typing import ArrayLike

from . import _data, _display, _inputs, _native, _table, errors
from ._addresses import is_data_address, local_path
from ._data import StrPath
from ._model import Comparison, Model, _warn, _with_warnings
from ._native import DEFAULT_SWITCH_ODDS
from ._progress import progress_bar

_POLL_SECONDS = 0.2


@dataclass(frozen=True)
class Job:
    """A snapshot of a job. `Client.status` gives a newer one."""

    id: int
    name: str | None
    user: str
    state: Literal[
        "queued",
        "loading",
        "training",
        "scoring",
        "stalled",
        "done",
        "failed",
        "cancelled",
        "damaged",
    ]
    kept: bool
    waiting_for: str | None
    committed_epoch: int
    fingerprint: str | None
    """The fingerprint of the model at the committed epoch."""
    error: errors.RotamaxError | None
    epochs: list[dict[str, Any]] = field(repr=False)
    """Each committed epoch's `seconds`, `loss` and `fingerprint`.

    `loss` is the running loss, which is measured while the epoch is still changing the weights.
    `Model.evaluate` measures the finished model.
    """
    submitted_at: datetime | None = field(repr=False)
    ended_at: datetime | None = field(repr=False)
    options: dict[str, Any]
    """The options that differ from their defaults."""
    sources: list[str] = field(repr=False)
    """The first few files or folders of its data."""
    validation: dict[str, float] | None = field(repr=False)
    """The figures that `Model.evaluate` would give for `validation`, once it has been scored."""
    bad_rows: int = field(repr=False)
    """How many rows were skipped under `max_bad_rows`."""
    first_bad_rows: list[dict[str, Any]] = field(repr=False)
    """The `file`, `line` and `reason` of the first hundred bad rows. `Client.jobs` omits them."""
    archive_address: str | None = field(repr=False)
    """Where `Model.load` finds its finished model without the cluster, once that is archived."""

    @classmethod
    def _of(cls, view: dict[str, Any]) -> "Job":
        same = "name", "user", "state", "waiting_for", "committed_epoch", "fingerprint", "epochs"
        error = view["error"] and errors._of_kind(**view["error"])
        validation = view["validation"] if isinstance(view["validation"], dict) else {}
        if "failed" in validation:
            error = errors._of_kind(**validation["failed"])
        return cls(
            id=view["job"],
            error=error,
            kept=view["kept"],
            archive_address=view["archive_address"],
            bad_rows=view["bad_rows"],
            first_bad_rows=view["first_bad_rows"],
            submitted_at=_time(view["submitted_at"]),
            ended_at=_time(view["ended_at"]),
            options=view["options"],
            sources=view["sources"],
            validation=validation.get("done"),
            **{key: view[key] for key in same},
        )

    def _repr_html_(self) -> str:
        held_out = self.validation and (
            f"top-1 {self.validation['top1']:.2%}, log-loss {self.validation['log_loss']:.4f}"
        )
        facts = {
            "Name": self.name,
            "User": self.user,
            "State": self.state,
            "Waiting for": self.waiting_for,
            "Error": self.error,
            "Submitted": self.submitted_at,
            "Ended": self.ended_at,
            "Options": _display.options(self.options) or None,
            "Data": ", ".join(self.sources),
            "Validation": held_out,
            "Fingerprint": self.fingerprint,
            "Archived at": self.archive_address,
        }
        last = self.epochs[-10:]
        rows = [(str(it["epoch"]), f"{it['loss']:.4f}", f"{it['seconds']:.1f}") for it in last]
        epochs = _display.table(["Epoch", "Running loss", "Seconds"], rows) if rows else ""
        return _display.facts(f"Job {self.id}", facts) + epochs


class Client:
    """A connection to a cluster.

    `cluster` is the folder of `cluster up` or a connection file, and by default is taken from
    `$ROTAMAX_CLUSTER`. Calls are retried when a node or the leader is lost. Ctrl-C ends any call,
    but a job that `submit` has returned keeps running.
    """

    def __init__(self, cluster: StrPath | None = None) -> None:
        cluster = cluster or os.environ.get("ROTAMAX_CLUSTER")
        if not cluster:
            raise errors.BadInputError("name a cluster, or set ROTAMAX_CLUSTER")
        self.path = local_path(cluster).absolute()
        self._connection = os.getpid(), _native.Cluster(self.path)

    @property
    def _native(self) -> "_native.Cluster":
        # A forked child has none of its parent's threads, so it needs its own connection.
        if self._connection[0] != os.getpid():
            self._connection = os.getpid(), _native.Cluster(self.path)
        return self._connection[1]

    def submit(
        self,
        data: Any = None,
        y: ArrayLike | None = None,
        *,
        sample_weight: ArrayLike | None = None,
        feature_names: ArrayLike | None = None,
        config: StrPath | None = None,
        name: str | None = None,
        user: str | None = None,
        key: str | None = None,
        priority: Literal["low", "normal", "high"] = "normal",
        # It saves the upload, but needs the files on every node, so it is off. Turn it on for large
        # data that all nodes can read. The gain was not measured; see journal/uploads.md.
        shared: bool = False,
        local_parts: int | None = None,
        data_of: Job | int | str | None = None,
        warm_start: Job | int | StrPath | Model | None = None,
        replicas_per_slice: int | None = None,
        replicas: int = 2,
        # It lets earlier epochs be used, but each takes a model's disk, so it is off. Turn it on to
        # choose among the epochs afterwards. Its gain was not measured, and no journal entry covers
        # it.
        keep_epochs: bool = False,
        max_model_size: int | str | None = None,
        validation: Any = (),
        validation_y: ArrayLike | None = None,
        # It saves a call of `wait`. It is off because a job can run for hours. Turn it on if the
        # next line needs the model. Its gain was not measured, and no journal entry covers it.
        wait: bool = False,
        # It shows how far the job is. It is off because a library should be silent. Turn it on in a
        # notebook or a terminal. Its gain was not measured, and no journal entry covers it.
        progress: bool = False,
        **options: Any,
    ) -> Job:
        """Submits a job, and returns once it is known to fit. Raises `NoCapacityError` if not.

        `data`, `y` and `options` are as for `rotamax.train`, and give the same model. Files are
        streamed in, unless they are `shared`: at paths that every node can read. The cluster
        scores the finished model on `validation`: labelled files, or rows of the same form as
        `data`, with their labels in a column or in `validation_y`.

        The other keywords are the options of `rotamax submit`. `data_of` is a job whose stored data
        is used in place of `data`. `warm_start` is a job, its number, its name or `"JOB@EPOCH"`,
        or else a `Model`, a `Store`, a `Path` or an address, whose model is uploaded. With `wait`,
        it returns once the job is done.
        """
        replicas_per_slice = options.pop("rings", replicas_per_slice)  # `rings` is its old name.
        if shared + (local_parts is not None) + (data_of is not None) > 1:
            raise errors.BadInputError("give only one of shared, local_parts and data_of")
        is_given = any(it is not None for it in (data, y, sample_weight, feature_names))
        if is_given == (data_of is not None):
            raise errors.BadInputError("give either the data or data_of")
        place = _place_of(warm_start)
        parent_job = None if isinstance(warm_start, Model) else place or _reference(warm_start)
        holder, start, data_of = self._native.find_inputs(
            user, key, parent_job, _reference(data_of), place is not None
        )
        parent, parent_folder, reading = None, None, None
        if isinstance(start, str):
            warm_start, start = Model.load(start), None
        if isinstance(warm_start, Model):
            if warm_start._folder is None:
                raise errors.BadInputError("to start from a cluster's model, name its job")
            parent_folder, reading = warm_start._folder, warm_start._reading
            # With its fingerprint named, a folder that has been replaced since is an error.
            options = {"parent": warm_start.fingerprint} | options
        elif start is not None and holder is not None:
            parent, reading = start, self._reading_for_repeat(start[0], holder)
        elif start is not None:
            model = self._model_on_nodes(*start)
            parent, reading = (start[0], model.epoch), model._reading
        submission: dict[str, Any] = {
            "user": user,
            "key": key,
            "priority": priority,
            "name": name,
            "shared": shared,
            "local_parts": local_parts,
            "data_of": data_of,
            "parent": parent,
            "replicas_per_slice": replicas_per_slice,
            "replicas": replicas,
            "keep_epochs": keep_epochs,
            "max_model_size": None if max_model_size is None else str(max_model_size),
            "parent_folder": parent_folder,
        }
        options = _inputs.with_job_file(options, config)
        data = [] if data is None else data
        given = _inputs.training_data(data, y, sample_weight, feature_names, options, reading)
        inherited, stored = reading.options if reading else {}, None
        if data_of is not None:
            # A key's job has the same data, and may outlive the job that it took the data from.
            reader = data_of if holder is None else holder
            inherited = self.status(reader).options
            names_columns = any(key in inherited for key in _table.FEATURE_KEYS)
            is_table = _table.as_table(validation) is not None
            if is_table and validation_y is not None and not names_columns:
                stored = self._reading_of(reader)
        with (
            given as prepared,
            _inputs.validation_files(
                validation, validation_y, prepared, inherited, stored, reading
            ) as files,
            progress_bar(progress) as show,
        ):
            submission["validation"] = files
            submission["wrote_validation"] = _inputs.is_in_memory(validation, validation_y)
            rows = prepared.shared_paths() if shared or local_parts is not None else prepared.rows
            keys = _data.options_json(prepared.options)
            view = json.loads(self._native.submit(rows, keys, _data.to_json(submission), show))
            prepared.warn(view)
        return self.wait(view["job"], progress=progress) if wait else Job._of(view)

    def wait(self, job: Job | int, *, progress: bool = True) -> Job:
        """Returns the job once it is done. If it fails or is cancelled, raises the reason."""
        with progress_bar(progress) as show:
            return Job._of(json.loads(self._native.wait(_id(job), show)))

    def status(self, job: Job | int) -> Job:
        """Returns the job as it is now."""
        return Job._of(json.loads(self._native.job(_id(job))))

    def jobs(self) -> list[Job]:
        """Returns the jobs of all users."""
        return [Job._of(view) for view in json.loads(self._native.jobs())]

    def nodes(self) -> list[dict[str, Any]]:
        """Describes each node that the cluster knows, with keys such as `name`, `up` and `pid`."""
        nodes = json.loads(self._native.view())["nodes"]
        for node in nodes:
            node.update(node.pop("spec"))
            node.update(node.pop("peer"))
        return list(nodes)

    def cancel(self, job: Job | int) -> Job:
        """Stops a job. Its last committed epoch can still be queried and exported."""
        return Job._of(json.loads(self._native.cancel(_id(job))))

    def keep(self, job: Job | int, kept: bool = True) -> Job:
        """Marks a job never to expire or, with `kept=False`, lets it expire again."""
        return Job._of(json.loads(self._native.keep(_id(job), kept)))

    def delete(self, job: Job | int, *, force: bool = False) -> None:
        """Deletes a job, its model on the nodes, and its data unless another job uses it.

        If the cluster has an archive, a finished model must be there, unless `force` is given.
        """
        self._native.delete(_id(job), force)

    def model(self, job: Job | int | str, epoch: int | None = None) -> Model:
        """Opens a job's model, which stays on the cluster. `epoch` is the latest by default.

        A name stands for the newest job of that name that is done. A model that only the archive
        has is loaded from there.
        """
        found = self._find(job, epoch)
        return Model.load(found) if isinstance(found, str) else self._model_on_nodes(*found)

    def _model_on_nodes(self, job: int, epoch: int | None) -> Model:
        native = self._native.model(job, epoch)
        opened = json.loads(native.provenance())["epoch"]
        model = Model(native, f"{job}@{opened}", reopen=lambda: self._native.model(job, opened))
        model._is_unfinished = epoch is None and opened < model._last_epoch
        return model

    def export(
        self,
        job: Job | int | str,
        folder: StrPath,
        epoch: int | None = None,
        *,
        normalizers: bool = True,
    ) -> Model:
        """Writes the same files that `train` would have, and opens them. See `Model.save`."""
        self.model(job, epoch).save(folder, normalizers=normalizers)
        return Model.load(folder)

    def predict(
        self,
        job: Job | int | StrPath | Model,
        data: _data.Paths,
        out: StrPath,
        *,
        id_columns: str | Sequence[str] = (),
        top: int = 1,
        within_column: str | None = None,
        exclude: StrPath | Iterable[Any] | None = None,
        given_label: bool = False,
        previous_column: str | None = None,
        switch_odds: float = DEFAULT_SWITCH_ODDS,
        min_probability: float | None = None,
        label_separator: str | None = None,
        local_parts: int | None = None,
        local_answers: bool = False,
        priority: Literal["low", "normal", "high"] = "normal",
        table_version: int | None = None,
        format: str = "auto",
        max_bad_rows: int | None = None,
        progress: bool = True,
    ) -> dict[str, Any]:
        """Has the nodes read `data`, and write a job's answers to the new folder `out`.

        This is `rotamax predict --shared`, or `--local-parts`, and returns what that prints.
        With `local_answers`, each machine keeps its answers in `out` on its own disk.
        """
        ids = _data.column_names(id_columns)
        previous = previous_column and {"name": previous_column, "switch_odds": switch_odds}
        if label_separator is not None and all(
            it is None for it in (min_probability, within_column, exclude)
        ):
            raise errors.BadInputError(
                "a label separator needs a minimum probability, within_column or exclude"
            )
        columns = {"ids": ids, "top": top, "given_label": given_label, "previous": previous}
        work = {
            "columns": columns | {"within": within_column},
            "min_probability": min_probability,
            "label_separator": label_separator,
        }
        (folder,) = _inputs.paths_for_nodes([os.fspath(out)])
        method = {
            "model": self._scorer(job),
            "work": {"predict": work},
            "exclude": _data.excluded_labels(exclude) or [],
            "out": folder,
            "local_answers": local_answers,
        }
        scoring = _data.Scoring(format, table_version, max_bad_rows=max_bad_rows)
        rows = _rows_on_nodes(data, local_parts, priority, scoring)
        return _with_warnings(self._score({"predict": method}, rows, progress))

    def evaluate(
        self,
        job: Job | int | StrPath | Model,
        data: _data.Paths,
        *,
        by: str | Sequence[str] = (),
        per_class: bool = False,
        label_separator: str | None = None,
        label_map: _data.LabelMap | None = None,
        local_parts: int | None = None,
        priority: Literal["low", "normal", "high"] = "normal",
        skip_label: Any = (),
        test_split: str | None = None,
        table_version: int | None = None,
        format: str = "auto",
        max_bad_rows: int | None = None,
        progress: bool = True,
    ) -> dict[str, Any]:
        """Like `Model.evaluate`, but the nodes read and score `data`."""
        model = self._scorer(job)
        method = {"model": model, "per_class": per_class, "label_separator": label_separator}
        scoring = _data.Scoring(
            format, table_version, label_map, by, skip_label, test_split, max_bad_rows
        )
        rows = _rows_on_nodes(data, local_parts, priority, scoring)
        return _with_warnings(self._score({"evaluate": method}, rows, progress))

    def compare(
        self,
        old: Job | int | StrPath | Model,
        new: Job | int | StrPath | Model,
        data: _data.Paths,
        *,
        by: str | Sequence[str] = (),
        unlabelled: _data.Paths | None = None,
        tolerance: float | None = None,
        max_churn: float | None = None,
        label_map: _data.LabelMap | None = None,
        local_parts: int | None = None,
        priority: Literal["low", "normal", "high"] = "normal",
        skip_label: Any = (),
        test_split: str | None = None,
        table_version: int | None = None,
        format: str = "auto",
        max_bad_rows: int | None = None,
        progress: bool = True,
    ) -> Comparison:
        """Like `Model.compare`, but the nodes read and score `data`."""
        models = [self._scorer(old), self._scorer(new)]
        waiting = [] if unlabelled is None else _inputs.paths_for_nodes(_data.paths(unlabelled))
        method = {
            "models": models,
            "unlabelled": waiting,
            "tolerance": tolerance,
            "max_churn": max_churn,
        }
        scoring = _data.Scoring(
            format, table_version, label_map, by, skip_label, test_split, max_bad_rows
        )
        rows = _rows_on_nodes(data, local_parts, priority, scoring)
        found, text, html, warnings = self._score({"compare": method}, rows, progress)
        _warn(warnings, stacklevel=2)
        return Comparison(found, text, html)

    def _score(self, method: dict[str, Any], rows: dict[str, Any], progress: bool) -> Any:
        with progress_bar(progress) as show:
            return json.loads(self._native.score(_data.to_json(rows | {"method": method}), show))

    def _scorer(self, model: Job | int | StrPath | Model) -> tuple[int, int | None] | str:
        """Returns a job and an epoch, or the folder of a model that is to be sent to the nodes."""
        if isinstance(model, Model):
            return model._as_folder()
        return _place_of(model) or self._find(model, None)

    def _find(self, job: Job | int | StrPath, epoch: int | None) -> tuple[int, int | None] | str:
        """Returns a job and an epoch or, if the nodes lack that model, its place in the archive."""
        name = _name_of(job)
        if epoch is None:
            return self._native.find(name)
        found = self._native.find(name)
        if isinstance(found, tuple) and found[1] is not None:
            raise errors.BadInputError(f"{job!r} names an epoch already")
        return self._native.find(f"{name if isinstance(found, str) else found[0]}@{epoch}")

    def _reading_for_repeat(self, parent: int, holder: int) -> _inputs.Reading | None:
        """Returns how a parent read its data or, if it has been deleted, how its child did."""
        for job in parent, holder:
            with contextlib.suppress(errors.NotFoundError):
                return self.model(job)._reading
        return None

    def _reading_of(self, job: int) -> _inputs.Reading:
        """Returns how a job read its data. Only its model says, so this waits for an epoch."""
        while not (status := self.status(job)).committed_epoch:
            if status.state in ("failed", "cancelled", "damaged"):
                raise errors.BadInputError(
                    f"job {job} ended before its first epoch, so the names of its columns are not "
                    "known; give `validation` as a matrix in the order of that job's columns"
                )
            time.sleep(_POLL_SECONDS)
        return self.model(job)._reading

    def _train_and_delete(self, X: Any, y: ArrayLike, *, progress: bool, **options: Any) -> Model:
        """Trains a model and downloads it. The job is kept while it may have the only copy."""
        key = uuid.uuid4().hex
        try:
            job = self.submit(X, y, key=key, progress=progress, **options)
        except KeyboardInterrupt:
            # The job may exist already, although its number has not been returned.
            with suppress(errors.RotamaxError):
                if (
                    number := self._native.find_inputs(None, key, None, None, False)[0]
                ) is not None:
                    self.delete(number, force=True)
            raise
        try:
            self.wait(job, progress=progress)
            model = Model._temporary(self.model(job).save)
        except KeyboardInterrupt:
            self._try_to_delete(job)
            raise
        except (errors.RotamaxError, OSError) as error:
            if self._has_failed_or_gone(job):
                self._try_to_delete(job)
                raise
            kind = type(error) if isinstance(error, errors.RotamaxError) else errors.IoError
            raise kind(
                f"{error}. Job {job.id} has been left on the cluster; fetch its model with "
                f"`client.export({job.id}, folder)`, or remove it with `client.delete({job.id})`"
            ) from error
        self._try_to_delete(job)
        return model

    def _has_failed_or_gone(self, job: Job) -> bool:
        try:
            return self.status(job).state == "failed"
        except errors.RotamaxError as error:
            return isinstance(error, errors.NotFoundError)

    def _try_to_delete(self, job: Job) -> None:
        with suppress(errors.RotamaxError):
            self.delete(job, force=True)

    def __repr__(self) -> str:
        return f"Client({str(self.path)!r})"

    def __reduce__(self) -> tuple[Any, ...]:
        return Client, (self.path,)


def _rows_on_nodes(
    data: _data.Paths, local_parts: int | None, priority: str, scoring: _data.Scoring
) -> dict[str, Any]:
    return {
        "paths": _inputs.paths_for_nodes(_data.paths(data)),
        "local_parts": local_parts,
        "priority": priority,
        "reading": scoring.keys(),
    }


def _place_of(model: object) -> str | None:
    """Returns the path or the address that stands for a model, or `None` if it is no such thing.

    A string is a job's name, unless it is an address, or starts with `/` or `.`.
    """
    if isinstance(model, os.PathLike):
        return str(os.fspath(model))
    if isinstance(model, str) and (model.startswith(("/", ".")) or is_data_address(model)):
        return model
    return None


def _reference(job: Job | int | StrPath | None) -> str | None:
    return None if job is None else _name_of(job)


def _name_of(job: Job | int | StrPath) -> str:
    """Returns a job's name or number as the command line would give it."""
    if isinstance(job, os.PathLike):
        raise errors.BadInputError(
            f"{job} is a path, and this needs a job; `Model.load` opens a folder"
        )
    return job if isinstance(job, str) else str(_id(job))


def _id(job: Job | int) -> int:
    return job.id if isinstance(job, Job) else job


def _time(unix_seconds: int | None) -> datetime | None:
    return None if unix_seconds is None else datetime.fromtimestamp(unix_seconds, timezone.utc)
