"""What the reproductions about a store of models share: drawn weeks, the weekly script, and a
server."""

import csv
import json
import os
import random
import re
import subprocess
import urllib.request
from pathlib import Path

from bed import ROTAMAX, ask, no_case, on_exit

COLUMNS = (
    "--label-column category --text-column title --category-column brand --number-column price"
).split()
GOODS = "Cups Beakers Jugs Bowls Plates Pans Kettles Knives Towels Lamps Rugs Clocks".split()
LABELS = [f"{'Kitchen' if number < 8 else 'Home'} > {name}" for number, name in enumerate(GOODS)]
CUPS, BEAKERS, JUGS, BOWLS, PLATES, PANS, KETTLES, KNIVES, TOWELS, LAMPS, RUGS, CLOCKS = LABELS


def draw(rows, seed, label=lambda kind, chance: LABELS[kind], kinds=range(12), noise=0.45):
    """Listings of twelve kinds of goods. `label(kind, chance)` names a row's category."""
    chance, kinds = random.Random(seed), list(kinds)
    for row in range(rows):
        kind = chance.choice(kinds)
        words = [
            f"w{chr(97 + (chance.randrange(12) if chance.random() < noise else kind))}"
            f"{chr(97 + chance.randrange(15))}x"
            for _ in range(5)
        ]
        yield {
            "sku": f"s{seed}-{row}",
            "title": " ".join(words),
            "brand": f"b{chance.randrange(8)}",
            "price": round(chance.uniform(1, 50), 2),
            "category": label(kind, chance),
        }


def table(path, rows):
    rows = list(rows)
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
    return str(path)


def read(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def week(number, rows=4000, name=None, **options):
    """A week's folder, as the weekly script reads it."""
    name = name or f"week-{number}"
    table(f"{name}/train/rows.csv", draw(rows, number, **options))
    table(f"{name}/test.csv", draw(2400, 100 + number, **options))
    table(
        f"{name}/unlabelled.csv",
        (
            {k: v for k, v in row.items() if k != "category"}
            for row in draw(600, 200 + number, **options)
        ),
    )
    return name


def label_map(path, *pairs):
    return os.path.abspath(table(path, ({"old": old, "new": new} for old, new in pairs)))


def train(data, out, *options):
    return ask("train", data, "--out", out, "--threads", 2, *COLUMNS, *options)["fingerprint"]


def live(store="models"):
    return ask("history", store)["live"]


def answered(model, data):
    """How often the model gives each label to these rows."""
    ask("predict", model, data, "--out", "answered.csv")
    labels = [row["label"] for row in read("answered.csv")]
    return {label: labels.count(label) for label in set(labels)}


def work_in(folder):
    os.makedirs(folder)
    os.chdir(folder)


def retrain(*arguments, first=False, warm=False):
    """Calls `retrain` of examples/weekly-retrain.sh on the store `models`. `warm` adds what
    docs/weekly.md says to add."""
    scripts = [root / "examples/weekly-retrain.sh" for root in Path(ROTAMAX).parents]
    script = next((path.read_text() for path in scripts if path.exists()), "")
    if not (found := re.search(r"(?ms)^retrain\(\) *[{(].*?^[})]$", script)):
        no_case(
            "there is no examples/weekly-retrain.sh with a function `retrain` in a "
            "folder above the program"
        )
    function = (
        found[0].replace("rotamax submit", 'rotamax submit --warm-start "$STORE"')
        if warm
        else found[0]
    )
    env = os.environ | {
        "PATH": f"{Path(ROTAMAX).parent}:{os.environ['PATH']}",
        "STORE": os.path.abspath("models"),
        "FIRST": "1" * first,
    }
    return subprocess.run(
        ["bash", "-c", f'{function}\nretrain "$@"', "-", *arguments],
        env=env,
        capture_output=True,
        text=True,
        timeout=280,
    )


def passes(*arguments, **options):
    if (done := retrain(*arguments, **options)).returncode:
        no_case(f"set-up: retrain {arguments} ended with {done.returncode}: {done.stderr[-300:]}")


class Server:
    """`rotamax serve` on a free port of loopback. With `wait=False`, call `ready` later."""

    def __init__(self, model, *options, wait=True):
        command = [
            ROTAMAX,
            "serve",
            model,
            "--listen",
            "127.0.0.1:0",
            "--json",
            "--threads",
            "1",
            *options,
        ]
        self.process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=open("server.log", "a")
        )
        on_exit(self.stop)
        if wait:
            self.ready()

    def ready(self):
        if not (line := self.process.stdout.readline()):
            no_case(f"the server did not start: status {self.process.wait()}")
        self.url = json.loads(line)["url"]

    def stop(self):
        self.process.kill()
        self.process.wait()

    def call(self, path, body=None):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.url + path, body and json.dumps(body).encode(), 60) as answer:
            return json.load(answer)

    def fingerprint(self):
        return self.call("/model")["fingerprint"]
