import json
import multiprocessing
import pickle
import shutil
import subprocess
import warnings
from contextlib import suppress
from pathlib import Path

import boto3
import numpy as np
import pandas as pd
import pytest
from conftest import COMMAND, command, examples, files
from moto.server import ThreadedMotoServer
from scipy import sparse
from sklearn.datasets import load_wine

import rotamax
from rotamax import Model, errors


def test_numpy_alone_reproduces_predict(catalogue):
    recipe = {}
    exec(examples("model-format.md")["Without rotamax"], recipe)
    model = recipe["load"](catalogue.model)
    printed = command("predict", catalogue.model, catalogue.test, "--top", 3)["predictions"]
    assert len(printed) == catalogue.X_test.shape[0]
    for row, top in zip(catalogue.X_test, printed, strict=True):
        expected = recipe["predict"](model, dict(zip(row.indices, row.data, strict=True)))
        ranked = sorted(expected.values(), reverse=True)[:3]
        assert [best["probability"] for best in top] == pytest.approx(ranked, abs=1e-5)
        assert [expected[best["label"]] for best in top] == pytest.approx(ranked, abs=1e-5)


@pytest.mark.parametrize("exact", [False, True])
def test_numpy_alone_reads_a_model_of_dense_unscaled_columns(exact, tmp_path):
    X, y = load_wine(return_X_y=True)
    # Many classes with the same rows give runs of equal weights, which are stored differently.
    y = y * 12 + np.arange(len(y)) % 12
    fitted = rotamax.SoftmaxClassifier(exact=exact, epochs=30).fit(X, y)
    fitted.model_.save(tmp_path)
    recipe = {}
    exec(examples("model-format.md")["Without rotamax"], recipe)
    _, weights, intercepts, _ = recipe["load"](tmp_path)
    np.testing.assert_allclose([weights[j] for j in range(X.shape[1])], fitted.coef_.T, rtol=1e-5)
    np.testing.assert_array_equal(intercepts, fitted.intercept_)


def test_numpy_alone_reads_a_model_of_vector_columns(tmp_path: Path) -> None:
    random, file = np.random.default_rng(2), tmp_path / "rows.jsonl"
    means = random.normal(size=(40, 9))
    rows: list[dict[str, object]] = []
    for number in range(2000):
        numbers = (50 + np.arange(1, 10) * (means[number % 40] + random.normal(size=9))).tolist()
        rare = None if number % 3 else numbers[5:]
        rows.append({"label": f"c{number % 40}", "rare": rare, "photo": numbers[:5]})
    file.write_text("".join(json.dumps(row) + "\n" for row in rows))
    folder = tmp_path / "model"
    command("train", file, "--vector-column", "rare", "--vector-column", "photo", "--out", folder)
    recipe: dict = {}
    exec(examples("model-format.md")["Without rotamax"], recipe)
    model = recipe["load"](folder)
    printed = command("predict", folder, file, "--top", 3)["predictions"]
    for row, top in zip(rows[:50], printed, strict=False):
        expected = recipe["predict"](model, recipe["vector_features"](folder, row))
        for best in top:
            assert best["probability"] == pytest.approx(expected[best["label"]], abs=1e-5)


@pytest.mark.parametrize("is_loaded", [False, True])
def test_a_model_answers_after_its_folder_has_been_replaced(is_loaded, tmp_path):
    y = np.arange(400) % 40
    X, folder = np.eye(40)[y], tmp_path / "model"
    old = rotamax.train(X, y, out=folder)
    old = Model.load(folder) if is_loaded else old
    new = rotamax.train(X, (y + 1) % 40, out=folder)
    assert (old.evaluate(X, y)["top1"], new.evaluate(X, y)["top1"]) == (1, 0)
    assert not old.compare(new, X, y)["identical"]
    assert old.compact(tmp_path / "old.rmx").evaluate(X, y)["top1"] == 1


def test_many_models_do_not_use_up_the_open_files(tmp_path):
    rotamax.train(np.eye(2), [0, 1], out=tmp_path / "model")
    before = len(list(Path("/proc/self/fd").iterdir()))
    models = [Model.load(tmp_path / "model") for _ in range(600)]
    assert len(list(Path("/proc/self/fd").iterdir())) - before <= 256
    assert models[-1].evaluate(np.eye(2), [0, 1])["top1"] == 1


