"""What the reproductions about reading data share: made-up rows, and the outcome of training on
them."""

import random
from pathlib import Path

from bed import attempt, no_case


def texts(rows, labels=("mug", "spade", "lamp", "sock"), seed=1, words=6):
    """(label, text) pairs. Half of the words of a text belong to its label."""
    draw = random.Random(seed)
    made = []
    for _ in range(rows):
        which = draw.randrange(len(labels))
        own = [f"k{which}w{draw.randrange(30)}" for _ in range(words // 2)]
        made.append(
            (
                labels[which],
                " ".join(own + [f"any{draw.randrange(300)}" for _ in range(words // 2)]),
            )
        )
    return made


def write(path, rows, header=None, separator=",", end="\n"):
    """Writes rows of fields as lines, with no quoting. Returns the path."""
    path = Path(path)
    path.parent.mkdir(parents=True, exist_ok=True)
    lines = [
        separator.join(map(str, row)) + end for row in ([header] if header else []) + list(rows)
    ]
    path.write_bytes("".join(lines).encode())
    return path


TRAIN = ["--epochs", "2", "--json"]


def train(*words, threads=2):
    """Trains for two epochs, whatever comes of it. It saves no model unless `--out` is among the
    words."""
    return attempt(
        "train", *words, *TRAIN, "--threads", threads, *([] if "--out" in words else ["--no-save"])
    )


def trained(*words, **options):
    """The report of a training that must succeed."""
    call = train(*words, **options)
    if call.status != 0:
        no_case(f"set-up: `train {words[0]}` ended with {call.status}: {call.said}")
    return call.json
