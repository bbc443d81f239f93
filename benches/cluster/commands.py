"""Times each command, a local cluster, the server and the Python package on made-up listings.

    pip install . pandas pyarrow
    rotamax synth --listings --rows 2000000 --classes 20000 --seed 7 --out DATA
    python benches/cluster/commands.py DATA

It measures the package that is installed, and that package's program. Each step prints its seconds
and, if it is one command, its processor seconds. A step whose answers are wrong fails, and the
other steps still run.
"""

import argparse
import http.client
import json
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pandas as pd
from local_cluster import LocalCluster
from program import Rotamax

import rotamax

PROGRAM = Rotamax(binary=Path(rotamax.__file__).with_name("rotamax"))
COLUMNS = {"text_column": "title", "category_column": "brand", "number_column": "price"}
OPTIONS = [f"--{kind.replace('_', '-')}={name}" for kind, name in COLUMNS.items()]
OPTIONS += ["--label-column=category"]
NODES = 8
NODE_OPTIONS = ["--threads", "4", "--memory", "2GiB"]
PREDICTED_PARTS = 4
SINGLE_ROWS = 2000
BATCH_ROWS = 500
CLIENTS = 8
TIMEOUT_SECONDS = 120


def processor_seconds() -> float:
    """The user and system time of all the commands that have ended."""
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


@contextmanager
def timed(name: str) -> Iterator[None]:
    began, used = time.monotonic(), processor_seconds()
    yield
    seconds, used = time.monotonic() - began, processor_seconds() - used
    print(f"{name} {seconds:.3g}" + (f"/{used:.3g}" if used else ""), flush=True)


def read_table(path: Path) -> pd.DataFrame:
    return pd.read_csv(path, keep_default_na=False, na_values=[""])


def ask_server(address: str, bodies: list[bytes]) -> list[bytes]:
    """Sends the requests one after another, on one connection."""
    with closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as connection:
        answers = []
        for body in bodies:
            connection.request("POST", "/predict", body)
            answers.append(connection.getresponse().read())
        return answers


def served_labels(answers: list[bytes]) -> list[str]:
    return [row[0]["label"] for answer in answers for row in json.loads(answer)["predictions"]]


class Steps:
    """Later steps use the models that earlier ones wrote, and are checked against their answers."""

    def __init__(self, data: Path, scratch: Path):
        self.rows, self.test, self.scratch = data / "train", data / "test.csv", scratch
        self.parts = sorted(self.rows.glob("*.csv"))
        self.model, self.file = scratch / "model", scratch / "model.rmx"
        self.table = read_table(self.test)
        self.fingerprint, self.top1, self.file_labels = "", -1.0, []

    def call(self, command: str, *arguments: object, name: str = "") -> dict:
        with timed(name or command):
            return PROGRAM.call(command, *arguments, timeout=TIMEOUT_SECONDS)

    def check_top1(self, labels: list[str], tolerance: float) -> None:
        top1 = (self.table["category"] == labels).mean()
        assert abs(top1 - self.top1) <= tolerance, f"top-1 is {top1}, not {self.top1}"

    def predicted(self, model: Path, name: str) -> list[str]:
        """Answers the test rows and some parts of the training rows, and returns the former."""
        out, more = self.scratch / f"{name}.csv", self.parts[:PREDICTED_PARTS]
        self.call("predict", model, self.test, *more, "--out", out, name=name)
        return list(read_table(out)["label"][: len(self.table)])

    def train(self) -> None:
        report = self.call("train", self.rows, *OPTIONS, "--out", self.model)
        self.fingerprint = report["fingerprint"]

    def evaluate(self) -> None:
        self.top1 = self.call("evaluate", self.model, self.test)["top1"]
        print(f"top-1 {100 * self.top1:.2f}")

    def predict(self) -> None:
        self.check_top1(self.predicted(self.model, "predict"), 1e-6)

    def compact(self) -> None:
        self.call("compact", self.model, "--out", self.file)
        self.file_labels = self.predicted(self.file, "predict-file")
        self.check_top1(self.file_labels, 0.005)

    def compare(self) -> None:
        self.call("compare", self.model, self.file, self.test)

    def audit(self) -> None:
        self.call("audit", self.model, self.rows, "--sample-seed", 1)

    def submit(self) -> None:
        with LocalCluster(PROGRAM.binary, self.scratch / "cluster", NODES, NODE_OPTIONS) as cluster:
            cluster.up()
            arguments, began = [self.rows, *OPTIONS, "--wait"], time.monotonic()
            job = cluster.program.call("submit", *arguments, timeout=TIMEOUT_SECONDS)
            print(f"submit {time.monotonic() - began:.3g}")
        assert job["fingerprint"] == self.fingerprint, "the fingerprint is not that of `train`"

    def serve(self) -> None:
        rows = json.loads(self.table[list(COLUMNS.values())].to_json(orient="records"))
        singles = [json.dumps({"rows": [row]}).encode() for row in rows[:SINGLE_ROWS]]
        starts = range(0, len(rows), BATCH_ROWS)
        batches = [json.dumps({"rows": rows[at : at + BATCH_ROWS]}).encode() for at in starts]
        command = PROGRAM.command("serve", self.file, "--listen=127.0.0.1:0")
        with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
            try:
                with timed("serve-start"):
                    address = json.loads(server.stdout.readline())["url"].removeprefix("http://")
                with timed("serve-rows"):
                    single_answers = ask_server(address, singles)
                with timed("serve-batches"), ThreadPoolExecutor(CLIENTS) as pool:
                    answers = list(pool.map(lambda body: ask_server(address, [body])[0], batches))
            finally:
                server.terminate()
        expected = self.file_labels[:SINGLE_ROWS] + self.file_labels
        assert served_labels(single_answers + answers) == expected, "`predict` gave other labels"

    def python(self) -> None:
        table = pd.concat(map(read_table, self.parts), ignore_index=True)
        classifier, names = rotamax.SoftmaxClassifier(**COLUMNS), list(COLUMNS.values())
        with timed("python-fit"):
            classifier.fit(table[names], table["category"])
        with timed("python-predict"):
            labels = classifier.predict(self.table[names])
        self.check_top1(list(labels), 0.005)


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    parser.add_argument("data", type=Path, help="a folder that `synth --listings` wrote")
    data, failures = parser.parse_args().data.resolve(), 0
    with tempfile.TemporaryDirectory() as scratch:
        steps = Steps(data, Path(scratch))
        commands = [steps.train, steps.evaluate, steps.predict, steps.compact, steps.compare]
        for step in [*commands, steps.audit, steps.submit, steps.serve, steps.python]:
            try:
                step()
            except (Exception, SystemExit) as error:
                failures += 1
                print(f"FAILED {step.__name__}: {error!r:.150}", flush=True)
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