def test_numpy_alone_clamps_as_the_model_does(tmp_path):
    random = np.random.default_rng(1)
    X = random.normal(size=(3000, 6))
    y = (X @ random.normal(size=(6, 3)) + random.gumbel(size=(3000, 3))).argmax(axis=1)
    X[:, 4], X[:, 5] = 1e-6 * X[:, 4], 1 + 1e-2 * X[:, 5]
    fitted = rotamax.SoftmaxClassifier().fit(X, y)
    fitted.model_.save(tmp_path)
    recipe = {}
    exec(examples("model-format.md")["Without rotamax"], recipe)
    model, rows = recipe["load"](tmp_path), X[:4].copy()
    rows[0, 4], rows[1, 4], rows[2, 5], rows[3, 5] = 0.5, -999, 0, 7
    assert np.abs(fitted.decision_function(rows)).max() < 50
    for row, found in zip(rows, fitted.predict_proba(rows), strict=True):
        expected = recipe["predict"](model, dict(enumerate(row)))
        assert found == pytest.approx(list(expected.values()), abs=1e-4)


@pytest.mark.parametrize(("columns", "classes", "missing"), [(4, 3, 0), (6, 40, 0.1), (40, 5, 0)])
def test_numpy_alone_agrees_where_large_terms_cancel(
    columns: int, classes: int, missing: float, tmp_path: Path
) -> None:
    random = np.random.default_rng(1)
    X = random.normal(size=(3000, columns))
    scores = 2 * X @ random.normal(size=(columns, classes)) / columns**0.5
    X = (2000 + X) * (random.random(X.shape) >= missing)
    fitted = rotamax.SoftmaxClassifier().fit(
        X, (scores + random.gumbel(size=scores.shape)).argmax(1)
    )
    fitted.model_.save(tmp_path)
    recipe: dict = {}
    exec(examples("model-format.md")["Without rotamax"], recipe)
    model = recipe["load"](tmp_path)
    for row, found in zip(X[:50], fitted.predict_proba(X[:50]), strict=True):
        expected = recipe["predict"](model, dict(enumerate(row)))
        assert found == pytest.approx([expected[str(it)] for it in fitted.classes_], abs=1e-5)


def test_a_model_of_the_first_format_predicts_compares_and_starts_a_new_one():
    fixtures = Path(__file__).parents[2] / "crates/model/tests/format-1"
    old, rows = Model.load(fixtures / "numbers"), fixtures / "numbers.svm"
    recorded = json.loads((fixtures / "numbers.evaluated").read_text())
    assert old.fingerprint == recorded["fingerprint"]
    assert old.evaluate(rows)["top1"] == recorded["top1"]

    new = rotamax.train(rows, warm_start=old, epochs=1, step=1e-3, exact=True)
    assert new.evaluate(rows)["log_loss"] == pytest.approx(recorded["log_loss"], rel=0.01)
    assert "recipe" in [change["input"] for change in old.compare(new, rows)["differences"]]
    audit = subprocess.run([COMMAND, "audit", fixtures / "numbers", rows], capture_output=True)
    assert audit.returncode != 0 and b"655cc66" in audit.stderr


def test_it_says_what_the_command_says(catalogue, tmp_path):
    model = rotamax.train(catalogue.train, out=tmp_path / "model", **catalogue.OPTIONS)
    assert files(tmp_path / "model") == files(catalogue.model)
    printed = command("evaluate", catalogue.model, catalogue.test)
    assert model.evaluate(catalogue.test).items() <= printed.items()
    printed = command("predict", catalogue.model, catalogue.test)["predictions"]
    labels = [[best["label"] for best in row] for row in printed]
    assert model.predict(catalogue.X_test).labels.tolist() == labels

    other = rotamax.train(catalogue.train, out=tmp_path / "other", seed=1, **catalogue.OPTIONS)
    comparison = model.compare(other, catalogue.test)
    assert comparison == command("compare", tmp_path / "model", tmp_path / "other", catalogue.test)
    assert str(comparison).startswith("The models differ, because of a change of seed.")


def test_one_row_at_a_time_gives_the_same_bits(catalogue):
    model, X = Model.load(catalogue.model), catalogue.X_test[:20]
    together = model.predict(X)
    for row in range(20):
        for alone, expected in zip(model.predict(X[row]), together, strict=True):
            np.testing.assert_array_equal(alone[0], expected[row])


