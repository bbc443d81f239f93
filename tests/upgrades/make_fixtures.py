"""Saves what a release stores, so that later builds can show that they open it.

    python tests/upgrades/make_fixtures.py PROGRAM tests/upgrades/VERSION [PART...]

Run it once for each release, with that release's program. README.md describes what it writes.
A PART is `cluster`, `exports`, `archive`, `store` or `states`, and by default all are made.
`upgraded` is only for release 0.6.0.
"""

import base64
import csv
import glob
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

PROGRAM, OUT = (Path(argument).resolve() for argument in sys.argv[1:3])
# The records keep the paths of `--shared` files, so those must be the same on every machine.
WORK = Path("/tmp") / f"rotamax-{OUT.name}"
TABLE = ["--text-column", "title", "--category-column", "brand"]
TABLE += ["--number-column", "price", "--number-column", "stock"]
# Each model's training file and options. Its answers are for the `test` file of the same format.
MODELS = {
    "text": ["train.txt"],
    "csv": ["train.csv", *TABLE, "--weight-column", "weight"],
    "parquet": ["train.parquet", *TABLE, "--char-ngrams", "3-3"],
    "vector": ["train.parquet", *TABLE, "--vector-column", "photo"],
    "libsvm": ["train.svm", "--class-weight", "balanced"],
    "exact": ["train.svm", "--exact", "-C", "2"],
    "warm": ["later.csv", *TABLE, "--warm-start", "models/csv"],
}
VECTORS = ["--text-column", "title", "--vector-column", "photo", "--vector-column", "sound"]
# The jobs of the cluster that has an archive. The last is deleted.
ARCHIVED = {
    "vectors": ["vectors.jsonl", *VECTORS, "--epochs", "3"],
    "dense": ["dense.svm", "--epochs", "3"],
    "exact": ["dense.svm", "--exact", "--epochs", "3"],
    "gone": ["dense.svm", "--epochs", "2"],
}
if OUT.name == "0.4.0":
    del ARCHIVED["vectors"]
# Words whose tokens a later release may cut otherwise: decomposed and composed accents, tone marks,
# vowel signs, capitals and wide letters.
SPELLINGS = ["cafe\u0301", "caf\u00e9", "ไม้", "ไม่", "किताब", "İzmir", "\uff34\uff36", "東京"]
# The same for punctuation, digits, inner capitals and words that a text repeats.
MARKS = ["men's", "C++", "c#", "USB-C,", "(2-pack)", "12.5mm", '1/2"', "$9.99", "50%", "a_b::c()"]
MARKS += [
    "iPhone15Pro",
    "x@y.org",
    "!!!",
    "-",
    "007",
    "2024-01-31",
    "1,000",
    "new new new",
    "ha, ha",
]
BRANDS = [f"Brand {number}" for number in range(8)] + ["007", "7", "Ne\u0301", "true"]
LONG = ["--epochs", "400"]


def start(*arguments: object) -> subprocess.Popen[bytes]:
    command = [PROGRAM, *map(str, arguments)]
    return subprocess.Popen(command, cwd=WORK, stdout=subprocess.DEVNULL)


def run(*arguments: object) -> str:
    command = [PROGRAM, *map(str, arguments)]
    return subprocess.run(command, cwd=WORK, check=True, text=True, stdout=subprocess.PIPE).stdout


def run_json(*arguments: object) -> Any:
    return json.loads(run(*arguments, "--json"))


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def write_rows(name: str, count: int, seed: int) -> None:
    """Writes the same imaginary products in four formats."""
    draw = random.Random(seed)
    rows = []
    for _ in range(count):
        kind = int(40 * draw.random() ** 1.5)
        words = [f"Wörd{(3 * kind + draw.randrange(6)) % 120}" for _ in range(3)]
        words += [
            f"any{draw.randrange(30)}",
            SPELLINGS[(kind + draw.randrange(2)) % len(SPELLINGS)],
            MARKS[(kind + draw.randrange(2)) % len(MARKS)],
            f"X{kind}-{draw.randrange(3)}00b",
            *words[: draw.randrange(3)],
        ]
        rows.append(
            {
                "label": f"kind-{kind}" + (SPELLINGS[kind] if kind < len(SPELLINGS) else ""),
                "title": " ".join(words),
                "brand": BRANDS[(kind + draw.randrange(3)) % len(BRANDS)],
                "price": round(draw.lognormvariate(kind / 10, 0.4), 2),
                "stock": draw.randrange(kind + 5),
                "weight": draw.choice([1, 1, 2]),
            }
        )
    with (WORK / f"data/{name}.csv").open("w", newline="", encoding="utf-8") as file:
        table = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        table.writeheader()
        table.writerows(rows)
    for row in rows:
        centre = random.Random(row["label"])
        row["photo"] = [centre.gauss(1, 1) + draw.gauss(0, 1.5) for _ in range(16)]
    pq.write_table(pa.Table.from_pylist(rows), WORK / f"data/{name}.parquet")
    text = "".join(f"__label__{row['label']} {row['title']}\n" for row in rows)
    (WORK / f"data/{name}.txt").write_text(text, encoding="utf-8")
    with (WORK / f"data/{name}.svm").open("w") as file:
        for row in rows:
            indices = sorted({int(word[4:]) + 2 for word in row["title"].split()[:3]})
            pairs = " ".join(f"{index}:{draw.uniform(0.5, 1.5):.2f}" for index in indices)
            print(re.sub(r"\D", "", row["label"]), f"1:{row['price']}", pairs, file=file)


