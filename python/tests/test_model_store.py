"""A store of models: its commands, and its promises under kills, lost replies and rivals."""

import json
import os
import pickle
import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import count, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import pandas as pd
import pytest
from conftest import COMMAND, command, eventually
from object_store import ObjectStore
from test_lost_replies import Proxy
from test_serve import serving

import rotamax
from rotamax import Client, Model, Store
from rotamax.errors import BadInputError


def listings(rows: int, seed: int, clarity: float = 0.8) -> pd.DataFrame:
    draw = random.Random(seed)
    kinds = [draw.randrange(8) for _ in range(rows)]

    def word(kind: int) -> str:
        return f"w{kind if draw.random() < clarity else draw.randrange(8)}x{draw.randrange(10)}"

    texts = [" ".join(word(kind) for _ in range(5)) for kind in kinds]
    return pd.DataFrame({"label": [f"K{it}" for it in kinds], "text": texts})


class Models:
    """Models that are equally good, some that are far worse, and their test rows."""

    def __init__(self, folder: Path) -> None:
        self.test = folder / "test.csv"
        listings(600, 0).to_csv(self.test, index=False)
        self.fingerprint: dict[Path, str] = {}
        self.good = [self._train(folder, seed, 1500, 0.8) for seed in range(1, 33)]
        self.bad = [self._train(folder, seed, 100, 0.2) for seed in range(50, 54)]

    def _train(self, folder: Path, seed: int, rows: int, clarity: float) -> Path:
        out = folder / str(seed)
        model = rotamax.train(listings(rows, seed, clarity), out=out, threads=1, ngrams=1)
        self.fingerprint[out] = model.fingerprint
        return out

    def promote(self, model: Path, place: object, *more: object) -> list[object]:
        return ["promote", model, place, "--test", self.test, "--threads", 1, *more]


@pytest.fixture(scope="module")
def models(tmp_path_factory: pytest.TempPathFactory) -> Models:
    return Models(tmp_path_factory.mktemp("models"))


