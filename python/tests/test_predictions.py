"""Answers that a team can act on: ids, abstention and taxonomies, through every front."""

import json
import os
import re
import subprocess
from collections import Counter

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tritonclient.http as triton
from conftest import COMMAND, DOCS, command
from test_serve import serving

from rotamax import Client, Model
from rotamax.errors import BadInputError

SEPARATOR = " > "
COLUMNS = {
    "label_column": "category",
    "text_column": "title",
    "category_column": "brand",
    "number_column": "price",
}


class Shop:
    """Listings in 700 categories, and a model that has seen too few of them to be sure."""

    def __init__(self, folder):
        command("synth", "--listings", "--rows", 26_000, "--classes", 700, "--out", folder / "all")
        files = sorted((folder / "all" / "train").iterdir())
        rows = pd.concat(map(pd.read_csv, files), ignore_index=True).sample(frac=1, random_state=0)
        self.train, self.test = folder / "train.csv", folder / "test.csv"
        self.model, self.compact = folder / "model", folder / "model.rmx"
        self.rows = rows[6000:]
        rows[:6000].to_csv(self.train, index=False)
        self.rows.to_csv(self.test, index=False)
        self.options = [f"--{key.replace('_', '-')}={name}" for key, name in COLUMNS.items()]
        command("train", self.train, *self.options, "--out", self.model)
        command("compact", self.model, "--out", self.compact)


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Shop(tmp_path_factory.mktemp("shop"))


def run(*arguments):
    return subprocess.run([COMMAND, *map(str, arguments)], capture_output=True, text=True)


def answers(model, data, out, *options):
    command("predict", model, data, "--out", out, *options)
    return pd.read_parquet(out) if out.suffix == ".parquet" else pd.read_csv(out)


def path(label):
    parts = label.split(SEPARATOR)
    return [SEPARATOR.join(parts[: depth + 1]) for depth in range(len(parts))]


def labels_of(frame):
    return [label if isinstance(label, str) else None for label in frame["label"]]


@pytest.mark.parametrize("name", ["answers.csv", "answers.parquet"])
def test_a_file_of_answers_has_each_rows_id_in_order(shop, tmp_path, name):
    # Eight labels for each row make several batches, and two row groups.
    options = "--id-column", "sku", "--top", 8, "--min-probability", 0.5, "--threads", 4
    found = answers(shop.model, shop.test, tmp_path / name, *options)
    expected = Model.load(shop.model).predict_frame(shop.rows, 8, min_probability=0.5)
    assert expected.index.equals(shop.rows.index)
    assert list(found.columns[:5]) == ["sku", "label", "probability", "label_2", "probability_2"]
    assert found.pop("sku").tolist() == shop.rows["sku"].tolist()
    assert 0 < found["label"].isna().sum() == (found["probability"] < 0.5).sum() < len(found)
    for column in expected:
        if column.startswith("label"):
            assert found[column].fillna("").tolist() == expected[column].fillna("").tolist()
        else:
            np.testing.assert_allclose(found[column], expected[column], rtol=1e-6)


@pytest.mark.parametrize(
    "ids",
    [
        pa.array([2**53 + 1, None, -7]),
        pa.array([2**64 - 1, 0, 5], pa.uint64()),
        pa.array(["007", 'a,"b"\nc', None]),
    ],
)
def test_an_id_keeps_its_value_and_its_type(shop, tmp_path, ids):
    table = pa.Table.from_pandas(shop.rows[:3]).append_column("id", ids)
    pq.write_table(table, tmp_path / "in.parquet")
    for out in tmp_path / "out.parquet", tmp_path / "out.csv":
        command("predict", shop.model, tmp_path / "in.parquet", "--id-column", "id", "--out", out)
    assert pq.read_table(tmp_path / "out.parquet")["id"].combine_chunks().equals(ids)
    texts = pd.read_csv(tmp_path / "out.csv", dtype=str, keep_default_na=False)["id"]
    assert texts.tolist() == ["" if it is None else str(it) for it in ids.to_pylist()]


