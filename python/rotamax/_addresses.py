"""Keeps addresses, such as `s3://bucket/key`, from being taken for local paths."""

import os
from pathlib import Path

from . import _native


def local_path(name: str | os.PathLike[str]) -> Path:
    """Returns the path of an output, a model or any other file that is not data."""
    _native.check_address(os.fspath(name), is_data=False)
    path = Path(name)
    # `Path` drops the `./` that marks a folder such as `run:` as local.
    return path.absolute() if path.parts and path.parts[0].endswith(":") else path


def is_data_address(name: str) -> bool:
    """Whether data is in S3, and not at a path. Any other address is refused."""
    return _native.check_address(name, is_data=True)
