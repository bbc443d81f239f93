"""Each release's store of models. Its first model is live again, after a rollback of the second."""

import re
import shutil
from pathlib import Path
from typing import Any

import pytest
from known_issues.clusters import attempt, run

from .release import (
    RELEASE,
    TABLE,
    check_predictions,
    files_under,
    predictions,
    recorded,
    releases_from,
    unpack,
)

pytestmark = releases_from("0.10.0")
GATE = ["store", "--test", "data/gate.csv"]


@pytest.fixture
def entries(models: None) -> list[Any]:
    """Unpacks the store, and returns the history that its release printed."""
    unpack("store.tar.xz")
    return list(recorded("store-history.json")["entries"])


def check_is(model: object, name: str) -> None:
    expected = (RELEASE / f"answers/store-{name}.predicted").read_text()
    check_predictions(predictions(model, "data/test.csv"), expected)


def includes(now: Any, then: Any) -> bool:
    """A later release may print more keys."""
    if isinstance(then, dict):
        return all(key in now and includes(now[key], value) for key, value in then.items())
    if isinstance(then, list):
        return len(now) == len(then) and all(map(includes, now, then))
    return bool(now == then)


def test_the_history_and_every_model_are_as_they_were(entries: list[Any]) -> None:
    before = files_under(Path("store"))
    assert includes(run("history", "store")["entries"], entries)
    check_is("store", "first")
    for entry, name in (entries[0], "first"), (entries[2], "second"), (entries[3], "stopped"):
        check_is(f"store/models/{entry['model']['id']}", name)
    assert files_under(Path("store")) == before


def test_a_model_that_was_rolled_back_returns_only_by_name(entries: list[Any]) -> None:
    second = entries[2]["model"]
    assert attempt("promote", f"store/models/{second['id']}", *GATE).status == 5
    run("rollback", "store")
    check_is("store", "first")
    run("rollback", "store", "--to", second["fingerprint"])
    check_is("store", "second")


def test_the_next_week_starts_from_the_store_and_keeps_the_way_back(entries: list[Any]) -> None:
    before = files_under(Path("store"))
    earlier = ["--warm-start", "store", "--earlier-label-map", "store"]
    run("train", "data/train.csv", "data/later.csv", *TABLE, *earlier, "--out", "new")
    run("promote", "new", *GATE, "--week", "week-4")
    answers = predictions("store", "data/gate.csv")
    assert answers == predictions("new", "data/gate.csv")
    assert "twenty" in answers and "kind-20" not in answers
    assert includes(run("history", "store")["entries"][:-1], entries)
    assert before.items() <= files_under(Path("store")).items()
    run("rollback", "store")
    check_is("store", "first")


def test_a_repeat_of_the_rolled_back_week_stays_out_under_this_release(entries: list[Any]) -> None:
    Path("map.csv").write_text("kind-20,twenty\n")
    job = [*TABLE, "--epochs", 3, "--label-map", "map.csv", "--out", "new"]
    run("train", "data/later.csv", *job)
    repeat = attempt("promote", "new", *GATE, "--week", "week-2")
    assert repeat.status == 5 and run("history", "store")["entries"][-1]["event"] == "rolled_back"
    run("train", "data/train.csv", "data/later.csv", *job)
    assert run("promote", "new", *GATE, "--week", "week-2")["changed"]


def test_without_a_week_a_deleted_model_that_was_rolled_back_stops_no_other(
    entries: list[Any],
) -> None:
    if any(it.get("request") for it in entries):
        pytest.skip("this release has recorded its jobs' rows")
    for file in Path("store/log").iterdir():
        file.write_text(re.sub(r'"week": "[^"]*"', '"week": null', file.read_text()))
    shutil.rmtree(f"store/models/{entries[2]['model']['id']}")
    job = [*TABLE, "--earlier-label-map", "store", "--out", "new"]
    run("train", "data/train.csv", "data/later.csv", *job)
    assert run("promote", "new", *GATE)["event"] == "promoted"
