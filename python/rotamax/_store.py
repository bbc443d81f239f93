"""A store of models, which knows the one that is live."""

import json
import os
from collections.abc import Sequence
from typing import Any

from numpy.typing import ArrayLike

from . import _data, _inputs, _native
from ._addresses import model_place
from ._data import StrPath
from ._model import Comparison, Model, _warn
from .errors import BadInputError


class Store:
    """A folder or an `s3://` address that keeps the models which were promoted, and their history.

    It holds nothing itself, and each call reads the store afresh. It can be given wherever a
    model's path can, and as `warm_start` and `earlier_label_map`.
    """

    def __init__(self, place: StrPath) -> None:
        named = model_place(place)
        self._place = named if isinstance(named, str) else str(named.absolute())
        self._native = _native.Store(self._place)

    @property
    def live(self) -> Model:
        """Opens the model that is live now. It stays that model, whatever is promoted later."""
        self._native.live()  # It refuses a plain model's folder.
        return Model.load(self)

    @property
    def thresholds(self) -> dict[float, float | None]:
        """The live model's `min_probability` for each of the precisions 0.9, 0.95 and 0.99."""
        coverage = json.loads(self._native.live())["coverage"]
        return {it["precision"]: it["threshold"] for it in coverage}

    def history(self) -> list[dict[str, Any]]:
        """Returns the `entries` of `rotamax history --json`, oldest first."""
        return list(json.loads(self._native.history()))

    def promote(
        self,
        model: Model | StrPath,
        test: Any,
        y: ArrayLike | None = None,
        *,
        first: bool = False,
        by: str | Sequence[str] = (),
        week: str | None = None,
        label_map: _data.LabelMap | None = None,
        unlabelled: Any = None,
        old_data: Any = None,
        tolerance: float | None = None,
        max_churn: float | None = None,
        skip_label: Any = (),
        test_split: str | None = None,
        table_version: int | None = None,
        format: str = "auto",
    ) -> dict[str, Any]:
        """Makes `model` live, unless the rows `test` show it to be worse than the live one.

        Returns what `rotamax promote --json` prints, and raises nothing if the model is stopped:
        `["event"] == "promoted"` says that it is live, and otherwise `["reason"]` says why not.
        Only `first` makes a store. The other arguments are as for `Model.compare`.
        """
        new = model if isinstance(model, Model) else Model.load(model)
        if new._folder is None:
            if new._is_unfinished:
                raise BadInputError(
                    f"{new.name} is not its job's last epoch; wait for that, or name this one"
                )
            new = Model._temporary(new.save)
        # A repeat restores the live model's copy, so it must not need that.
        is_live = not first and json.loads(self._native.live())["fingerprint"] == new.fingerprint
        live = new if is_live else None if first else self.live
        rows = _data.Scoring(format, table_version, label_map, by, skip_label, test_split)
        old = live._reading if live else None
        with (
            _inputs.compared_files(test, old_data, y, old, new._reading, rows) as files,
            _inputs.unlabelled_files(unlabelled, new._reading, old) as waiting,
        ):
            if not files[0]:
                raise BadInputError("a promotion needs test rows")
            found, forms, problems = self._native.promote(
                new._native,
                live._native if live else None,
                (self._place, new.name),
                (*files, waiting),
                (tolerance, max_churn),
                rows.json(),
                week,
            )
        _warn(problems, stacklevel=2)
        return dict(json.loads(found)) | ({"report": Comparison(*forms)} if forms else {})

    def rollback(self, model: str | None = None, *, to: str | None = None) -> dict[str, Any]:
        """Does what `rotamax rollback` does, with the fingerprints of `--from` and `--to`."""
        return dict(json.loads(self._native.roll_back(model, to)))

    def rename(self, label_map: _data.LabelMap, *, week: str) -> dict[str, Any]:
        """Records a week's label map, as `rotamax rename` does."""
        return dict(json.loads(self._native.rename(week, _data.label_lines(label_map) or [])))

    def __fspath__(self) -> str:
        return self._place

    def __repr__(self) -> str:
        return f"Store({os.fspath(self)!r})"

    def __reduce__(self) -> tuple[Any, ...]:
        return Store, (self._place,)