def record_answers(model: object, name: str, data: str, *cluster: str) -> None:
    rows = f"data/test{Path(data).suffix}"
    answers = run("predict", model, rows, "--top", 3, *cluster)
    (WORK / f"answers/{name}.predicted").write_text(answers)
    (WORK / f"answers/{name}.evaluated").write_text(
        run("evaluate", model, rows, "--json", *cluster)
    )


def make_models() -> None:
    fingerprints = {}
    for name, (data, *options) in MODELS.items():
        model = f"models/{name}"
        trained = run_json("train", f"data/{data}", *options, "--epochs", 3, "--out", model)
        fingerprints[name] = trained["fingerprint"]
        run("compact", model, "--out", f"{model}.rmx")
        record_answers(model, name, data)
        record_answers(f"{model}.rmx", f"{name}.rmx", data)
    # A compact file of this release, from a model of an earlier one.
    earlier = Path(__file__).resolve().parents[2] / "crates/model/tests/format-2"
    run("compact", earlier / "table", "--out", "models/from-folder-2.rmx")
    answers = run("predict", "models/from-folder-2.rmx", earlier / "table.csv", "--top", 3)
    (WORK / "answers/from-folder-2.rmx.predicted").write_text(answers)
    (WORK / "answers/fingerprints.json").write_text(json.dumps(fingerprints, indent=1) + "\n")


def make_checkpoint() -> None:
    """Kills `train` once it has saved an epoch."""
    folder = WORK / "interrupted"
    folder.mkdir()
    training = start(
        "train", "data/train.csv", *TABLE, "--epochs", 300, "--out", "interrupted/model"
    )
    wait_until(lambda: glob.glob(f"{folder}/.model.resume/*/checkpoint/manifest.json"))
    training.kill()
    training.wait()


def dump_etcd() -> dict[str, Any]:
    """Returns etcd's revision, and the keys that no lease would have removed."""
    keys = WORK / "cluster/credentials"
    command = ["etcdctl", "--endpoints=https://127.0.0.1:7410", f"--cacert={keys}/ca.pem"]
    command += [f"--cert={keys}/node.pem", f"--key={keys}/node.key"]
    reply = json.loads(subprocess.check_output([*command, "get", "", "--prefix", "-w", "json"]))
    values = {
        base64.b64decode(entry["key"]).decode(): base64.b64decode(entry.get("value", "")).decode()
        for entry in reply["kvs"]
        if "lease" not in entry
    }
    return {"revision": reply["header"]["revision"], "values": values}


def kill_nodes() -> None:
    for pid_file in (WORK / "cluster/pids").glob("node-*.pid"):
        os.killpg(int(pid_file.read_text()), signal.SIGKILL)