def test_a_text_model_takes_strings(tmp_path):
    (tmp_path / "titles.tsv").write_text("food\tHot dog\n" * 20 + "pets\tdog, hot\n" * 20)
    model = rotamax.train(tmp_path / "titles.tsv", ngrams=2)
    assert model.predict(["a HOT DOG", "my dog hot"], top=1).labels.tolist() == [["food"], ["pets"]]
    assert model.predict([], top=9).labels.shape == (0, 2)
    with pytest.raises(errors.BadInputError, match="reads text"):
        model.predict(np.eye(2))


def test_errors_keep_their_kinds(catalogue, tmp_path):
    (tmp_path / "broken.svm").write_text("a 1:1\nb 2:oops\n")
    with pytest.raises(errors.BadInputError, match=r"broken\.svm:2"):
        rotamax.train(tmp_path / "broken.svm")
    with pytest.raises(errors.BadInputError, match="unknown field `epoch`"):
        rotamax.train(catalogue.train, epoch=3)
    with pytest.raises(errors.NoCapacityError):
        Model.load(catalogue.model, memory="1MiB")

    shutil.copytree(catalogue.model, tmp_path / "model")
    (tmp_path / "model/weights/blocks-2.bin").write_bytes(b"junk")
    with pytest.raises(errors.DamagedError, match="blocks-2"):
        Model.load(tmp_path / "model").predict(catalogue.X_test)


@pytest.mark.parametrize(
    "y",
    [
        np.array([0, np.nan, 1]),
        ["a", np.nan, "b"],
        ["a", None, "b"],
        pd.Series(["a", None, "b"], dtype="string"),
        pd.Series(["a", None, "b"], dtype="category"),
    ],
)
def test_a_missing_label_is_not_a_class(y):
    with pytest.raises(errors.BadInputError, match="row 1: the row has no label"):
        rotamax.train(np.eye(3), y)


def test_a_model_works_after_a_fork(catalogue):
    model = rotamax.train(catalogue.X, catalogue.y, epochs=np.int64(1), threads=np.int64(2))
    expected = model.predict(catalogue.X).labels

    def check():
        assert (model.predict(catalogue.X).labels == expected).all()

    child = multiprocessing.get_context("fork").Process(target=check, daemon=True)
    child.start()
    child.join(120)
    assert child.exitcode == 0


def test_s3_is_read_on_both_sides_of_a_fork(monkeypatch):
    store = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    store.start()
    endpoint = f"http://127.0.0.1:{store.get_host_and_port()[1]}"
    keys = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
    for name, value in (keys | {"AWS_ENDPOINT_URL": endpoint, "NO_PROXY": "127.0.0.1"}).items():
        monkeypatch.setenv(name, value)
    s3 = boto3.client("s3", endpoint_url=endpoint)
    s3.create_bucket(Bucket="forked")
    s3.put_object(Bucket="forked", Key="rows.svm", Body=b"0 1:1\n1 2:1\n" * 50)
    expected = rotamax.train("s3://forked/rows.svm").fingerprint

    def check():
        assert rotamax.train("s3://forked/rows.svm").fingerprint == expected

    child = multiprocessing.get_context("fork").Process(target=check, daemon=True)
    child.start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0
    check()
    store.stop()


def test_it_warns_if_every_call_would_read_the_weights_again(tmp_path):
    rows = 20_000
    X, y = sparse.eye_array(rows, format="csr") + sparse.eye_array(rows, k=1), np.arange(rows) % 640
    rotamax.train(X, y, exact=True, epochs=1, out=tmp_path / "model")
    with pytest.warns(RuntimeWarning, match="every call will read"):
        for mebibytes in range(30, 60):
            with suppress(errors.NoCapacityError):
                Model.load(tmp_path / "model", memory=f"{mebibytes}MiB")
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        Model.load(tmp_path / "model")


def test_a_compact_file_is_a_model(catalogue, tmp_path):
    model = Model.load(catalogue.model)
    small = model.compact(tmp_path / "small")
    command("compact", catalogue.model, "--out", tmp_path / "same")
    assert (tmp_path / "small").read_bytes() == (tmp_path / "same").read_bytes()
    assert small.fingerprint == model.fingerprint and not model.compare(small)["identical"]
    before, after = model.evaluate(catalogue.test), small.evaluate(catalogue.test)
    assert after["log_loss"] == pytest.approx(before["log_loss"], abs=0.01)
    assert pickle.loads(pickle.dumps(small)).evaluate(catalogue.test) == after


