"""Keeps addresses, such as `s3://bucket/key`, from being taken for local paths."""

import os
from pathlib import Path

from . import _native


def local_path(name: str | os.PathLike[str]) -> Path:
    """Returns the path of a file that must be local, such as a job file."""
    _native.check_address(os.fspath(name), may_be_in_bucket=False)
    path = Path(name)
    # `Path` drops the `./` that marks a folder such as `run:` as local.
    return path.absolute() if path.parts and path.parts[0].endswith(":") else path


def model_place(name: str | os.PathLike[str]) -> Path | str:
    """Returns a model's local path, or its address in S3 as text, since `Path` would spoil that."""
    text = os.fspath(name)
    return text if _native.check_address(text, may_be_in_bucket=True) else local_path(name)


def is_data_address(name: str) -> bool:
    """Whether data is in S3, and not at a path. Any other address is refused."""
    return _native.check_address(name, may_be_in_bucket=True)
