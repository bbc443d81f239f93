"""The weekly example's function `retrain`, copied out of its script as the guide says to."""

import os
import random
import re
import shutil
import subprocess
from collections import Counter
from collections.abc import Callable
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
    monkeypatch.setenv("STORE", str(tmp_path / "models"))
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
    return Model.load("models").fingerprint


def is_halfway(job):
    return job.name == "listings" and job.state == "training" and job.committed_epoch > 0


def test_a_failed_step_stops_the_function_however_it_is_called(run):
    # A job that was cancelled halfway prints its number, and has a model that could be served.
    endless = 'rotamax() { command rotamax "$@" $([ "$1" = submit ] && echo --epochs 20000); }'
    with ThreadPoolExecutor() as pool:
        status = pool.submit(run, f"{endless}; FIRST=1 retrain ./good")
        [job] = eventually(lambda: [it for it in Client().jobs() if is_halfway(it)])
        Client().cancel(job)
    assert status.result() != 0 and not os.path.exists("models")

    assert run("FIRST=1 retrain good") == 0
    before = served()
    for call in "retrain useless", "set -euo pipefail; retrain useless || exit":
        assert (run(call), served()) == (5, before)


def test_a_fresh_folder_keeps_the_gate_and_a_missing_store_stops_the_week(run):
    assert run("FIRST=1 retrain good") == 0
    assert run("mkdir fresh && cd fresh && retrain ../useless") == 5
    assert run("mkdir empty && STORE=empty retrain useless") == 2
    assert run("STORE=misspelt retrain useless") == 2
    assert not list(Path("useless").glob("answers*")) and len(RETRAIN.splitlines()) < 20


def test_the_gate_needs_no_earlier_job(run):
    assert run("FIRST=1 retrain good") == 0
    before = served()
    delete_jobs()
    assert (run("set -e; retrain useless"), served()) == (5, before)
    assert run("set -e; retrain good") == 0


def test_a_repaired_export_is_trained_on_and_a_repeat_keeps_the_way_back(run):
    [part] = os.scandir("good/train")
    whole = pd.read_csv(part.path)
    whole.head(1000).to_csv(part.path, index=False)
    assert run("FIRST=1 retrain good") == 0
    before = served()
    whole.to_csv(part.path, index=False)
    assert run("retrain good && retrain good") == 0 and served() != before
    assert run('rotamax rollback "$STORE"') == 0 and served() == before


def test_a_table_in_a_bucket_with_renamed_labels_gives_answers_in_the_bucket(store, run):
    assert run("FIRST=1 retrain good") == 0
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
    written = store.client.list_objects_v2(Bucket="shop", Prefix="good/answers-")["Contents"]
    assert {Path(it["Key"]).suffix or Path(it["Key"]).name for it in written} == {
        "_SUCCESS",
        ".parquet",
    }


@pytest.mark.parametrize("scheme", ["gs", "s3a", "abfss"])
def test_a_week_may_be_at_any_address(scheme: str) -> None:
    line = f'{RETRAIN}\nrotamax() {{ echo "$2" >&2; false; }}\nFIRST=1 retrain {scheme}://shop/week'
    done = subprocess.run(["bash", "-c", line], capture_output=True, text=True)
    assert done.stderr == f"{scheme}://shop/week/train\n"


DIGITS_AS_LETTERS = str.maketrans("0123456789", "abcdefghij")


