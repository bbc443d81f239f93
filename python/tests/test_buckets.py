"""Models and results in a bucket."""

import json
import os
import pickle
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

import pytest
from conftest import COMMAND, Catalogue, command, eventually, files
from object_store import ObjectStore

import rotamax
from rotamax import Client, Model

JOB = "--epochs", 3, "-C", 5


@pytest.fixture(autouse=True)
def in_an_empty_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    yield
    assert not Path("s3:").exists()


def refusal(*words: object, **variables: str) -> str:
    env = os.environ | variables
    done = subprocess.run([COMMAND, *map(str, words)], capture_output=True, text=True, env=env)
    assert done.returncode == 2, done.stderr
    return done.stderr


def generations(store: ObjectStore, model: str) -> set[str]:
    return {key.split("/")[1] for key in store.keys(f"{model}/")} - {"current.json"}


def test_a_model_in_a_bucket_does_all_that_a_folder_does(
    store: ObjectStore, catalogue: Catalogue
) -> None:
    model, local, test = "s3://shop/all/week 1", catalogue.model, catalogue.test
    kept = "--keep-epochs", "s3://shop/all/epochs"
    trained = command("train", catalogue.train, *JOB, "--out", model, *kept)
    assert (trained["fingerprint"], trained["model"]) == (catalogue.fingerprint, model)
    assert Model.load("s3://shop/all/epochs/epoch-3/").fingerprint == catalogue.fingerprint
    for verb in "predict", "evaluate":
        assert command(verb, model, test) == command(verb, local, test)
    assert command("audit", model, catalogue.train)["passed"]

    store.copy_out("all/week 1", Path("copy"))
    [generation] = Path("copy").glob("model-*")
    assert files(generation) == files(local)
    assert command("evaluate", "copy", test) == command("evaluate", local, test)

    command("compact", model, "--out", "s3://shop/all/small")
    command("compact", local, "--out", "small")
    assert store.get("all/small") == Path("small").read_bytes()
    command("predict", "s3://shop/all/small", test, "--out", "s3://shop/all/answers.parquet")
    command("predict", "small", test, "--out", "answers.parquet")
    assert store.get("all/answers.parquet") == Path("answers.parquet").read_bytes()
    command("compare", model, "s3://shop/all/small", test, "--html", "s3://shop/all/page.html")
    assert b"</html>" in store.get("all/page.html")

    child = command("train", test, "--new-rows", "add", "--warm-start", local, "--no-save")[
        "fingerprint"
    ]
    command("train", test, "--new-rows", "add", "--warm-start", model, "--out", model)
    assert Model.load(model).fingerprint == child
    tuned = command("tune", catalogue.train, "--validation", test, "--epochs", 1, "--out", model)
    assert Model.load(model).fingerprint == tuned["fingerprint"] != child


def test_a_second_download_never_answers_with_the_first_model(
    store: ObjectStore, catalogue: Catalogue
) -> None:
    sizes = set()
    for seed in range(3):
        command("train", catalogue.test, "--seed", seed, "--out", "s3://shop/synced")
        sizes.add(len(store.get("synced/current.json")))
    assert len(sizes) == 3, "`aws s3 sync` skips an object whose size is the same"
    shutil.copytree(catalogue.model, "plain")
    store.copy_out("synced", Path("plain"))
    assert "downloaded from a bucket" in refusal("evaluate", "plain", catalogue.test)


def test_a_cluster_exports_to_a_bucket_and_starts_from_one(
    store: ObjectStore, catalogue: Catalogue, cluster: Path
) -> None:
    on = "--cluster", cluster
    job = command("submit", catalogue.train, *JOB, "--wait", *on)["job"]
    command("export", job, "--out", "s3://shop/exported", *on)
    assert command("audit", "s3://shop/exported", catalogue.train, *on)["passed"]
    child = command(
        "train", catalogue.test, "--new-rows", "add", "--warm-start", catalogue.model, "--no-save"
    )
    warm = command(
        "submit",
        catalogue.test,
        "--new-rows",
        "add",
        "--warm-start",
        "s3://shop/exported",
        "--wait",
        *on,
    )
    assert warm["fingerprint"] == child["fingerprint"]
    Client(cluster).model(warm["job"]).save("s3://shop/exported")
    assert Model.load("s3://shop/exported").fingerprint == child["fingerprint"]


def test_python_reads_and_writes_models_in_a_bucket(
    store: ObjectStore, catalogue: Catalogue
) -> None:
    model = rotamax.train(catalogue.train, out="s3://shop/python/model", **catalogue.OPTIONS)
    assert pickle.loads(pickle.dumps(model)).fingerprint == catalogue.fingerprint
    model.save("saved")
    assert files(Path("saved")) == files(catalogue.model)
    small = model.compact("s3://shop/python/small")
    assert pickle.loads(pickle.dumps(small)).compaction == small.compaction
    child = rotamax.train(
        catalogue.test, warm_start=model, new_rows="add", out="s3://shop/python/model"
    )
    assert child.fingerprint != model.fingerprint
    assert model.evaluate(catalogue.test) == Model.load("saved").evaluate(catalogue.test)


def test_made_up_data_goes_to_a_bucket(store: ObjectStore) -> None:
    for out in "s3://shop/made-up", "local":
        command("synth", "--rows", 99, "--features", 99, "--classes", 2, "--parts", 2, "--out", out)
    store.copy_out("made-up", Path("copy"))
    assert files(Path("copy")) == files(Path("local"))


