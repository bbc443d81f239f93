"""Softmax regression over very many classes, with the same model on any number of machines."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from . import errors
from ._native import __version__

if TYPE_CHECKING:
    from ._client import Client, Job
    from ._estimator import SoftmaxClassifier
    from ._model import Comparison, Model, Predictions, train
    from ._store import Store
    from ._tune import Tuning, tune

__all__ = [
    "Client",
    "Comparison",
    "Job",
    "Model",
    "Predictions",
    "SoftmaxClassifier",
    "Store",
    "Tuning",
    "__version__",
    "errors",
    "train",
    "tune",
]

_MODULES = {
    "Client": "_client",
    "Job": "_client",
    "SoftmaxClassifier": "_estimator",
    "Comparison": "_model",
    "Model": "_model",
    "Predictions": "_model",
    "train": "_model",
    "Store": "_store",
    "Tuning": "_tune",
    "tune": "_tune",
}

if not TYPE_CHECKING:
    # The command starts through this package, and should not wait for scikit-learn to load.
    def __getattr__(name: str) -> Any:
        if name not in _MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(import_module(f".{_MODULES[name]}", __name__), name)

    def __dir__() -> list[str]:
        return __all__