class Shop:
    """Products of twelve kinds, whose categories are renamed, merged and split."""

    def __init__(self, seed: int) -> None:
        self.draw = random.Random(seed)
        self.categories = [f"Shop > K{kind}" for kind in range(12)]

    def write(self, path: Path, rows: int, clarity: float = 0.7) -> pd.DataFrame:
        def word(kind: int) -> str:
            kind = (
                kind if self.draw.random() < clarity else self.draw.randrange(len(self.categories))
            )
            # It has no digits, at which it would be cut.
            return f"w{kind}x{self.draw.randrange(30)}".translate(DIGITS_AS_LETTERS)

        kinds = [self.draw.randrange(len(self.categories)) for _ in range(rows)]
        table = pd.DataFrame({"sku": range(rows), "brand": "Acme", "price": 5})
        table["title"] = [" ".join(word(kind) for _ in range(5)) for kind in kinds]
        table["category"] = [self.categories[kind] for kind in kinds]
        path.parent.mkdir(parents=True, exist_ok=True)
        table.to_csv(path, index=False)
        return table

    def change(self, week: int) -> dict[str, str]:
        """Draws a week's change of categories, and returns its label map."""
        names = sorted(set(self.categories))
        merged = [kind for kind, it in enumerate(self.categories) if self.categories.count(it) > 1]
        event, renames = self.draw.choice(["none", "rename", "merge", "split"]), {}
        if event == "rename":
            renames = {it: f"{it} w{week}" for it in self.draw.sample(names, 4)}
        elif event == "merge" and len(names) > 7:
            old, new = self.draw.sample(names, 2)
            renames = {old: new}
        elif event == "split" and merged:
            self.categories[self.draw.choice(merged)] = f"Shop > Split w{week}"
        self.categories = [renames.get(it, it) for it in self.categories]
        return renames


def test_a_year_of_drawn_weeks_serves_by_plain_accuracy(run: Callable[[str], int]) -> None:
    shop, maps, week_of = Shop(seed=1), [], {}
    seen = {"stopped": 0, "better": 0, "rolled back": 0}

    def accuracy(model: Model, week: int, test: pd.DataFrame) -> float:
        answers = pd.Series(model.predict(test).labels[:, 0])
        for renames in maps[week + 1 :]:
            answers = answers.replace(renames)
        return float((answers == test.category).mean())

    for week in range(52):
        folder, is_faulty = Path(f"week-{week}"), week > 0 and shop.draw.random() < 0.35
        maps.append(shop.change(week))
        shop.write(folder / "train/part.csv", 3000, clarity=0.12 if is_faulty else 0.7)
        shop.write(folder / "unlabelled.csv", 20)
        test = shop.write(folder / "test.csv", 1500)
        Path("map.csv").write_text("".join(f"{old},{new}\n" for old, new in maps[-1].items()))
        first = "" if week else "FIRST=1"
        call = f"set -euo pipefail; {first} retrain {folder} {'map.csv' if maps[-1] else ''}"
        standard = accuracy(Model.load("models"), week_of[served()], test) if week else 0
        status = run(call)
        candidate = Client().model("listings")
        gain = accuracy(candidate, week, test) - standard
        assert status in ([5] if gain < -0.04 else [0] if gain > 0 else [0, 5]), (week, gain)
        assert (served() == candidate.fingerprint) == (status == 0)
        week_of[candidate.fingerprint] = week
        seen["stopped"] += gain < -0.04
        seen["better"] += gain > 0.04
        if status == 0 and week > 0 and shop.draw.random() < 0.25:
            command("rollback", "models")
            assert run(call) == 5 and served() != candidate.fingerprint
            seen["rolled back"] += 1
        delete_jobs()
    assert min(seen.values()) >= 3, seen


