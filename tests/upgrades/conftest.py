"""The fixtures. Each test has a working folder with the release's rows and models in it."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from known_issues.conftest import clean_up, folder  # noqa: F401

from .release import OldCluster, unpack


@pytest.fixture(autouse=True)
def models(folder: Path) -> None:  # noqa: F811
    unpack("models.tar.xz")


@pytest.fixture
def cluster(models: None, clean_up: ExitStack) -> OldCluster:  # noqa: F811
    """The release's cluster. None of its processes is running yet."""
    return OldCluster(clean_up)
