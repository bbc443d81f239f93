"""Each test runs once for each release, in a working folder with that release's rows and models."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from known_issues.conftest import clean_up, folder  # noqa: F401

from .release import RECIPES, RELEASE, OldCluster, unpack


@pytest.fixture(autouse=True, params=RECIPES)
def models(folder: Path, request: pytest.FixtureRequest) -> None:  # noqa: F811
    RELEASE.symlink_to(Path(__file__).with_name(request.param))
    unpack("models.tar.xz")


@pytest.fixture
def cluster(models: None, clean_up: ExitStack) -> OldCluster:  # noqa: F811
    """The release's cluster. None of its processes is running yet."""
    return OldCluster(clean_up)
