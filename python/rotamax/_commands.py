"""Runs the package's own command, for the work that only it does."""

import json
import os
import re
import signal
import subprocess
import warnings
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from . import errors
from .__main__ import PROGRAM

_ERRORS = {2: errors.BadInputError, 3: errors.NoCapacityError, 4: errors.AuditFailedError}
# The command prints some warnings itself, and logs others after their time.
_WARNING = re.compile(r"^(?:warning: |\S+ +WARN )(.*)", re.MULTILINE)


def run(
    command: str, arguments: Sequence[str], flags: Mapping[str, Any], reword: Callable[[str], str]
) -> dict[str, Any]:
    """Returns what the command prints as JSON. A flag's value may be a list, `True` or `None`.

    Its warnings become Python's, in the words that `reword` gives them.
    """
    words = [os.fspath(PROGRAM), "--json", command]
    for name, given in flags.items():
        for value in given if isinstance(given, list) else [given]:
            text = os.fspath(value) if isinstance(value, os.PathLike) else value
            words += [] if value is None else [f"--{name}" + ("" if value is True else f"={text}")]
    # Python uses a cluster only where it is given one.
    variables = {name: it for name, it in os.environ.items() if name != "ROTAMAX_CLUSTER"}
    variables["ROTAMAX_LOG"] = "warn"
    with subprocess.Popen(
        [*words, "--", *arguments],
        env=variables,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        encoding="utf-8",
        errors="replace",
    ) as process:
        try:
            printed, log = process.communicate()
        except BaseException:
            process.send_signal(signal.SIGINT)
            process.communicate()
            raise
    if process.returncode:
        reason = f"\n{log}".rpartition("\nerror: ")[2].strip() or f"status {process.returncode}"
        raise _ERRORS.get(process.returncode, errors.RotamaxError)(reason)
    for message in dict.fromkeys(_WARNING.findall(log)):
        warnings.warn(reword(message), UserWarning, stacklevel=3)
    return dict(json.loads(printed))