@pytest.fixture(params=["folder", "bucket"])
def place(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> str:
    monkeypatch.chdir(tmp_path)
    if request.param == "folder":
        return str(tmp_path / "models")
    request.getfixturevalue("store")
    return f"s3://shop/{tmp_path.name}/models"


def status(*words: object) -> int:
    return subprocess.run([COMMAND, *map(str, words)], capture_output=True).returncode


def live(place: str) -> str:
    return str(command("history", place)["live"]["fingerprint"])


def events(place: str) -> list[str]:
    return [it["event"] for it in Store(place).history()]


def test_only_first_makes_a_store_and_only_once(models: Models, place: str) -> None:
    first, second = models.good[:2]
    for words in models.promote(first, place), ["history", place], ["rollback", place]:
        assert status(*words) == 2
    assert not os.path.exists(place)
    assert [status(*models.promote(first, place, "--first")) for _ in range(2)] == [0, 0]
    assert status(*models.promote(second, place, "--first")) == 2
    assert status("rollback", place) == 2
    assert status(*models.promote(first, second, "--first")) == 2
    assert events(place) == ["promoted"]


def test_verdicts_roll_backs_and_repeats(models: Models, place: str) -> None:
    (a, b, c), bad = models.good[:3], models.bad[0]
    name = models.fingerprint
    command(*models.promote(a, place, "--first"))
    for words, expected, now in [
        (models.promote(bad, place), 5, a),
        (models.promote(b, place), 0, b),
        (models.promote(a, place), 5, b),
        (models.promote(c, place), 0, c),
        (["rollback", place], 0, b),
        (models.promote(c, place), 5, b),
        (["rollback", place, "--to", name[a][:8]], 0, a),
        (["rollback", place, "--from", name[c]], 0, a),
        (["rollback", place, "--to", name[bad]], 2, a),
        (["rollback", place, "--to", name[c]], 0, c),
    ]:
        assert [status(*words), status(*words), live(place)] == [expected, expected, name[now]]
    assert events(place) == ["promoted", "rejected", *2 * ["promoted"], *3 * ["rolled_back"]]
    rejected = Store(place).history()[1]
    assert "top-1" in rejected["reason"] and rejected["against"] == name[a]
    assert Model.load(f"{place}/models/{rejected['model']['id']}").fingerprint == name[bad]
    thresholds = [it["threshold"] for it in command("evaluate", c, models.test)["coverage"]]
    assert list(Store(place).thresholds.values()) == thresholds


def test_a_store_is_a_model_and_no_output_may_change_it(models: Models, place: str) -> None:
    command(*models.promote(models.good[0], place, "--first"))
    command(*models.promote(models.good[1], place))
    expected = models.fingerprint[models.good[1]]
    for words in ["predict", place, models.test], ["evaluate", place, models.test]:
        assert command(*words)["fingerprint"] == expected
    assert command("compact", place, "--out", "small.rmx")["fingerprint"] == expected
    command("train", models.test, "--new-rows", "add", "--warm-start", place, "--out", "child")
    assert Model.load("child").config["parent"] == expected
    assert status(*models.promote(Path("small.rmx"), place)) == 2
    own = command("history", place)["live"]["folder"]
    for out in place, own, f"{place}/log/00000003.json", f"{place}/new":
        assert status("train", models.test, "--out", out) == 2
        assert status("compact", models.good[0], "--out", out) == 2
        assert status("synth", "--rows", 100, "--out", out) == 2
    assert events(place) == 2 * ["promoted"] and Store(place).live.fingerprint == expected


def test_no_archive_is_put_in_a_store(models: Models, place: str) -> None:
    Store(place).promote(models.good[0], models.test, first=True)
    for archive in place, f"{place}/log/archive":
        words = [COMMAND, "policy", "--archive", archive]
        assert "store of models" in subprocess.run(words, capture_output=True, text=True).stderr


def test_a_store_that_cannot_be_read_is_not_empty(models: Models, tmp_path: Path) -> None:
    place = tmp_path / "models"
    for model, more in (models.good[0], ["--first"]), (models.good[1], []):
        command(*models.promote(model, place, *more))
    (place / "log/00000001.json").rename(tmp_path / "first")
    assert status(*models.promote(models.good[2], place)) == 1
    (place / "log").rename(tmp_path / "log")
    assert status(*models.promote(models.bad[0], place, "--first")) == 1
    assert status("predict", place, models.test) == 1


def test_another_model_in_the_live_folder_is_an_error(models: Models, tmp_path: Path) -> None:
    command(*models.promote(models.good[0], tmp_path, "--first"))
    own = command(*models.promote(models.good[1], tmp_path))["live"]["folder"]
    shutil.rmtree(own)
    shutil.copytree(models.bad[0], own)
    assert status("evaluate", tmp_path, models.test) == 1
    assert status(*models.promote(models.bad[1], tmp_path)) == 1
    command("rollback", tmp_path)
    assert status("rollback", tmp_path, "--to", models.fingerprint[models.good[1]]) == 1
    assert Store(tmp_path).live.fingerprint == models.fingerprint[models.good[0]]


def test_a_bucket_that_ignores_conditions_is_refused(
    models: Models, store: ObjectStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("AWS_CONDITIONAL_PUT", "disabled")
    assert status(*models.promote(models.good[0], "s3://shop/careless", "--first")) == 2
    assert not store.keys("careless/")


def test_the_server_follows_the_store_and_fails_no_request(models: Models, place: str) -> None:
    a, b = (models.fingerprint[it] for it in models.good[:2])
    command(*models.promote(models.good[0], place, "--first"))
    with serving(place) as server:

        def served() -> str:
            code, answer = server.ask("/predict", {"rows": [{"text": "w1x1"}]})
            assert code == 200
            return str(answer["fingerprint"])

        command(*models.promote(models.good[1], place))
        eventually(lambda: served() == b)
        command("rollback", place)
        eventually(lambda: served() == a)


def test_a_server_follows_a_store_in_a_bucket_within_a_second(
    models: Models, store: ObjectStore, tmp_path: Path
) -> None:
    kept = Store(f"s3://shop/{tmp_path.name}/models")
    for model in models.good[:2]:
        kept.promote(model, models.test, first=model == models.good[0])
    delays = []
    with serving(os.fspath(kept)) as server:
        for wanted in 4 * [models.fingerprint[it] for it in models.good[:2]]:
            kept.rollback(to=wanted)
            began = time.monotonic()
            eventually(lambda it=wanted: server.ask("/model")[1]["fingerprint"] == it)
            delays.append(time.monotonic() - began)
    # A busy machine may slow any of them.
    assert min(delays) < 1, delays


def test_python_promotes_frames_and_keeps_label_maps(models: Models, place: str) -> None:
    store, test = Store(place), pd.read_csv(models.test).assign(shop="one")
    with pytest.raises(BadInputError, match="no store"):
        store.promote(models.good[0], test)
    assert store.promote(models.good[0], test, first=True, by="shop")["event"] == "promoted"
    first = store.live
    stopped = store.promote(Model.load(models.bad[0]), test, by="shop", label_map={"K0": "Cups"})
    assert stopped["event"] == "rejected" and "segments" in stopped["report"]["test"]["worse"]
    assert store.rename({"Cups": "Mugs"}, week="2")["changed"]
    child = rotamax.train(listings(3000, 99), warm_start=store, earlier_label_map=store)
    assert "Mugs" in child.labels and child.config["parent"] == first.fingerprint
    assert store.promote(child, test, week="2")["event"] == "promoted"
    assert pickle.loads(pickle.dumps(Model.load(store))).fingerprint == child.fingerprint
    assert store.rollback()["live"]["fingerprint"] == first.fingerprint


def test_a_cluster_reads_a_store_and_its_jobs_are_promoted(
    models: Models, place: str, tidy_cluster: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ROTAMAX_CLUSTER", str(tidy_cluster))
    command("promote", models.good[0], place, "--test", models.test, "--first", "--shared")
    listings(3000, 98).to_csv("rows.csv", index=False)
    submit = "submit", "rows.csv", "--warm-start", place, "--wait", "--key", place
    job = command(*submit)
    here = command("train", "rows.csv", "--warm-start", place, "--out", "here")
    assert job["fingerprint"] == here["fingerprint"]
    command("promote", job["job"], place, "--test", models.test, "--shared")
    assert command(*submit)["job"] == job["job"]
    for more in [], ["--warm-start", place]:
        assert command("audit", place, "rows.csv", *more)["passed"]
    scored = command("predict", place, models.test, "--shared", "--out", "answers")
    assert scored["fingerprint"] == job["fingerprint"] == live(place)
    assert Client().evaluate(Store(place), models.test) == command("evaluate", "here", models.test)


def test_a_cluster_neither_promotes_an_unfinished_job_nor_archives_in_a_store(
    models: Models, tmp_path: Path, tidy_cluster: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ROTAMAX_CLUSTER", str(tidy_cluster))
    client, store = Client(), Store(tmp_path)
    job = client.submit(models.test, epochs=20_000)
    eventually(lambda: client.status(job).committed_epoch)
    client.cancel(job)
    assert status("promote", job.id, tmp_path, "--test", models.test, "--first") == 2
    with pytest.raises(BadInputError, match="last epoch"):
        store.promote(client.model(job), models.test, first=True)
    store.promote(models.good[0], models.test, first=True)
    assert status("policy", "--archive", tmp_path / "log") == 2
    child = client.wait(
        client.submit(models.test, warm_start=store, new_rows="add", key="child"), progress=False
    )
    store.promote(models.good[1], models.test)
    assert client.submit(models.test, warm_start=store, new_rows="add", key="child").id == child.id


class Call(NamedTuple):
    words: list[object]
    status: int
    printed: dict[str, Any]


@contextmanager
def spoiled_request(
    store: ObjectStore, draw: random.Random, processes: list["subprocess.Popen[bytes]"]
) -> Iterator[tuple[dict[str, str], Proxy]]:
    """Spoils a drawn request of one process, and may kill the process as that request ends."""
    with Proxy(store) as proxy:
        requests, target = count(), draw.randrange(70)
        proxy.is_target = draw.choice(
            [lambda it: it.startswith("PUT") and "/log/" in it, lambda _: next(requests) == target]
        )
        proxy.fault = draw.choice(["reset before", "reset after", "timeout", "none"])
        if proxy.fault == "none":
            proxy.meanwhile = lambda: eventually(lambda: processes)[0].kill()
        threading.Thread(target=proxy.serve_forever, args=[0.02]).start()
        yield {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_port}"}, proxy
        proxy.shutdown()


def call(words: list[object], fault: int | None, store: ObjectStore | None) -> Call:
    """Runs a command, with a fault that is drawn from the seed `fault`."""
    line, variables = [str(it) for it in (COMMAND, "--json", *words)], dict[str, str]()
    draw, processes = random.Random(fault), list["subprocess.Popen[bytes]"]()
    with ExitStack() as stack:
        if fault is not None and store:
            variables, _ = stack.enter_context(spoiled_request(store, draw, processes))
        elif fault is not None:
            name, most = draw.choice([("fsync", 24), ("renameat2", 3), ("unlink", 2)])
            kill = f"inject={name}:signal=KILL:when={draw.randint(1, most)}"
            line = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={name}", "-e", kill, *line]
        processes.append(subprocess.Popen(line, stdout=subprocess.PIPE, env=os.environ | variables))
        printed = processes[0].communicate(timeout=200)[0]
    code = processes[0].returncode
    return Call(words, code, json.loads(printed) if code in (0, 5) else {})


def check_history(entries: list[dict[str, Any]], models: Models) -> None:
    good = {models.fingerprint[it] for it in models.good}
    assert [it["number"] for it in entries] == list(range(1, len(entries) + 1))
    replaced = {entries[0]["live"]["fingerprint"]: None}
    for before, entry in pairwise(entries):
        was, now = before["live"]["fingerprint"], entry["live"]["fingerprint"]
        model = entry["model"]["fingerprint"]
        if entry["event"] == "promoted":
            assert (entry["against"], now) == (was, model) and model in good - replaced.keys()
            replaced[model] = was
        elif entry["event"] == "rolled_back":
            assert (model, now) == (was, replaced[was])
        else:
            assert (entry["event"], now) == ("rejected", was)
    verdicts = Counter((it["model"]["fingerprint"], it["against"], it["event"]) for it in entries)
    assert max(verdicts.values()) == 1


def check_calls(
    calls: list[Call], entries: list[dict[str, Any]], known: int, models: Models
) -> None:
    """Checks what the commands of one round said against the entries after the first `known`."""
    lives = {it["live"]["fingerprint"] for it in entries[known - 1 :]}
    claimed = [it.printed["entry"] for it in calls if it.printed.get("changed")]
    unanswered = sum(it.status < 0 for it in calls)
    assert len(set(claimed)) == len(claimed) <= len(entries) - known <= len(claimed) + unanswered
    for words, code, printed in calls:
        assert (
            code in {"evaluate": [0], "promote": [0, 1, 5, -9], "rollback": [0, 1, 2, -9]}[words[0]]
        )
        if words[0] == "evaluate":
            assert printed["fingerprint"] in lives
        elif printed:
            assert printed["live"]["fingerprint"] in lives
            if printed["entry"]:
                assert entries[printed["entry"] - 1]["event"] == printed["event"]
            if words[0] == "promote":
                is_live = printed["live"]["fingerprint"] == models.fingerprint[words[1]]
                assert is_live == (code == 0)


def test_the_history_tells_the_truth_under_kills_lost_replies_and_rivals(
    models: Models, place: str, request: pytest.FixtureRequest
) -> None:
    """`ROTAMAX_STORE_SEED` draws another history."""
    assert shutil.which("strace")
    bucket = request.getfixturevalue("store") if place.startswith("s3:") else None
    draw, seen = random.Random(os.environ.get("ROTAMAX_STORE_SEED", "1")), Counter[object]()
    fresh, tried = models.good[1:], [models.good[0]]
    first = models.promote(models.good[0], place, "--first")
    for _ in range(4):
        call(first, draw.getrandbits(32), bucket)
    command(*first)
    entries = Store(place).history()
    assert len(entries) == 1

    def draw_command() -> list[object]:
        kind = draw.choice(["new", "new", "again", "bad", "rollback", "rollback from"])
        if kind == "new" and fresh:
            tried.append(fresh.pop())
            return models.promote(tried[-1], place)
        if kind.startswith("rollback"):
            named = ["--from", entries[-1]["live"]["fingerprint"]]
            return ["rollback", place, *(named if "from" in kind else [])]
        return models.promote(draw.choice(models.bad if kind == "bad" else tried), place)

    def run_round(commands: list[list[object]], faults: list[int | None]) -> list[Call]:
        nonlocal entries
        with ThreadPoolExecutor() as pool:
            reader = pool.submit(
                call, ["evaluate", place, models.test, "--threads=1"], None, bucket
            )
            calls = list(pool.map(call, commands, faults, [bucket] * len(commands)))
        before, entries = entries, Store(place).history()
        assert entries[: len(before)] == before
        check_history(entries, models)
        check_calls([*calls, reader.result()], entries, len(before), models)
        return calls

    for _ in range(24):
        commands = [draw_command() for _ in range(draw.randint(1, 3))]
        commands += commands[:1] * (draw.random() < 0.3)
        faults = [draw.getrandbits(32) if draw.random() < 0.6 else None for _ in commands]
        calls = run_round(commands, faults)
        seen.update(it.status for it in calls)
        # A scheduler retries what has failed. Once that has an answer, a repeat changes nothing.
        for words in (it.words for it in calls if it.status in (1, -9) or draw.random() < 0.2):
            [retry] = run_round([words], [None])
            [repeat] = run_round([words], [None])
            assert repeat.status == retry.status and not repeat.printed.get("changed")
    for entry in entries:
        kept = entry["model"]
        assert Model.load(f"{place}/models/{kept['id']}").fingerprint == kept["fingerprint"]
    seen.update(it["event"] for it in entries)
    assert all(seen[it] for it in (0, 5, -9, "promoted", "rejected", "rolled_back")), seen