@pytest.mark.parametrize(
    ("ids", "parse"),
    [
        (pa.array([1.1, 1.100000023841858, 2.0]), pd.to_numeric),
        (pa.array([1, 2, -1_000_000_007], pa.timestamp("ns")), pd.to_datetime),
        (pa.array([1, 86_400_000_000_002, 5_000_000_003], pa.duration("ns")), pd.to_timedelta),
    ],
    ids=["doubles", "timestamps", "durations"],
)
def test_an_id_keeps_all_its_digits(shop, tmp_path, ids, parse):
    rows, out = tmp_path / "in.parquet", tmp_path / "out.parquet"
    pq.write_table(pa.Table.from_pandas(shop.rows[:3]).append_column("id", ids), rows)
    command("predict", shop.model, rows, "--id-column", "id", "--out", out)
    assert [parse(it) for it in pd.read_parquet(out)["id"]] == ids.to_pandas().tolist()


def test_an_id_that_is_not_utf8_is_written_only_where_it_can_be_kept(shop, tmp_path):
    rows, ids = tmp_path / "in.parquet", pa.array([b"caf\xe9", b"caf\xe8", b"tea"])
    pq.write_table(pa.Table.from_pandas(shop.rows[:3]).append_column("id", ids), rows)
    predict = ["predict", shop.model, rows, "--id-column", "id"]
    for options in ["--out", tmp_path / "out.parquet"], ["--json"]:
        failed = run(*predict, *options)
        assert failed.returncode == 2 and "`caf\\xe9` is not UTF-8" in failed.stderr
    command(*predict, "--out", tmp_path / "out.csv")
    assert b"caf\xe8," in (tmp_path / "out.csv").read_bytes()


def test_a_failure_leaves_the_old_answers(shop, tmp_path):
    out, broken = tmp_path / "out.csv", tmp_path / "broken.csv"
    out.write_text("last week's")
    broken.write_text(shop.test.read_text() + "B1,cup,Acme,cheap,Cups\n")
    for arguments, problem in [
        ([broken, "--out", out], f"broken.csv:{len(shop.rows) + 2}: column `price`"),
        ([shop.test, "--out", out, "--id-column", "asin"], "choose among sku, title"),
        ([shop.test, "--out", tmp_path / "out.json"], "must end in .csv or .parquet"),
        ([broken, "--out", broken], "would replace the data"),
    ]:
        failed = run("predict", shop.model, *arguments)
        assert failed.returncode == 2 and problem in failed.stderr
    assert out.read_text() == "last week's" and len(list(tmp_path.iterdir())) == 2


def test_a_threshold_from_one_half_gives_its_precision_on_the_other(shop):
    model, (first, second) = Model.load(shop.model), (shop.rows[::2], shop.rows[1::2])

    def is_right(rows, threshold):
        given = model.predict_frame(rows, min_probability=threshold)["label"].dropna()
        return given == rows["category"][given.index]

    coverage = model.evaluate(first)["coverage"]
    assert [point["precision"] for point in coverage] == [0.9, 0.95, 0.99]
    # About 7% of the listings are mislabelled, so the higher precisions are out of reach.
    assert coverage[2] == {"precision": 0.99, "threshold": None, "share": 0}
    point = coverage[0]
    precision, threshold = point["precision"], point["threshold"]
    here, there = is_right(first, threshold), is_right(second, threshold)
    assert 0.05 < point["share"] == len(here) / len(first) and here.mean() >= precision
    error = np.sqrt(precision * (1 - precision) * (1 / len(here) + 1 / len(there)))
    assert abs(there.mean() - precision) < 3 * error


def test_the_accuracy_at_each_level(shop):
    model = Model.load(shop.model)
    levels = command("evaluate", shop.model, shop.test, "--label-separator", SEPARATOR)["levels"]
    assert levels == model.evaluate(shop.rows, label_separator=SEPARATOR)["levels"]
    best = model.predict_frame(shop.rows)["label"]
    pairs = [(path(a), path(b)) for a, b in zip(shop.rows["category"], best, strict=True)]
    assert len(levels) == max(len(truth) for truth, _ in pairs) > 1
    for depth, level in enumerate(levels, 1):
        right = [truth[:depth] == given[:depth] for truth, given in pairs if len(truth) >= depth]
        assert level == {"level": depth, "rows": len(right), "accuracy": np.mean(right)}
    with pytest.raises(BadInputError, match="divides none of the model's labels"):
        model.evaluate(shop.rows, label_separator="::")