def test_a_large_result_is_sent_in_parts(store: ObjectStore, catalogue: Catalogue) -> None:
    copies = [shutil.copytree(catalogue.train, name) for name in "abc"]
    words = "predict", catalogue.model, *copies, "--top", 70, "--out"
    command(*words, "s3://shop/large.csv")
    command(*words, "large.csv")
    assert Path("large.csv").stat().st_size > 16 << 20
    assert store.get("large.csv") == Path("large.csv").read_bytes()


def test_a_folder_that_was_copied_in_is_read_and_replaced(
    store: ObjectStore, catalogue: Catalogue
) -> None:
    store.copy_in(catalogue.model, "copied")
    assert Model.load("s3://shop/copied").fingerprint == catalogue.fingerprint
    new = command("train", catalogue.test, "--out", "s3://shop/copied")["fingerprint"]
    assert Model.load("s3://shop/copied").fingerprint == new
    assert len(generations(store, "copied")) == 1
    time.sleep(1)  # A store dates its objects to the second.
    store.copy_in(catalogue.model, "copied")
    assert "copied over" in refusal("evaluate", "s3://shop/copied", catalogue.test)


def test_an_output_replaces_no_input_and_no_foreign_object(
    store: ObjectStore, catalogue: Catalogue
) -> None:
    rows, model = "s3://shop/own/data/rows.csv", "s3://shop/own/model"
    store.put("own/data/rows.csv", b"label,x\n" + b"cup,1\nmug,2\n" * 10)
    store.put("own/other/manifest.json", b"{}")
    table = rows, "--label-column", "label", "--number-column", "x"
    command("train", *table, "--out", model)
    before = {key: store.get(key) for key in store.keys("own/")}
    for out in rows, "s3://shop/own/data", "s3://shop/own/other", "s3://shop/own/", "s3://shop":
        refusal("train", *table, "--out", out)
        refusal("train", catalogue.test, "--out", out)
        refusal("compact", model, "--out", out)
    for out in rows, f"{model}/answers.csv":
        assert "being read" in refusal("predict", model, rows, "--out", out)
    assert "being read" in refusal("predict", model, "s3://shop/own/data/", "--out", rows)
    assert "folder" in refusal("compare", model, model, "--html", "s3://shop/own/other")
    current = json.loads(store.get("own/model/current.json"))["folder"]
    assert "inside" in refusal("train", catalogue.test, "--out", f"{model}/{current}")
    assert "no such model" in refusal("evaluate", "s3://shop/own/nothing", rows)
    assert {key: store.get(key) for key in store.keys("own/")} == before


def test_a_store_that_cannot_be_written_is_found_before_the_data_is_read(
    store: ObjectStore, catalogue: Catalogue
) -> None:
    away = "http://127.0.0.1:1"
    env = os.environ | {"AWS_ENDPOINT_URL": away}
    lines = [
        ("train", "missing", "--out", "s3://shop/model"),
        ("train", "missing", "--keep-epochs", "s3://shop/epochs"),
        ("tune", "missing", "--out", "s3://shop/model"),
        ("predict", catalogue.model, "missing", "--out", "s3://shop/answers.csv"),
        ("compare", catalogue.model, catalogue.model, "missing", "--html", "s3://shop/page"),
    ]
    runs = [subprocess.Popen([COMMAND, *it], stderr=subprocess.PIPE, env=env) for it in lines]
    for run in runs:
        assert b"it cannot be written" in run.communicate()[1] and run.returncode == 1


def test_writers_that_race_or_are_killed_leave_one_whole_model(
    store: ObjectStore, catalogue: Catalogue
) -> None:
    address = "s3://shop/raced"
    models = [rotamax.train(catalogue.test, seed=seed, epochs=1) for seed in range(3)]
    answers = {it.fingerprint: it.evaluate(catalogue.test) for it in models}
    models[0].save(address)

    def check_whole() -> None:
        model = Model.load(address)
        assert model.evaluate(catalogue.test) == answers[model.fingerprint]

    with ThreadPoolExecutor() as pool:
        for _ in range(3):
            writers = [pool.submit(it.save, address) for it in models]
            while not all(it.done() for it in writers):
                check_whole()
            assert [it.exception() for it in writers] == [None] * 3
    assert len(generations(store, "raced")) == 1

    kills_before_the_commit = 0
    while kills_before_the_commit < 2:
        before, pointer = generations(store, "raced"), store.get("raced/current.json")
        words = "train", catalogue.test, "--seed", "1", "--epochs", "1", "--out", address
        writer = subprocess.Popen([COMMAND, *words])
        while writer.poll() is None and generations(store, "raced") <= before:
            pass
        writer.kill()
        assert writer.wait() <= 0
        check_whole()
        kills_before_the_commit += store.get("raced/current.json") == pointer
    for model in models[:2]:
        model.save(address)
    assert len(generations(store, "raced")) == 1


@pytest.mark.parametrize("kind", ["save", "compact"])
def test_the_server_follows_a_model_in_a_bucket(
    store: ObjectStore, catalogue: Catalogue, kind: str
) -> None:
    address = f"s3://shop/served-{kind}"
    old, new = Model.load(catalogue.model), rotamax.train(catalogue.test)
    getattr(old, kind)(address)
    words = COMMAND, "--json", "serve", address, "--listen", "127.0.0.1:0"
    with subprocess.Popen(words, stdout=subprocess.PIPE) as server:
        try:
            url = json.loads(server.stdout.readline())["url"]

            def serving() -> str:
                with urlopen(f"{url}/predict", b'{"rows": ["1:1"]}') as answer:
                    return json.load(answer)["fingerprint"]

            assert serving() == old.fingerprint
            getattr(new, kind)(address)
            eventually(lambda: serving() == new.fingerprint)
        finally:
            server.kill()
