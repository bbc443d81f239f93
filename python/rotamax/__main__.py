"""The `rotamax` command, which replaces the interpreter by the program in this package."""

import os
import sys
from pathlib import Path
from typing import NoReturn

PROGRAM = Path(__file__).with_name("rotamax")


def main(arguments: list[str] | None = None) -> NoReturn:
    os.execv(PROGRAM, [str(PROGRAM), *(sys.argv[1:] if arguments is None else arguments)])


if __name__ == "__main__":
    main()
