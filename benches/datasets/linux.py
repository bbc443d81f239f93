"""Reads the source of Linux, from Debian's `linux-source-6.1`.

The source is under GPL-2.0, so make these data sets where they are needed and do not commit them.
"""

import functools
import random
import re
import tarfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

ARCHIVE = Path("/usr/src/linux-source-6.1.tar.xz")
KERNEL_PARTS = 64
KERNEL_TEST_SHARE = 0.002

WORD = re.compile(rb"[A-Za-z0-9]+")
CONTROL_CHARACTER = re.compile(rb"[\x00-\x08\x0e-\x1f\x7f]")


def archive() -> Iterator[tuple[str, bytes]]:
    """The path and the contents of every file, in the archive's order."""
    with tarfile.open(ARCHIVE, "r|xz") as tar:
        yield from ((entry.name, tar.extractfile(entry).read()) for entry in tar if entry.isfile())


@functools.cache
def files(suffix: str, language: str | None = None) -> dict[str, str]:
    """The text of the files with this suffix, by path: the English ones, or one translation's."""

    def is_wanted(path: str) -> bool:
        if language:
            return path.endswith(suffix) and f"/translations/{language}/" in path
        return path.endswith(suffix) and "/translations/" not in path

    found = {path: data.decode(errors="replace") for path, data in archive() if is_wanted(path)}
    return dict(sorted(found.items()))


def distinct_lines(contents: bytes) -> Iterator[bytes]:
    """The lines of UTF-8 text that have three words or more, each once, with single spaces."""
    for line in dict.fromkeys(b" ".join(line.split()) for line in contents.splitlines()):
        if len(WORD.findall(line)) < 3 or CONTROL_CHARACTER.search(line):
            continue
        try:
            line.decode()
        except UnicodeDecodeError:
            continue
        yield line


def write_kernel(folder: Path) -> None:
    """Writes `kernel`, in which a row is a line of the source and its class is the line's file.

    A file's lines all go to one part, so the rows come sorted by class as an export's do. A few
    are held out for the test, but never a file's first line, so every class has a training row.
    """
    (folder / "train").mkdir(exist_ok=True)
    draws = random.Random(0)
    with ExitStack() as stack:
        names = ["test.tsv", *(f"train/part-{part:02}.tsv" for part in range(KERNEL_PARTS))]
        test, *parts = (stack.enter_context((folder / name).open("wb")) for name in names)
        for number, (path, contents) in enumerate(archive()):
            label = path.split("/", 1)[1].encode()
            for position, line in enumerate(distinct_lines(contents)):
                is_test_row = position > 0 and draws.random() < KERNEL_TEST_SHARE
                file = test if is_test_row else parts[number % KERNEL_PARTS]
                file.write(b"%b\t%b\n" % (label, line))
