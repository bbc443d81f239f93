"""maturin's build backend, but the wheel also gets the real `rotamax` program.

maturin packs a module or a program, not both. The command could run inside the interpreter, but
that would take 10 MiB from every `--memory` budget.
"""

import json
import os
import subprocess
from collections.abc import Mapping
from typing import Any

import maturin
from maturin import (  # noqa: F401
    build_sdist,
    get_requires_for_build_editable,
    get_requires_for_build_sdist,
    get_requires_for_build_wheel,
    prepare_metadata_for_build_editable,
    prepare_metadata_for_build_wheel,
)

PROGRAM = "python/rotamax/rotamax"
Settings = Mapping[str, Any] | None

# `make tools` installs Rust there, and leaves the user's PATH alone.
os.environ["PATH"] += os.pathsep + os.path.expanduser("~/.cargo/bin")


def _build_program(settings: Settings) -> None:
    arguments = maturin.get_maturin_pep517_args(settings)
    profile = arguments[arguments.index("--profile") + 1] if "--profile" in arguments else "release"
    cargo = ["cargo", "build", "--package=rotamax", "--bin=rotamax", f"--profile={profile}"]
    # With the features that maturin will ask for next, nothing is compiled twice.
    cargo += ["--package=rotamax-python", "--features=rotamax-python/extension"]
    printed = subprocess.check_output([*cargo, "--message-format=json-render-diagnostics"])
    [built] = filter(None, (json.loads(line).get("executable") for line in printed.splitlines()))
    subprocess.check_call(["strip", "-S", "-o", PROGRAM, built])


def build_wheel(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    _build_program(config_settings)
    return str(maturin.build_wheel(wheel_directory, config_settings, metadata_directory))


def build_editable(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    _build_program(config_settings)
    return str(maturin.build_editable(wheel_directory, config_settings, metadata_directory))
