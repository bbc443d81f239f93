#!/usr/bin/env python3
"""Measures a compact model and its server against one napkinXC tree, on equal cores.

    pip install napkinxc scikit-learn
    serving.py MODEL DATA --work FOLDER [--cores 4] [--binary target/release/rotamax]

MODEL is a model's folder. DATA has test.svm, and train.svm or a folder train/. The tree is trained
once and kept in FOLDER. The result is printed as JSON.

- Batches: both score every test row with its best label, on the same cores. napkinXC is given a
  matrix that is in memory already. Our time is that of the whole `predict` command, or of requests
  of 1,000 rows over HTTP, so it includes parsing the rows and writing the answers.
- Latency: single rows arrive at random times, in bursts, whether or not earlier ones have been
  answered, and each is timed from when it was due. They are measured alone, and then while other
  clients keep every core of the server busy with batches.
"""

import argparse
import http.client
import json
import multiprocessing
import os
import select
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from napkinxc.models import PLT
from sklearn.datasets import load_svmlight_file

BATCH_ROWS = 1000
REPEATS = 5
# Requests a second, and for how many seconds. The pattern repeats.
TRAFFIC = [(300, 0.8), (3000, 0.2)]
CONNECTIONS = 64


def best_seconds(work) -> float:
    times = []
    for _ in range(REPEATS):
        started = time.perf_counter()
        work()
        times.append(time.perf_counter() - started)
    return min(times)


def napkinxc(data: Path, work: Path, cores: int) -> dict:
    """napkinXC takes a label for an array index, so labels are numbered as they first occur."""
    tree, labels_file, rows_file = work / "tree", work / "labels.json", work / "rows.svm"
    if not labels_file.exists():
        numbers: dict[str, int] = {}
        with open(rows_file, "w") as out:
            for part in sorted(data.glob("train/*.svm")) or [data / "train.svm"]:
                for line in open(part):
                    label, _, pairs = line.rstrip().partition(" ")
                    print(numbers.setdefault(label, len(numbers)), pairs, file=out)
        trainer = PLT(str(tree), threads=cores, seed=0, loss="l2", liblinear_c=1)
        trainer.fit_on_file(str(rows_file))
        rows_file.unlink()
        labels_file.write_text(json.dumps(list(numbers)))
    labels = np.array(json.loads(labels_file.read_text()), float)
    X, y = load_svmlight_file(data / "test.svm", zero_based=True, dtype=np.float32)
    model = PLT(str(tree), threads=cores)
    model.load()
    answers = np.array(model.predict(X, top_k=1))[:, 0]
    return {
        "bytes": sum(path.stat().st_size for path in tree.iterdir()),
        "top1": float(np.mean(labels[answers] == y)),
        "rows_per_second": len(y) / best_seconds(lambda: model.predict(X, top_k=1)),
    }


def post(port: int, body: bytes) -> None:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("POST", "/predict", body)
    response = connection.getresponse()
    response.read()
    assert response.status == 200, response.status


def send_batches(port: int, batches: list[bytes]) -> None:
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda body: post(port, body), batches))


def keep_sending_batches(port: int, batches: list[bytes]) -> None:
    while True:
        send_batches(port, batches * 10)


def latencies(port: int, lines: list[str], seconds: int) -> dict:
    random, due, start = np.random.default_rng(0), [], 0.0
    for rate, length in TRAFFIC * seconds:
        due += list(start + np.sort(random.uniform(0, length, random.poisson(rate * length))))
        start += length
    head = b"POST /predict HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
    bodies = (json.dumps({"rows": [lines[i % len(lines)]]}).encode() for i in range(len(due)))
    requests = [head % (len(body), body) for body in bodies]
    idle = [socket.create_connection(("127.0.0.1", port)) for _ in range(CONNECTIONS)]
    waiting, taken, sent, started = {}, [], 0, time.perf_counter()
    # It polls without sleeping, so that its own waking up is not counted.
    while len(taken) < len(due):
        if sent < len(due) and idle and time.perf_counter() - started >= due[sent]:
            connection = idle.pop()
            connection.sendall(requests[sent])
            waiting[connection], sent = due[sent], sent + 1
        for connection in select.select(list(waiting), [], [], 0)[0]:
            answer = connection.recv(4096)
            taken.append(time.perf_counter() - started - waiting.pop(connection))
            assert answer.startswith(b"HTTP/1.1 200") and answer.endswith(b"]]}"), answer
            idle.append(connection)
    quantiles = {f"p{q}_ms": 1e3 * np.percentile(taken, q) for q in (50, 99, 99.9)}
    return {"requests": len(taken), **quantiles}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--binary", default=Path(__file__).parents[1] / "target/release/rotamax")
    args = parser.parse_args()
    args.work.mkdir(parents=True, exist_ok=True)
    allowed = sorted(os.sched_getaffinity(0))
    scoring_cores, client_cores = allowed[: args.cores], allowed[args.cores :]
    file, test, threads = args.work / "model.rmx", args.data / "test.svm", f"--threads={args.cores}"

    def rotamax(*words, stdout=subprocess.PIPE):
        return subprocess.run([args.binary, *words], check=True, stdout=stdout).stdout

    result = {"load_average": os.getloadavg()[0], "cores": args.cores}
    started = time.perf_counter()
    ours = result["rotamax"] = json.loads(rotamax("--json", "compact", args.model, "--out", file))
    ours["compact_seconds"] = time.perf_counter() - started
    for key, model in ("source_top1", args.model), ("top1", file):
        ours[key] = json.loads(rotamax("--json", "evaluate", model, test))["top1"]

    os.sched_setaffinity(0, scoring_cores)
    result["napkinxc"] = napkinxc(args.data, args.work, args.cores)
    lines = [line.partition(" ")[2] for line in test.read_text().splitlines()]
    (args.work / "one.svm").write_text(lines[0] + "\n")

    def predict(rows):
        return lambda: rotamax("predict", file, rows, "--top=1", threads, stdout=subprocess.DEVNULL)

    ours["open_and_one_row_ms"] = 1e3 * best_seconds(predict(args.work / "one.svm"))
    ours["rows_per_second"] = len(lines) / best_seconds(predict(test))

    serve = [args.binary, "--json", "serve", file, "--listen=127.0.0.1:0", threads]
    with subprocess.Popen(serve, stdout=subprocess.PIPE) as server:
        try:
            os.sched_setaffinity(0, client_cores)
            port = int(json.loads(server.stdout.readline())["url"].rpartition(":")[2])
            starts = range(0, len(lines), BATCH_ROWS)
            batches = [json.dumps({"rows": lines[i : i + BATCH_ROWS]}).encode() for i in starts]
            ours["http_rows_per_second"] = len(lines) / best_seconds(
                lambda: send_batches(port, batches)
            )
            ours["one_row"] = latencies(port, lines, args.seconds)
            load = multiprocessing.Process(target=keep_sending_batches, args=(port, batches))
            load.start()
            try:
                ours["one_row_beside_batches"] = latencies(port, lines, args.seconds)
                assert load.is_alive(), "a batch failed"
            finally:
                load.kill()
        finally:
            server.terminate()
    theirs = result["napkinxc"]["rows_per_second"]
    result["ratio"] = ours["rows_per_second"] / theirs
    result["http_ratio"] = ours["http_rows_per_second"] / theirs
    print(json.dumps(result))


if __name__ == "__main__":
    main()
