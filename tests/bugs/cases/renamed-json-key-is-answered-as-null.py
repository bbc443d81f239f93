"""JSON Lines queries have `title` where the model reads `text`: in the newest of ten daily
partitions, and on a pipe that stays open.

Right: such rows are not answered from no features."""

import json
import select
import subprocess
from pathlib import Path

from bed import ROTAMAX, attempt, bug, no_case, right, run


def rows(key, count=100):
    made = ({"label": f"c{row % 5}", key: f"w{row % 5} x{row % 7}"} for row in range(1, count + 1))
    return "".join(json.dumps(row) + "\n" for row in made)


def of_partitions(key):
    for day in range(10):
        Path(f"table/day={day}").mkdir(parents=True, exist_ok=True)
        Path(f"table/day={day}/part-00000.json").write_text(rows(key if day == 9 else "text"))
    call = attempt("predict", "model", "table", "--out", f"{key}.csv")
    lines = [] if call.status else Path(f"{key}.csv").read_text().splitlines()[-100:]
    return call, sum(not line.startswith(f"c{row % 5},") for row, line in enumerate(lines, 1))


def of_pipe(key):
    """The first answer, while the pipe is open."""
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    words = [ROTAMAX, "predict", "model", "-", "--top", "1", "--format", "jsonl"]
    with subprocess.Popen(words, text=True, **pipes) as process:
        print(rows(key, 1), end="", file=process.stdin, flush=True)
        return select.select([process.stdout], [], [], 20)[0] and process.stdout.readline()


Path("train.jsonl").write_text(rows("text", 500))
run("train", "train.jsonl", "--out", "model", "--threads", 1)
call, wrong = of_partitions("text")
if call.status or wrong or "c1" not in of_pipe("text"):
    no_case("the control is not answered rightly")
(call, wrong), answer = of_partitions("title"), of_pipe("title")
found = [f"an open pipe answers a row of c1 with {answer!r}"] if answer else []
if wrong and "warning" not in call.err:
    found.append(f"{wrong} of the last day's 100 answers are wrong, with status 0 and no warning")
bug("; ".join(found)) if found else right("neither was answered in silence")