def fill_cluster(on: list[str]) -> None:
    def submit(name: str, *arguments: object, user: list[str] = on) -> None:
        run("submit", *arguments, "--name", name, *user)

    def job(name: str) -> Any:
        return next((job for job in run_json("jobs", *on)["jobs"] if job["name"] == name), None)

    for user in ["ada", "bob"]:
        keys = ["--credentials", "cluster/credentials", "--out", f"cluster/{user}.toml"]
        run("user", "add", user, *keys, "--valid-for", "36500d", *on)
    run("user", "revoke", "bob", *on)
    run("user", "quota", "ada", "300MiB", *on)
    run("policy", "--default-quota", "900MiB", "--expire-after", "36500d", *on)

    short = ["--epochs", 3, "--wait"]
    ada = ["--cluster", "cluster/ada.toml"]
    checked = ["--validation", "data/test.csv", "--key", "week-1"]
    submit("uploaded", "data/train.csv", *TABLE, *checked, *short, user=ada)
    submit("shared", WORK / "data/train.txt", "--shared", "--keep-epochs", *short)
    submit("deleted", "data/test.svm", *short)
    submit("reused", "--data-of", "uploaded", "--seed", 7, *short)
    submit("warm", "data/later.csv", *TABLE, "--warm-start", "uploaded", *short)
    submit("adopted", "data/train.svm", "--warm-start", "models/libsvm", *short)
    run("delete", "deleted", *on)
    run("keep", "uploaded", *on)
    submit("cancelled", "data/train.svm", *LONG)
    wait_until(lambda: job("cancelled")["committed_epoch"])
    run("cancel", "cancelled", *on)
    files = {"uploaded": ".csv", "shared": ".txt", "reused": ".csv", "warm": ".csv"}
    for name, suffix in (files | {"adopted": ".svm", "cancelled": ".svm"}).items():
        record_answers(name, f"job-{name}", f"train{suffix}", *on)

    # These take a node each, so that the next job is queued.
    submit("half", "data/train.csv", *TABLE, *LONG, "--key", "week-2")
    submit("half-shared", WORK / "data/train.svm", "--shared", *LONG)
    submit("half-warm", "data/later.csv", *TABLE, "--warm-start", "uploaded", *LONG)
    wait_until(lambda: job("half-warm")["committed_epoch"] >= 2)
    submit("queued", "data/train.txt", "--epochs", 3, "--priority", "low")
    wait_until(lambda: job("queued")["state"] == "queued")

    loading = {
        "ingesting": ["data/later.csv", *TABLE, "--key", "week-3"],
        "ingesting-shared": [WORK / "data/later.txt", "--shared"],
    }
    clients = []
    for name, arguments in loading.items():
        clients.append(start("submit", *arguments, "--epochs", 3, "--name", name, *on))
        wait_until(lambda name=name: job(name))
    seen = {
        name: run_json(*name.split(), *on) for name in ["jobs", "user list", "policy", "events"]
    }
    kill_nodes()
    for client in clients:
        client.kill()
    (WORK / "answers/cluster.json").write_text(json.dumps(seen, indent=1) + "\n")
    (WORK / "cluster/etcd.json").write_text(json.dumps(dump_etcd(), indent=1))


def record_unfinished() -> None:
    """Records the answers of the half-trained jobs' last epochs, which `train` gives as well."""
    values = json.loads((WORK / "cluster/etcd.json").read_text())["values"]
    jobs = json.loads((WORK / "answers/cluster.json").read_text())["jobs"]["jobs"]
    for name, data, options in [("half", "train.csv", TABLE), ("half-shared", "train.svm", [])]:
        number = next(job["job"] for job in jobs if job["name"] == name)
        progress = next(v for k, v in values.items() if k.endswith(f"{number}/progress"))
        epoch = json.loads(progress)["committed_epoch"]
        run("train", f"data/{data}", *options, *LONG, "--keep-epochs", name, "--out", f"{name}.end")
        record_answers(f"{name}/epoch-{epoch}", f"job-{name}", data)


def start_cluster(*options: object) -> None:
    # `cluster up` never chooses these ports, so the addresses in the records are nobody else's.
    nodes = [{"name": f"node-{n}", "port": 7420 + n, "options": {}} for n in range(3)]
    settings = {"etcd_ports": [7410, 7413, 7416], "data_roots": [], "every_node": {}}
    (WORK / "cluster").mkdir()
    (WORK / "cluster/cluster.json").write_text(json.dumps(settings | {"nodes": nodes}))
    run("cluster", "up", "--dir", "cluster", "--memory", "256MiB", "--disk", "1GiB", *options)


def make_cluster() -> None:
    try:
        # Slow links make epochs and ingest last long enough to be caught halfway.
        start_cluster("--link-rate", "4Mbit")
        fill_cluster(["--cluster", "cluster"])
    finally:
        run("cluster", "down", "--dir", "cluster")
    record_unfinished()


def pack(archive: str, *folders: str) -> None:
    left_out = [f"--exclude={name}" for name in ["logs", "pids", "*.pid", "0.tmp"]]
    command = ["tar", "--sparse", "--sort=name", *left_out, "-cJf", OUT / archive, *folders]
    subprocess.run(command, cwd=WORK, check=True)