def test_a_column_that_says_nothing_is_no_reason():
    random = np.random.default_rng(0)
    y = random.zipf(1.5, 6000) % 40
    rows = {
        "title": [f"a{k} b{k} c{k}" if random.random() < 0.8 else "plain" for k in y],
        "coin": random.choice(["heads", "tails"], len(y)).tolist(),
        "noise": random.integers(2, size=len(y)).tolist(),
    }
    columns = {"text_column": "title", "category_column": "coin", "number_column": "noise"}
    model = rotamax.train(rows, y, ngrams=1, **columns)
    row = {"title": "a5 b5 c5", "coin": "heads", "noise": 1}
    with pytest.raises(ValueError, match="coin"):
        model.explain([{"title": "a5", "cion": "heads", "noise": 1}])
    [answer] = model.explain([row])
    sizes = {it["feature"].split()[0]: abs(it["contribution"]) for it in answer["explanation"]}
    assert max(sizes.get("coin", 0), sizes.get("noise", 0)) < 0.25 * sizes["a5"]


def test_explanations_and_figures_for_each_class(tmp_path):
    (tmp_path / "train.tsv").write_text("food\thot soup\n" * 20 + "<pets>\thot dog\n" * 20)
    (tmp_path / "test.tsv").write_text("food\tsoup\nfood\tdog\n<pets>\tdog\n")
    model = rotamax.train(tmp_path / "train.tsv")
    [row] = model.explain(["a hot dog"], features=1)
    [reason] = row["explanation"]
    assert row["label"] == "<pets>" and "dog" in reason["feature"] and reason["contribution"] > 0
    food, pets = model.evaluate_per_class(tmp_path / "test.tsv")
    assert (food["recall"], food["precision"], pets["recall"], pets["precision"]) == (
        0.5,
        1,
        1,
        0.5,
    )
    assert food["confused_with"] == [{"label": "<pets>", "rows": 1}]

    html = model._repr_html_()
    assert model.fingerprint in html and "&lt;pets&gt;" in html and "<pets>" not in html
    html = model.compare(model, tmp_path / "test.tsv")._repr_html_()
    assert html.startswith("<iframe") and "identical" in html and "<style>" not in html


def test_a_warm_start_refuses_a_folder_that_holds_another_model_now(catalogue, tmp_path):
    job = {"data": catalogue.train, "epochs": 1, "out": tmp_path / "model"}
    parent = rotamax.train(**job)
    child = rotamax.train(warm_start=parent, **job)
    with pytest.raises(errors.BadInputError, match=f"starts from model {parent.fingerprint[:8]}"):
        rotamax.train(warm_start=parent, **job)
    assert Model.load(tmp_path / "model").fingerprint == child.fingerprint


def test_a_loaded_compact_file_may_be_overwritten(catalogue, tmp_path):
    Model.load(catalogue.model).compact(tmp_path / "model.rmx")
    model = Model.load(tmp_path / "model.rmx")
    before = model.predict(catalogue.X_test)
    with (tmp_path / "model.rmx").open("r+b") as file:
        file.write(bytes((tmp_path / "model.rmx").stat().st_size))
    assert np.array_equal(model.predict(catalogue.X_test).labels, before.labels)


def test_no_output_replaces_the_model_that_it_is_made_from(catalogue, tmp_path):
    model = Model.load(shutil.copytree(catalogue.model, tmp_path / "model"))
    model.save(tmp_path / "model")
    model.compact(tmp_path / "model.rmx")
    for write in [
        lambda: model.save(tmp_path / "model", normalizers=False),
        lambda: model.save(tmp_path / "model/copy"),
        lambda: model.compact(tmp_path / "model/model.rmx"),
        lambda: Model.load(tmp_path / "model.rmx").compact(tmp_path / "model.rmx"),
    ]:
        with pytest.raises(errors.BadInputError, match="is being read"):
            write()


def test_an_exact_job_that_ends_far_from_its_optimum_warns() -> None:
    draw = np.random.default_rng(0)
    labels = draw.integers(20, size=2000)
    detail = draw.normal(size=(20, 8))[labels] + 0.3 * draw.normal(size=(2000, 8))
    readings = detail + 60 * draw.normal(size=(2000, 1))
    with pytest.warns(UserWarning, match="far from its optimum"):
        rotamax.train(readings, labels, exact=True, C=1, epochs=5, threads=1)
