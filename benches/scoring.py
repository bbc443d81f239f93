#!/usr/bin/env python3
"""Measures `compact`, and `predict` on one core from a model's folder and from its compact file.

    benches/scoring.py MODEL ROWS [--program target/release/rotamax]

ROWS is a file of text with one row on each line. Every figure covers the whole command.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path


def measure(*command: object) -> tuple[float, int]:
    """Returns the seconds that a command takes, and its peak of memory in MiB."""
    began = time.monotonic()
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, command
    return time.monotonic() - began, usage.ru_maxrss >> 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("rows", type=Path)
    parser.add_argument("--program", default="target/release/rotamax")
    args = parser.parse_args()
    header_lines = int(args.rows.suffix == ".csv")
    with tempfile.TemporaryDirectory() as scratch, args.rows.open("rb") as lines:
        compact, out = Path(scratch, "compact"), Path(scratch, "answers.parquet")
        one_row = Path(scratch, args.rows.name)
        one_row.write_bytes(b"".join(next(lines) for _ in range(1 + header_lines)))
        rows = 1 + sum(1 for _ in lines)
        seconds, memory = measure(args.program, "compact", args.model, "--out", compact)
        print(f"compacting {args.model.name}: {seconds:.1f} s, {memory} MiB")
        for kind, model in [("folder", args.model), ("file", compact)]:
            predict = [args.program, "predict", model, "--threads", 1, "--out", out]
            one, all_rows = measure(*predict, one_row), measure(*predict, args.rows)
            print(
                f"  {kind}: one row {one[0]:.2f} s, {one[1]} MiB; {rows} rows {all_rows[0]:.1f} s, "
                f"{all_rows[1]} MiB, {rows / all_rows[0]:.0f} rows/s"
            )


if __name__ == "__main__":
    main()