def test_a_year_with_forgotten_and_undone_merges_is_judged_by_the_true_categories(
    run: Callable[[str], int],
) -> None:
    """The rows keep their first names, so only the maps say which categories are merged."""
    shop, seen = Shop(seed=2), Counter[tuple[str, int]]()
    merges: dict[str, str] = {}

    def write_map(pairs: dict[str, str]) -> str:
        Path("map.csv").write_text("".join(f"{old},{new}\n" for old, new in pairs.items()))
        return "map.csv" if pairs else ""

    def accuracy(model: Model, test: pd.DataFrame) -> float:
        answers = pd.Series(model.predict(test).labels[:, 0])
        return float((answers.replace(merges) == test.category.replace(merges)).mean())

    def has_seen_enough() -> bool:
        return seen["forget", 2] >= 3 and seen["forget", 0] > 0 and seen["undo", 0] >= 3

    # How often each verdict comes depends on the learner, so a second year makes up for a lack.
    for week in range(104):
        if week >= 52 and has_seen_enough():
            break
        folder = Path(f"week-{week}")
        event = shop.draw.choice(["undo", "forget", "forget"]) if merges else "merge"
        is_faulty = event != "merge" and shop.draw.random() < 0.7
        # The graver fault is worse under any map. Only the forgotten one shows the milder.
        fault = 600, [0.43, 0.55][week % 2]
        shop.write(folder / "train/part.csv", *(fault if is_faulty else (3000, 0.7)))
        shop.write(folder / "unlabelled.csv", 20)
        test = shop.write(folder / "test.csv", 1500)
        pairs: dict[str, str] = {}
        if event == "merge":
            names = shop.draw.sample(shop.categories, 6)
            merges = pairs = dict(zip(names[:3], names[3:], strict=True))
        elif event == "undo":
            merges, pairs = {}, {it: it for it in merges}
        call = f"retrain {folder} {write_map(pairs)}"
        if event == "forget":
            # A new store, which begins with the live model and has none of the maps.
            command(
                "promote", "models", folder / "models", "--test", folder / "test.csv", "--first"
            )
            call = f"STORE=$PWD/{folder}/models {call}"
        if week == 0:
            assert run(f"FIRST=1 {call}") == 0
            continue
        old = Model.load("models")
        status, new = run(call), Client().model("listings")
        gain = accuracy(new, test) - accuracy(old, test)
        assert status in ([2, 5] if gain < -0.04 else [0, 2, 5]), (week, gain)
        if event == "forget":
            is_sound = old.compare(new, test, label_map=merges)["test"]["passes"]
            assert (status == 0) == is_sound, week
        else:
            assert status in ([0, 5] if is_faulty or gain < 0 else [0]), (week, gain)
        seen[event, status] += 1
        delete_jobs()
    assert has_seen_enough(), seen


def test_weeks_with_new_categories_serve_no_model_that_is_worse_on_the_old_ones(
    run: Callable[[str], int],
) -> None:
    """A spoilt week files some of the old categories' rows under the new ones."""
    shop, seen = Shop(seed=3), Counter[str]()
    for week in range(int(os.environ.get("ROTAMAX_WEEKS", 10))):
        folder, old = Path(f"week-{week}"), Model.load("models") if week else None
        del shop.categories[len(old.labels) if old else 12 :]
        known, added = list(shop.categories), shop.draw.choice([1, 2, 3]) * (week < 10 or week % 2)
        shop.categories += [f"Shop > New {week}-{it}" for it in range(added)]
        rows = shop.write(folder / "train/part.csv", 250 * len(shop.categories))
        shop.write(folder / "unlabelled.csv", 20)
        test = shop.write(folder / "test.csv", 250 * len(shop.categories))
        if is_spoilt := old and added and shop.draw.random() < 0.5:
            victims = rows.category.isin(shop.draw.sample(known, len(known) // 5))
            misfiled = rows.category.mask(victims & (rows.index % 5 < 2), shop.categories[-1])
            rows.assign(category=misfiled).to_csv(folder / "train/part.csv", index=False)
        status = run(f"{'' if week else 'FIRST=1'} retrain {folder}")
        if old:
            new, test = Client().model("listings"), test[test.category.isin(known)]
            before, after = ((it.predict(test).labels[:, 0] == test.category) for it in (old, new))
            fall = before.mean() - after.mean()
            assert status in ([0] if not is_spoilt else [5] if fall > 0.03 else [0, 5]), (
                week,
                fall,
            )
            assert (served() == new.fingerprint) == (status == 0)
            seen["stopped" if status else "passed"] += 1
            print(week, len(known), added, bool(is_spoilt), round(fall, 4), status)
        delete_jobs()
    assert len(seen) == 2, seen