@pytest.mark.parametrize("least", [0.4, 0.9])
def test_an_unsure_row_gets_the_deepest_ancestor_that_is_likely_enough(shop, least):
    model, rows = Model.load(shop.model), shop.rows[:600]
    found = model.predict_frame(rows, min_probability=least, label_separator=SEPARATOR)
    kinds = Counter()
    everything = zip(*model.predict(rows, top=len(model.labels)), strict=True)
    for (labels, shares), label, probability in zip(
        everything, labels_of(found), found["probability"], strict=True
    ):
        sums = Counter()
        for name, share in zip(labels, shares, strict=True):
            sums.update(dict.fromkeys(path(name), share))
        likely = [(len(path(name)), share, name) for name, share in sums.items() if share >= least]
        kind = "class" if shares[0] >= least else "ancestor" if likely else "none"
        _, share, name = max(likely) if kind == "ancestor" else (0, shares[0], labels[0])
        assert label == (None if kind == "none" else name)
        assert probability == pytest.approx(share, abs=1e-3)
        kinds[kind] += 1
    assert len(kinds) == 3


def test_a_folder_a_job_and_a_compact_file_answer_alike(shop, cluster, tmp_path):
    client, rows = Client(cluster), tmp_path / "rows.csv"
    shop.rows[:500].to_csv(rows, index=False)
    options = "--id-column", "sku", "--min-probability", 0.8, "--label-separator", SEPARATOR
    job = client.wait(client.submit(shop.train, **COLUMNS), progress=False)
    try:
        there = answers(job.id, rows, tmp_path / "job.csv", *options, "--cluster", cluster)
        report = client.model(job).evaluate(rows, label_separator=SEPARATOR)
    finally:
        client.delete(job)
    here = answers(shop.model, rows, tmp_path / "folder.csv", *options)
    assert there.equals(here)
    assert report == command("evaluate", shop.model, rows, "--label-separator", SEPARATOR)
    small = answers(shop.compact, rows, tmp_path / "compact.csv", *options)
    assert np.mean(small["label"].fillna("") == here["label"].fillna("")) > 0.9

    piped = subprocess.run(
        [COMMAND, "--json", "predict", shop.model, "-", *map(str, options)],
        input=rows.read_bytes(),
        stdout=subprocess.PIPE,
    )
    printed = [(it["id"], it["label"]) for [it] in json.loads(piped.stdout)["predictions"]]
    assert printed == list(zip(here["sku"], labels_of(here), strict=True))


def test_the_server_abstains_as_python_does(shop):
    rows = shop.rows[["title", "brand", "price"]].dropna()[:300]
    wanted = {"top": 2, "min_probability": 0.9, "label_separator": SEPARATOR}
    labels, probabilities = Model.load(shop.compact).predict(rows, **wanted)
    assert {(a is None, b is None) for a, b in labels} == {
        (False, False),
        (False, True),
        (True, True),
    }
    inputs = []
    for name, column in rows.items():
        is_number = name == "price"
        inputs.append(triton.InferInput(name, [len(rows)], "FP64" if is_number else "BYTES"))
        inputs[-1].set_data_from_numpy(column.to_numpy(float if is_number else object))
    with serving(shop.compact) as server:
        _, answer = server.ask("/predict", {"rows": rows.to_dict("records"), **wanted})
        tensors = triton.InferenceServerClient(server.address).infer(
            "model", inputs, parameters=wanted
        )
        status, refusal = server.ask("/predict", {"rows": [], "min_probability": 90})
    assert status == 400 and "must be from 0 to 1" in refusal["error"]
    expected = [list(row[: 1 + (row[1] is not None)]) for row in labels]
    assert [[it["label"] for it in row] for row in answer["predictions"]] == expected
    assert tensors.as_numpy("labels").tolist() == [
        [(it or "").encode() for it in row] for row in labels
    ]
    np.testing.assert_allclose(
        tensors.as_numpy("probabilities"), np.nan_to_num(probabilities), rtol=1e-6
    )


