"""What a store of models makes of repeats, of its label maps and of labels that a user names."""

import os
import random
import shutil
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
from conftest import COMMAND, command, eventually
from test_model_store import events, listings, status
from test_serve import serving
from test_weekly import Shop

import rotamax
from rotamax import Model, Store
from rotamax.errors import BadInputError, RotamaxError

TEST = listings(1500, 0)


def train(seed: int, names: dict[str, str] | None = None, **options: Any) -> Model:
    rows = listings(2000, seed)
    rows["label"] = rows.label.replace(names or {})
    return rotamax.train(rows, **{"threads": 1, "ngrams": 1, **options})


@pytest.fixture
def shop(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Store:
    """A store whose live model is that of week 1."""
    monkeypatch.chdir(tmp_path)
    TEST.to_csv("test.csv", index=False)
    store = Store("models")
    store.promote(train(1, out="first"), TEST, first=True, week="w1")
    return store


def week(store: Store, number: int, seed: int | None = None, **options: Any) -> dict[str, Any]:
    model = train(seed or number, earlier_label_map=store, **options)
    return store.promote(model, TEST, week=f"w{number}")


def test_a_rolled_back_week_returns_only_with_other_rows_options_or_map(shop: Store) -> None:
    assert week(shop, 2)["event"] == "promoted"
    shop.rollback()
    changes: list[dict[str, Any]] = [{"seed": 7}, {"terms": "plain"}, {"epochs": 6}, {"C": 20}]
    for options in changes:
        assert week(shop, 2, **options)["event"] == "promoted"
        shop.rollback()
    shop.rename({"K0": "Cups"}, week="w3")
    assert all("rolled back" in week(shop, 2, **it)["reason"] for it in [{}, *changes])
    shop.rename({"K1": "Pans"}, week="w2")
    assert week(shop, 2)["changed"] and {"Cups", "Pans"} < set(shop.live.labels)


def test_a_live_week_is_repeated_until_an_earlier_map_is_corrected(shop: Store) -> None:
    week(shop, 2)
    shop.rename({"K0": "Cups"}, week="w3")
    repeat = week(shop, 2)
    assert (repeat["event"], repeat["changed"]) == ("promoted", False)
    shop.rename({"K1": "Pans"}, week="w1")
    assert week(shop, 2)["changed"] and "Pans" in shop.live.labels
    shop.rename({"K2": "Jugs"}, week="w4")
    assert week(shop, 2, epochs=6)["changed"]


@pytest.mark.parametrize("name", ["w2", None])
def test_added_rows_are_not_learnt_twice(shop: Store, name: str | None) -> None:
    def add(name: str | None) -> dict[str, Any]:
        return shop.promote(train(2, warm_start=shop, new_rows="add"), TEST, week=name)

    assert [add(name)["changed"] for _ in range(2)] == [True, False]
    assert "learnt them already" in add("w3")["reason"]
    assert shop.rollback()["live"]["week"] == "w1"


def test_rows_are_not_added_to_a_model_whose_parent_has_learnt_them(shop: Store) -> None:
    outcomes = [shop.promote(train(it, warm_start=shop, new_rows="add"), TEST) for it in (2, 3, 2)]
    assert [it["changed"] for it in outcomes] == [True, True, False]
    assert "learnt them already" in outcomes[-1]["reason"]


def test_a_week_with_another_weight_or_skipped_label_is_judged(shop: Store) -> None:
    week(shop, 2, label_weights={"K1": 2})
    shop.rename({"K0": "Cups"}, week="w3")
    assert not week(shop, 2, label_weights={"K1": 2})["changed"]
    assert week(shop, 2, label_weights={"K2": 2})["changed"]
    assert week(shop, 2, warm_start=shop, skip_label="K3")["changed"]


def test_the_rows_of_label_names_are_the_same_under_any_terms(shop: Store) -> None:
    for number, (name, terms) in enumerate([("a b", "plain"), ("a b", "fine"), ("a c", "fine")]):
        Path("names.csv").write_text(f"label,name\nK0,{name}\n")
        model = train(2, label_names="names.csv", terms=terms, ngrams=1 + (number == 1))
        Store(f"store-{number}").promote(model, TEST, first=True)
    rows = [Store(f"store-{it}").history()[0]["request"]["rows"] for it in range(3)]
    assert rows[0] == rows[1] != rows[2]


def test_a_week_with_mended_groups_is_judged(shop: Store) -> None:
    for sellers, later in (50, {"K0": "Cups"}), (200, {"K0": "Mugs"}):
        shop.rename({}, week="w2")
        shop.rename(later, week="w3")
        rows = listings(2000, 2).assign(seller=lambda it, count=sellers: it.index % count)
        model = rotamax.train(rows, ngrams=1, group_column="seller", earlier_label_map=shop)
        assert shop.promote(model, TEST, week="w2")["changed"]


def test_a_merge_that_changes_a_jobs_choices_revives_no_week(shop: Store) -> None:
    rows = pd.concat([listings(2000, 1), listings(80, 2)])

    def run() -> dict[str, Any]:
        model = rotamax.train(rows, warm_start=shop, earlier_label_map=shop, new_rows="replace")
        return shop.promote(model, TEST, week="w2")

    assert run()["event"] == "promoted"
    shop.rollback()
    shop.rename(dict.fromkeys(["K1", "K2", "K3", "K4"], "K0"), week="w3")
    assert "rolled back" in run()["reason"]


def test_a_class_of_a_rolled_back_week_outlasts_a_skipped_label(shop: Store) -> None:
    week(shop, 2, names={"K1": "Cups"}, skip_label="K0")
    if shop.history()[-1]["event"] == "promoted":
        shop.rollback()
    shop.rename({"K0": "Cups"}, week="w3")
    assert "Cups" in train(3, {"K1": "Cups"}, earlier_label_map=shop, skip_label="K0").labels


def test_exclusions_follow_splits_branches_and_roll_backs(shop: Store) -> None:
    def answers(*exclude: str) -> set[str]:
        found = shop.live.predict(TEST, top=1, exclude=exclude, label_separator=" > ")
        return set(found.labels[:, 0])

    def promote(name: str, lines: dict[str, Any], names: dict[str, str]) -> None:
        shop.rename(lines, week=name)
        rows, test = (it.replace({"label": names}) for it in (listings(2000, 2), TEST))
        model = rotamax.train(rows, ngrams=1, earlier_label_map=shop)
        assert shop.promote(model, test, week=name)["event"] == "promoted"

    names = {f"K{it}": f"{'Home' if it < 4 else 'Toys'} > K{it}" for it in range(8)}
    toys = {it for it in names.values() if "Toys" in it}
    promote("w2", names | {"K1": "Home > K0"}, {})
    promote("w3", {"Home > K0": ["Home > K0", "Home > K1"]}, names)
    assert answers("Home > K0") == toys | {"Home > K2", "Home > K3"}
    promote("w4", {it: it.replace("Home", "Living") for it in set(names.values()) - toys}, names)
    assert answers("Home") == answers("Living") == toys
    shop.rollback()
    assert answers("Living") == toys and "Home > K2" not in answers("Living > K2")


def test_a_roll_back_passes_the_models_that_were_rolled_back(shop: Store) -> None:
    a = shop.live.fingerprint
    b, c = (week(shop, number)["live"]["fingerprint"] for number in (2, 3))
    for model, to, now in (c, None, b), (b, None, a), (None, c, c), (c, None, a), (None, c, c):
        assert shop.rollback(model, to=to)["live"]["fingerprint"] == now
    shop.rollback(to=b)
    assert shop.rollback(b)["live"]["fingerprint"] == a


def test_a_model_without_a_week_does_not_let_an_earlier_week_in(shop: Store) -> None:
    week(shop, 3)
    assert shop.promote(train(4), TEST)["event"] == "promoted"
    assert "comes after" in week(shop, 2)["reason"]


def test_a_repeat_restores_the_live_models_copy(shop: Store) -> None:
    promote = "promote", "first", "models", "--test", "test.csv"
    folder = Path(command("history", "models")["live"]["folder"])
    for lost in folder / "weights", folder:
        shutil.rmtree(lost)
        assert not command(*promote)["changed"]
        command("evaluate", "models", "test.csv")
    shutil.rmtree(folder)
    assert shop.promote("first", TEST)["event"] == "promoted"
    shutil.rmtree(folder / "weights")
    assert status("promote", "models", "models", "--test", "test.csv") == 1


def test_a_changed_entry_is_noticed(shop: Store) -> None:
    entry = Path("models/log/00000001.json")
    entry.write_text(entry.read_text().replace('"threshold": 0.', '"threshold": 0.0'))
    with pytest.raises(RotamaxError, match="checksum"):
        _ = shop.thresholds


def test_python_promotes_only_the_model_that_it_holds(shop: Store) -> None:
    held = train(2, out="folder")
    train(1, out="folder")
    with pytest.raises(BadInputError, match="has been replaced"):
        shop.promote(held, TEST)


def test_a_map_that_comes_with_the_live_model_is_kept_once(shop: Store) -> None:
    for _ in range(2):
        shop.promote("first", TEST, label_map={"K0": "Cups"})
    assert events("models") == ["promoted", "renamed"]
    assert "Cups" in train(2, earlier_label_map=shop).labels


def test_a_map_is_checked_when_it_is_recorded_and_never_again(shop: Store) -> None:
    for wrong in {"cups": "mugs"}, {"k0": "K1"}, {"cups": ["mugs", "jugs"]}:
        with pytest.raises(BadInputError, match="label map"):
            shop.rename(wrong, week="w2")
        with pytest.raises(BadInputError, match="label map"):
            shop.promote(train(2), TEST, label_map=wrong)
    assert events("models") == ["promoted"]
    shop.rename({"K0": "Cups"}, week="w2")
    for number in 2, 3:
        rows = listings(2000, number).query("label != 'K0'")
        outcome = shop.promote(rotamax.train(rows, ngrams=1), TEST.query("label != 'K0'"))
        assert outcome["event"] == "promoted"


def test_a_model_that_answers_a_retired_label_is_stopped(shop: Store) -> None:
    shop.rename({"K0": "Cups"}, week="w2")
    shop.rename({"K1": "Pans"}, week="w3")
    assert "answers `K0`" in shop.promote(train(2), TEST, week="w2")["reason"]
    before_week_3 = train(2, label_map={"K0": "Cups"})
    assert shop.promote(before_week_3, TEST, week="w2")["event"] == "promoted"


def test_a_corrected_line_is_not_inherited(shop: Store) -> None:
    shop.rename({"K0": "Cups", "K1": "K2"}, week="w2")
    assert week(shop, 2, warm_start=shop)["event"] == "promoted"
    shop.rename({"K0": "Cups"}, week="w2")
    stale = shop.promote(train(2, warm_start=shop), TEST, week="w2")
    assert "renames `K1` to `K2`" in stale["reason"]
    assert week(shop, 2, warm_start=shop)["changed"] and "K1" in shop.live.labels


def test_a_key_outlasts_a_later_map_but_not_a_correction(shop: Store, tidy_cluster: Path) -> None:
    def submit() -> int:
        options = {"earlier_label_map": shop, "skip_label": "K7", "label_weights": {"K6": 2}}
        return client.submit("test.csv", key="w2", ngrams=1, **options).id

    client = rotamax.Client(tidy_cluster)
    shop.rename({"K0": "Cups"}, week="w2")
    job = submit()
    shop.rename({"Cups": "Mugs", "K6": "Pans", "K7": "To do"}, week="w3")
    assert submit() == job
    shop.rename({"K1": "Jugs"}, week="w2")
    with pytest.raises(BadInputError, match="another value of `label_map`"):
        submit()


def test_a_weeks_own_map_is_applied_in_its_place(shop: Store) -> None:
    shop.rename({"K0": "Cups"}, week="w2")
    shop.rename({"Cups": "Mugs"}, week="w3")
    model = train(2, earlier_label_map=shop, label_map={"K0": "Cups"}, label_weights={"K0": 2})
    assert "Mugs" in model.labels and model.config["label_weights"] == {"Mugs": 2}


@pytest.mark.parametrize("has_a_new_part", [False, True])
def test_an_old_split_hides_no_lost_class(shop: Store, has_a_new_part: bool) -> None:
    shop.rename({"K0": ["K0", "K1", "Jugs"]}, week="w2")
    assert week(shop, 2)["event"] == "promoted"
    rows = listings(2000, 3).replace({"label": {"K1": "K0"}})
    if has_a_new_part:
        rows.loc[rows.index[rows.label == "K0"][:5], "label"] = "Jugs"
    assert shop.promote(rotamax.train(rows, ngrams=1), TEST, week="w3")["event"] == "rejected"


def test_a_skipped_label_follows_a_rename_and_not_a_merge(shop: Store) -> None:
    parent = train(2, skip_label="K0")
    shop.promote(parent, TEST, week="w2")
    renamed, rows = {"K0": "To do"}, TEST.replace({"label": {"K0": "To do"}})
    assert parent.evaluate(rows, label_map=renamed)["top1"] == parent.evaluate(TEST)["top1"]
    assert "To do" not in train(3, renamed, warm_start=parent, label_map=renamed).labels
    assert "K1" in train(3, warm_start=parent, label_map={"K0": "K1"}).labels
    with pytest.raises(BadInputError, match="give --skip-label 'To do' too"):
        train(3, renamed, skip_label="K0", label_map=renamed)
    assert len(train(3, skip_label="K0", label_map={"K1": "K0"}).labels) == 6
    for label_map in {"K0": "K1"}, renamed:
        shop.rename(label_map, week="w3")
        model = train(3, label_map, earlier_label_map=shop, skip_label="K0")
        assert set(model.labels) == set(parent.labels)


def test_an_excluded_label_follows_a_rename_and_not_a_merge(shop: Store) -> None:
    def answers(model: Model, *exclude: str) -> set[str]:
        return set(model.predict(TEST, top=1, exclude=exclude).labels[:, 0])

    Path("banned.txt").write_text("K0\nK1\n")
    with serving("models", "--exclude", "banned.txt") as server:
        shop.rename({"K0": "Blades", "K1": "K2"}, week="w2")
        live = week(shop, 2)["live"]
        eventually(lambda: server.ask("/model")[1]["fingerprint"] == live["fingerprint"])
        answer = server.ask("/predict", {"rows": TEST[["text"]].to_dict("records")})[1]
    allowed = {f"K{it}" for it in range(2, 8)}
    assert {best[0]["label"] for best in answer["predictions"]} == allowed
    assert answers(shop.live, "K0", "K1") == allowed
    for model in "models", live["folder"]:
        command("predict", model, "test.csv", "--exclude", "banned.txt", "--out", "answers.csv")
        assert set(pd.read_csv("answers.csv").label) == allowed
    # Outside a store, nothing says whether `Blades` was a class already.
    alone = train(2, label_map={"K0": "Blades"})
    with pytest.raises(BadInputError, match="has turned it into `Blades`"):
        answers(alone, "K0", "K1")


def test_a_list_of_exclusions_that_is_misread_is_refused(shop: Store) -> None:
    for lines, cause in (["K1,merged", "K2"], "no other column"), (["k1"], "matches no label"):
        with pytest.raises(BadInputError, match=cause):
            shop.live.predict(TEST, exclude=lines)


def test_a_server_follows_a_model_that_has_lost_its_excluded_class(shop: Store) -> None:
    Path("banned.txt").write_text("K0\n")
    with serving("models", "--exclude", "banned.txt") as server:
        live = week(shop, 2, skip_label="K0")["live"]
        eventually(lambda: server.ask("/model")[1]["fingerprint"] == live["fingerprint"])


def test_a_branch_may_have_its_former_name() -> None:
    names = {f"K{it}": f"{'Home' if it < 4 else 'Toys'} > K{it}" for it in range(8)}
    moved = {it: it.replace("Home", "Living") for it in names.values() if "Home" in it}
    model = train(1, names, label_map=moved)
    then, now = (
        model.predict(TEST, within=[it] * len(TEST), label_separator=" > ").labels
        for it in ("Home", "Living")
    )
    assert (then == now).all() and set(then[:, 0]) == set(moved.values())


class Year:
    """Weeks of a shop whose categories change, each of which a scheduler runs in a fresh folder."""

    def __init__(self, seed: str, root: Path) -> None:
        self.root, self.store, self.shop = root, root / "models", Shop(seed=int(seed))
        self.draw, self.skipped = self.shop.draw, ["unsorted"]
        self.options: dict[int, list[object]] = {}

    def write_map(self, week: int, lines: list[tuple[str, str]]) -> None:
        text = "".join(f"{old},{new}\n" for old, new in lines)
        (self.root / f"week-{week}/map.csv").write_text(text)

    def export(self, week: int, is_faulty: bool) -> list[tuple[str, str]]:
        """Draws a week's changes, writes its rows and returns the lines of its map."""
        before, folder = list(self.shop.categories), self.root / f"week-{week}"
        lines = list(self.shop.change(week).items()) if week else []
        for old, new in zip(before, self.shop.categories, strict=True):
            if "Split" in new and new not in before and not lines:
                lines = [(old, old), (old, new)]
        if week and self.draw.random() < 0.15:
            self.skipped.append(f"unsorted {week}")
            lines.append((self.skipped[-2], self.skipped[-1]))
        rows = self.shop.write(folder / "train.csv", 3000, clarity=0.12 if is_faulty else 0.7)
        rows.loc[::10, "category"] = self.skipped[-1]
        rows.to_csv(folder / "train.csv", index=False)
        self.shop.write(folder / "test.csv", 1500)
        if lines:
            self.write_map(week, lines)
        return lines

    def run(self, week: int) -> int:
        data, fresh = self.root / f"week-{week}", self.root / f"work-{os.urandom(8).hex()}"
        own = ["--label-map", data / "map.csv"] * (data / "map.csv").exists()
        named = ["--week", f"week-{week}"]
        columns = ["--label-column", "category", "--text-column", "title", "--ngrams", 1]
        learn = ["train", data / "train.csv", *columns, "--skip-label", "unsorted", "--out", "new"]
        promote = ["promote", "new", self.store, "--test", data / "test.csv", *named, *own]
        steps = [["rename", self.store, data / "map.csv", *named]] * bool(own)
        steps += [[*learn, *own, *self.options[week], "--threads", 1]]
        steps += [[*promote, "--threads", 1, *["--first"] * (not self.store.exists())]]
        fresh.mkdir()
        for words in steps:
            done = subprocess.run([COMMAND, *map(str, words)], cwd=fresh, capture_output=True)
            if done.returncode:
                print(week, done.stderr.decode()[-400:])
                return done.returncode
        return 0


def test_a_drawn_year_serves_no_worse_or_rolled_back_model_and_never_sticks(tmp_path: Path) -> None:
    """`ROTAMAX_STORE_SEED` draws another year."""
    year, seen = Year(os.environ.get("ROTAMAX_STORE_SEED", "1"), tmp_path), Counter[str]()
    store, draw = Store(year.store), random.Random(year.draw.random())
    way_back: list[tuple[int, str]] = []
    promoted: list[int] = []
    can_add = False

    def promotions() -> int:
        return events(str(year.store)).count("promoted")

    for week in range(52):
        is_faulty, classes = week > 0 and draw.random() < 0.2, len(set(year.shop.categories))
        lines = year.export(week, is_faulty)
        # Rows cannot be added to a model whose classes have been merged or split since.
        can_add &= classes == len(set(year.shop.categories))
        start = draw.choice(["cold", "replace", "add"][: 2 + (can_add and not is_faulty)])
        year.options[week] = ["--earlier-label-map", year.store] * (week > 0)
        if week and start != "cold":
            year.options[week] += ["--warm-start", year.store, "--new-rows", start]
        if promoted and lines and draw.random() < 0.7:
            # The week's map is recorded, and then the scheduler repeats an earlier week.
            command("rename", year.store, tmp_path / f"week-{week}/map.csv", f"--week=week-{week}")
            if promoted[-1]:
                is_live = promoted[-1] == way_back[-1][0]
                assert year.run(promoted[-1]) in ([0, 2] if is_live else [5, 2]), week
                seen["repeat after a rename"] += 1
        schedulers = 1 + (week > 0 and draw.random() < 0.3)
        with ThreadPoolExecutor() as pool:
            statuses = sorted(pool.map(year.run, [week] * schedulers))
        seen["two schedulers"] += schedulers - 1
        if is_faulty:
            assert set(statuses) == {5}, week
            seen["stopped"] += 1
        elif statuses[0] == 0:
            assert set(statuses) <= {0, 1} and year.run(week) == 0, week
            assert set(store.live.labels) == set(year.shop.categories), week
            promoted.append(week)
            way_back.append((week, store.live.fingerprint))
            can_add = True
            seen[start] += 1
            if week and draw.random() < 0.25:
                command("rollback", year.store, "--from", way_back.pop()[1])
                assert year.run(week) == 5, week
                can_add = False
                seen["rolled back"] += 1
        else:
            # Only the gate, by chance, may stop a sound week.
            assert set(statuses) == {5} and store.history()[-1]["event"] == "rejected", week
            seen["false alarm"] += 1
        assert (store.live.fingerprint, promotions()) == (way_back[-1][1], len(promoted)), week
    assert seen.pop("false alarm", 0) <= 2 and len(seen) == 7 and min(seen.values()) >= 3, seen
