"""The weekly example's function `retrain`, copied out of its script as the guide says to."""

import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd
import pytest
from conftest import COMMAND, DOCS, command, eventually
from deltalake import write_deltalake

from rotamax import Client, Model

SCRIPT = (DOCS.parent / "examples" / "weekly-retrain.sh").read_text()
RETRAIN = re.search(r"^retrain\(\) \{.*?^\}$", SCRIPT, re.MULTILINE | re.DOTALL)[0]


@pytest.fixture
def run(cluster, tmp_path, monkeypatch):
    """Makes the weeks `good` and `useless`, and gives a function that runs a line of bash."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("ROTAMAX_CLUSTER", str(cluster))
    monkeypatch.setenv("PATH", f"{COMMAND.parent}{os.pathsep}{os.environ['PATH']}")
    command("synth", "--listings", "--rows=3000", "--classes=20", "--parts=1", "--out=good")
    shutil.copy("good/test.csv", "good/unlabelled.csv")
    [part] = (shutil.copytree("good", tmp_path / "useless") / "train").iterdir()
    rows = pd.read_csv(part)
    shuffled = rows["category"].sample(frac=1, random_state=0).to_numpy()
    rows.assign(category=shuffled).to_csv(part, index=False)
    yield lambda line: subprocess.run(["bash", "-c", f"{RETRAIN}\n{line}"], timeout=200).returncode
    delete_jobs()


def delete_jobs():
    client = Client()
    for job in client.jobs():
        client.delete(job)


def served():
    return Model.load("listings.rmx").fingerprint


def is_halfway(job):
    return job.name == "listings" and job.state == "training" and job.committed_epoch > 0


def test_a_failed_step_stops_the_function_however_it_is_called(run):
    # A job that was cancelled halfway prints its number, and has a model that could be served.
    endless = 'rotamax() { command rotamax "$@" $([ "$1" = submit ] && echo --epochs 20000); }'
    with ThreadPoolExecutor() as pool:
        status = pool.submit(run, f"{endless}; retrain ./good")
        [job] = eventually(lambda: [it for it in Client().jobs() if is_halfway(it)])
        Client().cancel(job)
    assert status.result() != 0 and not os.path.exists("listings.rmx")

    assert run("retrain good") == 0
    before = served()
    for call in "retrain useless", "set -euo pipefail; retrain useless || exit":
        assert (run(call), served()) == (5, before)


def test_the_gate_needs_no_earlier_job(run):
    assert run("retrain good") == 0
    before = served()
    delete_jobs()
    assert (run("set -e; retrain useless"), served()) == (5, before)
    assert run("set -e; retrain good") == 0


def test_a_repaired_export_is_trained_on_and_a_repeat_keeps_the_way_back(run):
    [part] = os.scandir("good/train")
    whole = pd.read_csv(part.path)
    whole.head(1000).to_csv(part.path, index=False)
    assert run("retrain good") == 0
    before = served()
    whole.to_csv(part.path, index=False)
    assert run("retrain good && retrain good") == 0
    assert served() != before and Model.load("previous.rmx").fingerprint == before


def test_a_table_in_a_bucket_with_renamed_labels_gives_answers_in_the_bucket(store, run):
    assert run("retrain good") == 0
    rows = pd.read_csv("good/train/part-00000.csv")
    shutil.rmtree("good/train")
    write_deltalake("good/train", rows.assign(category="Shop > " + rows.category))
    Path("map.csv").write_text("".join(f"{it},Shop > {it}\n" for it in set(rows.category)))
    for file in [*Path("good").glob("*.csv"), *Path("good/train").rglob("*.*")]:
        store.put(str(file), file.read_bytes())
    roots = ["--data-root", "s3://shop/good/", "--output-root", "s3://shop/good/"]
    try:
        command("cluster", "up", "--dir", "own", "--nodes", 2, "--memory", "256MiB", *roots)
        assert run("ROTAMAX_CLUSTER=own retrain s3://shop/good map.csv") == 0
    finally:
        command("cluster", "down", "--dir", "own")
    written = store.client.list_objects_v2(Bucket="shop", Prefix="good/answers-1/")["Contents"]
    assert {Path(it["Key"]).suffix or Path(it["Key"]).name for it in written} == {
        "_SUCCESS",
        ".parquet",
    }