def test_the_gate_fails_only_for_a_model_that_is_worse(shop, tmp_path):
    few, poor = tmp_path / "few.csv", tmp_path / "poor"
    pd.read_csv(shop.train)[:2000].to_csv(few, index=False)
    command("train", few, *shop.options, "--out", poor)
    failed = run("compare", shop.model, poor, shop.test, "--fail-if-worse", "--json")
    assert failed.returncode == 5 and "worse: top-1 went from" in failed.stderr
    assert json.loads(failed.stdout)["test"]["worse"] == ["top1", "macro_recall", "log_loss"]
    assert run("compare", shop.model, poor, shop.test).returncode == 0
    assert run("compare", shop.model, poor, "--fail-if-worse").returncode == 2
    for old in poor, shop.model:
        assert run("compare", old, shop.model, shop.test, "--fail-if-worse").returncode == 0


def test_rows_like_the_training_rows_have_the_expected_share_of_unseen_values(shop):
    found = run("--json", "evaluate", shop.model, shop.test)
    unseen = json.loads(found.stdout)["unseen"]
    assert [it["column"] for it in unseen] == ["title", "brand", "price"] and not found.stderr
    for column in unseen:
        assert column["share"] == pytest.approx(column["expected"], abs=0.02)
    brands, known = shop.rows["brand"].dropna(), pd.read_csv(shop.train)["brand"].value_counts()
    assert unseen[1]["share"] == np.mean(brands.map(known).fillna(0) < 2) > 0.01

    assert command("evaluate", shop.compact, shop.test)["unseen"] == unseen
    assert command("predict", shop.compact, shop.test, "--top", 1)["unseen"] == unseen
    both = command("compare", shop.model, shop.compact, shop.test)["test"]["unseen"]
    assert both == {"old": unseen, "new": unseen}
    assert Model.load(shop.model).predict_frame(shop.rows).attrs["unseen"] == unseen
    rows = json.loads(shop.rows[["title", "brand", "price"]].to_json(orient="records"))
    with serving(shop.compact) as server:
        assert server.ask("/predict", {"rows": rows})[0] == 200
        assert server.metric('unseen_values_total{column="brand"}') == unseen[1]["unseen"]
        assert server.metric('values_total{column="title"}') == unseen[0]["values"]


@pytest.mark.parametrize(
    ("column", "change"),
    [
        ("title", lambda titles: titles.str.replace(" ", "+20")),
        ("brand", lambda brands: "brand:" + brands),
        ("brand", lambda brands: None),
        ("price", lambda prices: 100 * prices),
    ],
)
def test_a_change_of_format_gives_a_warning_that_names_the_column(shop, tmp_path, column, change):
    rows, file = shop.rows[:1000].copy(), tmp_path / "changed.csv"
    rows[column] = change(rows[column])
    rows.to_csv(file, index=False)
    for words in ["predict"], ["evaluate"], ["compare", shop.compact]:
        found = run(*words, shop.model, file)
        warned = re.findall(r"^warning: .*`(\w+)`", found.stderr, re.MULTILINE)
        assert found.returncode == 0 and warned == [column] * len(words)
    model = Model.load(shop.model)
    for call in model.predict, model.evaluate, lambda rows: model.compare(model, rows):
        with pytest.warns(UserWarning, match=f"`{column}`"):
            call(rows)


def test_the_weekly_example(tmp_path):
    script, folder = DOCS.parent / "examples" / "weekly-retrain.sh", tmp_path / "weeks"
    environment = {**os.environ, "PATH": f"{COMMAND.parent}{os.pathsep}{os.environ['PATH']}"}
    subprocess.run([script, folder], env=environment, check=True, timeout=300)
    assert Model.load(folder / "models")._shape["rows"] == 10_000
    [answers] = folder.glob("week-[23]/answers-*")
    rows = pd.read_csv(folder / "week-2" / "test.csv")
    rows = rows.merge(pd.read_parquet(answers), on="sku").dropna(subset="label")
    is_right = [
        given in path(truth) for given, truth in zip(rows["label"], rows["category"], strict=True)
    ]
    assert len(rows) > 4000 and np.mean(is_right) > 0.89
    # The guide quotes the script, and must not drift from it.
    quoted = re.findall(r"```bash\n(.*?)```", (DOCS / "weekly.md").read_text(), re.DOTALL)
    code = [line.strip() for line in script.read_text().splitlines()]
    assert quoted and all(line.strip() in code for line in "".join(quoted).splitlines())