def write_vectors(name: str, count: int, seed: int) -> None:
    """Writes a table with two vector columns, and a dense matrix with one tiny column."""
    draw = random.Random(seed)
    with (
        (WORK / f"data/{name}-vectors.jsonl").open("w") as table,
        (WORK / f"data/{name}-dense.svm").open("w") as matrix,
    ):
        for _ in range(count):
            kind = int(40 * draw.random() ** 1.5)
            centre = random.Random(kind)
            values = [round(centre.gauss(0, 0.5) + draw.gauss(0, 1), 2) for _ in range(64)]
            row = {"label": f"kind-{kind}", "title": f"word{kind + draw.randrange(5)}"}
            print(json.dumps(row | {"photo": values[:24], "sound": values[24:40]}), file=table)
            values[0] *= 1e-5
            print(kind, *(f"{index}:{value:g}" for index, value in enumerate(values)), file=matrix)


def record_exports(file: str, names: list[str], *cluster: str) -> None:
    """Records the manifest and the checksums of the release's own export of each job."""
    exports = {}
    for name in names:
        run("export", name, "--out", "export", *cluster)
        lines = (WORK / "export/checksums.b3").read_text().splitlines()
        manifest = json.loads((WORK / "export/manifest.json").read_text())
        del manifest["class_blocks"]
        exports[name] = {"manifest": manifest, "files": dict(it.split()[::-1] for it in lines)}
    (OUT / "answers" / file).write_text(json.dumps(exports) + "\n")


def make_archive() -> None:
    """Makes a second cluster, which has an archive, vectors and a dense matrix."""
    write_vectors("train", 800, 0)
    write_vectors("test", 30, 1)
    start_cluster("--archive", WORK / "archive")
    on = ["--cluster", "cluster"]
    try:
        for name, (data, *options) in ARCHIVED.items():
            run("submit", f"data/train-{data}", *options, "--name", name, "--wait", *on)
            answers = run("predict", name, f"data/test-{data}", "--top", 3, *on)
            (OUT / f"answers/archived-{name}.predicted").write_text(answers)
        run("delete", "gone", *on)
        record_exports("archived-exports.json", [it for it in ARCHIVED if it != "gone"], *on)
        kill_nodes()
        (WORK / "cluster/etcd.json").write_text(json.dumps(dump_etcd(), indent=1))
    finally:
        run("cluster", "down", "--dir", "cluster")
    shutil.rmtree(WORK / "cluster/etcd")
    pack("archive.tar.xz", "data", "cluster", "archive")


def make_exports() -> None:
    subprocess.run(["tar", "-xf", OUT / "cluster.tar.xz"], cwd=WORK, check=True)
    try:
        run("cluster", "up", "--dir", "cluster")
        ended = ["uploaded", "shared", "reused", "warm", "adopted", "cancelled"]
        record_exports("exports.json", ended, "--cluster", "cluster")
    finally:
        run("cluster", "down", "--dir", "cluster")


def make_upgraded() -> None:
    """Upgrades the second cluster of release 0.5.0, and exports models of that release's data."""
    subprocess.run(["tar", "-xf", OUT.parent / "0.5.0/archive.tar.xz"], cwd=WORK, check=True)
    on = ["--cluster", "cluster"]
    try:
        # This fails once it has started the nodes, because etcd's folders were not saved.
        start("cluster", "up", "--dir", "cluster").wait()
        run("cluster", "recover", *on)
        run("policy", "--archive", "none", *on)
        run("submit", "--data-of", "vectors", "--epochs", 3, "--name", "reused", "--wait", *on)
        answers = run("predict", "reused", "data/test-vectors.jsonl", "--top", 3, *on)
        (OUT / "answers/upgraded-reused.predicted").write_text(answers)
        for name in ["reused", "dense"]:
            run("export", name, "--out", f"upgraded/{name}", *on)
    finally:
        run("cluster", "down", "--dir", "cluster")
    pack("upgraded.tar.xz", "data/test-vectors.jsonl", "upgraded")


def write_all_rows() -> None:
    for seed, (name, count) in enumerate([("train", 600), ("later", 1500), ("test", 30)]):
        write_rows(name, count, seed)


def make_store() -> None:
    """Makes a store of models whose history has every kind of entry."""
    write_all_rows()
    write_rows("gate", 600, 3)
    (WORK / "data/map.csv").write_text("kind-20,twenty\n")
    renamed = ["--label-map", "data/map.csv"]
    jobs = {
        "first": ["data/train.csv", "--epochs", 2],
        "second": ["data/later.csv", "--epochs", 3, *renamed],
        "stopped": ["data/test.csv", "--epochs", 1, *renamed],
    }
    for name, arguments in jobs.items():
        run("train", *arguments, *TABLE, "--out", name)
        answers = run("predict", name, "data/test.csv", "--top", 3)
        (OUT / f"answers/store-{name}.predicted").write_text(answers)
    gate = ["store", "--test", "data/gate.csv"]
    run("promote", "first", *gate, "--week", "week-1", "--first")
    run("rename", "store", "data/map.csv", "--week", "week-2")
    run("promote", "second", *gate, "--week", "week-2", *renamed)
    assert start("promote", "stopped", *gate, "--week", "week-3").wait() == 5
    run("rollback", "store")
    (OUT / "answers/store-history.json").write_text(run("history", "store", "--json"))
    pack("store.tar.xz", "data/gate.csv", "store")


def has_committed(state: str, epoch: int) -> bool:
    return any(
        f"/epochs/{epoch}".encode() in Path(entry).read_bytes()
        for entry in sorted(glob.glob(f"{WORK}/{state}/records/log/0*"))[-16:]
    )


def make_runs() -> None:
    """Makes the states of a `run` that has finished, and of one whose machines were killed."""
    (WORK / "runs").mkdir()
    rows = Path(shutil.copy(WORK / "data/train.csv", WORK / "runs"))
    # A state pins the file's time, of which tar keeps only the seconds.
    os.utime(rows, (1_700_000_000, 1_700_000_000))

    def command(name: str, *options: object) -> list[object]:
        words = ["run", rows, *TABLE, *options, "--nodes", 2, "--state", f"runs/{name}/state"]
        words += ["--out", f"runs/{name}/model", "--dir", f"runs/{name}/disk"]
        return [*words, "--memory", "128MiB", "--threads", 1, "--listen", "127.0.0.1:0"]

    finished = command("finished", "--epochs", 3)
    other = start(*finished)
    (OUT / "answers/run.json").write_text(run(*finished, "--json"))
    assert other.wait() == 0
    answers = run("predict", "runs/finished/model", "data/test.csv", "--top", 3)
    (OUT / "answers/run.predicted").write_text(answers)

    machines = [start(*command("unfinished", *LONG)) for _ in range(2)]
    wait_until(lambda: has_committed("runs/unfinished/state", 3))
    for machine in machines:
        machine.kill()
        machine.wait()


def make_standing_cluster() -> None:
    """Makes a cluster with its records in a state, which has a snapshot and later entries."""
    addresses = [f"127.0.0.1:{7420 + number}" for number in range(2)]
    run("credentials", "--out", "standing/credentials", "--nodes", ",".join(addresses))
    on, nodes = ["--cluster", "standing/credentials"], []
    try:
        for number, address in enumerate(addresses):
            name = f"node-{number}"
            words = ["--state", "standing/state", "--credentials", "standing/credentials"]
            words += ["--dir", f"standing/{name}", "--name", name, "--host", name]
            nodes.append(start("node", *words, "--listen", address, "--memory", "256MiB"))
        wait_until(lambda: start("submit", "data/train.csv", *TABLE, *on, "--wait").wait() == 0)
        answers = run("predict", 1, "data/test.csv", "--top", 3, *on)
        (OUT / "answers/standing.predicted").write_text(answers)
        run("submit", "data/train.svm", "--epochs", 1000, *on)
        wait_until(lambda: len(glob.glob(f"{WORK}/standing/state/records/snapshots/*")) > 1)
        (OUT / "answers/standing.json").write_text(run("jobs", "--json", *on))
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def make_states() -> None:
    write_all_rows()
    make_runs()
    make_standing_cluster()
    pack("states.tar.xz", "runs", "standing")


def make_models_and_cluster() -> None:
    write_all_rows()
    make_models()
    make_checkpoint()
    make_cluster()
    pack("models.tar.xz", "data", "models", "interrupted")
    pack("cluster.tar.xz", "cluster")
    shutil.copytree(WORK / "answers", OUT / "answers")


if __name__ == "__main__":
    parts = {"cluster": make_models_and_cluster, "exports": make_exports, "archive": make_archive}
    parts |= {"store": make_store, "states": make_states}
    OUT.mkdir(exist_ok=True)
    for part in sys.argv[3:] or parts:
        WORK.mkdir()
        for folder in ["data", "models", "answers"]:
            (WORK / folder).mkdir()
        (parts | {"upgraded": make_upgraded})[part]()
        shutil.rmtree(WORK)
