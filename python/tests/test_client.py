import inspect
import multiprocessing
import os
import re
import resource
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
from conftest import COMMAND, command, eventually, examples, files
from scipy import sparse
from sklearn.datasets import dump_svmlight_file
from sklearn.model_selection import cross_val_score

import rotamax
from rotamax import Client, Model, SoftmaxClassifier, errors

ENDLESS = 20_000


@pytest.fixture
def client(cluster):
    client = Client(cluster)
    yield client
    for job in client.jobs():
        client.delete(job)


def ctrl_c_once(condition):
    def interrupt():
        try:
            eventually(condition)
        finally:
            os.kill(os.getpid(), signal.SIGINT)

    return ThreadPoolExecutor(1).submit(interrupt)


def test_a_cluster_gives_the_same_files_and_answers(client, catalogue, tmp_path, capsys):
    job = client.wait(client.submit(catalogue.train, name="weekly", **catalogue.OPTIONS))
    assert (job.state, job.name, job.fingerprint) == ("done", "weekly", catalogue.fingerprint)
    assert "epoch 3 of 3" in capsys.readouterr().err

    remote, local = client.model(job), Model.load(catalogue.model)
    for there, here in zip(*(m.predict(catalogue.X_test) for m in (remote, local)), strict=True):
        np.testing.assert_array_equal(there, here)
    assert remote.evaluate(catalogue.test) == local.evaluate(catalogue.test)
    assert remote.compare(local)["identical"]
    client.export(job, tmp_path / "model")
    assert files(tmp_path / "model") == files(catalogue.model)


def test_nodes_can_read_the_files_themselves(client, catalogue, monkeypatch):
    monkeypatch.chdir(catalogue.train.parent)
    job = client.submit("train", shared=True, keep_epochs=True, **catalogue.OPTIONS)
    assert client.wait(job, progress=False).fingerprint == catalogue.fingerprint
    assert client.model(job, epoch=1).epoch == 1


def test_a_shared_path_that_climbs_out_of_a_link_means_what_it_does_to_train(client, tmp_path):
    (tmp_path / "week" / "scripts").mkdir(parents=True)
    (tmp_path / "current").symlink_to("week/scripts")
    (tmp_path / "week" / "rows.svm").write_text("a 1:1\nb 2:1\n")
    (tmp_path / "rows.svm").write_text("c 1:1\nd 2:1\n")
    for path in tmp_path / "current/../rows.svm", tmp_path / "week/../rows.svm":
        job = client.submit(path, shared=True, wait=True)
        assert job.fingerprint == rotamax.train(path).fingerprint


def test_a_warm_start_has_the_same_bits_there(client, catalogue):
    parent = client.wait(client.submit(catalogue.train, **catalogue.OPTIONS))
    there = client.wait(client.submit(catalogue.test, warm_start=parent, new_rows="add", epochs=2))
    here = rotamax.train(
        catalogue.test, warm_start=Model.load(catalogue.model), new_rows="add", epochs=2
    )
    assert (
        there.fingerprint == here.fingerprint != rotamax.train(catalogue.test, epochs=2).fingerprint
    )


def test_a_warm_start_from_a_folder_has_the_same_bits_there(client, catalogue, tmp_path):
    parent = Model.load(catalogue.model)
    here = rotamax.train(catalogue.test, warm_start=parent, new_rows="add", epochs=2)
    there = client.submit(
        catalogue.test, warm_start=parent, new_rows="add", validation=catalogue.test, epochs=2
    )
    there = client.wait(there, progress=False)
    assert there.fingerprint == here.fingerprint and "top1" in there.validation
    assert there.validation.items() <= here.evaluate(catalogue.test).items()
    with pytest.raises(errors.BadInputError, match="not a model"):
        client.submit(catalogue.test, warm_start=parent.compact(tmp_path / "small"))


def test_a_warm_start_there_has_its_parents_names_and_its_data_has_none(client, tmp_path):
    X = np.random.default_rng(0).normal(size=(600, 4)).astype(np.float32)
    y, frame, file = X.argmax(axis=1), pd.DataFrame(X, columns=list("abcd")), tmp_path / "rows.svm"
    backwards = frame[list("dcba")]
    dump_svmlight_file(X, y, str(file))
    parent, parent_here = client.submit(frame, y, wait=True), rotamax.train(frame, y)
    here = rotamax.train(file, warm_start=parent_here, out=tmp_path / "here")
    child = client.submit(file, warm_start=parent, wait=True)
    cold = client.submit(data_of=child, wait=True)
    assert cold.fingerprint == rotamax.train(file).fingerprint
    again = client.submit(data_of=cold, warm_start=parent_here, wait=True)
    assert child.fingerprint == again.fingerprint == here.fingerprint
    grandchild = client.submit(file, warm_start=child, wait=True)
    assert grandchild.fingerprint == rotamax.train(file, warm_start=here).fingerprint
    for model in map(client.model, (child, grandchild)):
        assert model.evaluate(backwards, y)["top1"] == model.evaluate(X, y)["top1"] > 0.8
    client.model(child).save(tmp_path / "there")
    command("audit", tmp_path / "there", file, "--warm-start", parent_here._folder)

    held_out = {"validation": backwards, "validation_y": y, "warm_start": parent, "wait": True}
    assert client.submit(np.where(X > 0.3, X, 0), y, **held_out).validation["top1"] > 0.8
    narrower = client.model(client.submit(X[:, :3], y, warm_start=parent, wait=True))
    with pytest.raises(errors.BadInputError, match="started from one that had"):
        narrower.predict(frame[list("cba")])


def test_submit_has_every_option_of_the_command(client, catalogue, tmp_path):
    usage = subprocess.run([COMMAND, "submit", "--help"], capture_output=True, text=True).stdout
    flags = {flag.replace("-", "_") for flag in re.findall(r"^ +(?:-\w, )?--([\w-]+)", usage, re.M)}
    with pytest.raises(rotamax.errors.BadInputError) as refusal:
        client.submit(catalogue.train, no_such_option=1)
    keys = {
        *re.findall(r"`(\w+)`", str(refusal.value)),
        *inspect.signature(client.submit).parameters,
    }
    assert len(flags) > 30
    assert flags - keys == {"cluster", "help", "json", "label_weight"}
    assert "label_weights" in keys

    (tmp_path / "job.toml").write_text("epochs = 9\nC = 5.0\n")
    options = {"config": tmp_path / "job.toml", "epochs": 3, "keep_epochs": True, "wait": True}
    first = client.submit(catalogue.train, name="monday", key="k", **options)
    assert first.fingerprint == catalogue.fingerprint
    assert client.submit(catalogue.train, name="monday", key="k", **options).id == first.id
    assert client.model("monday@2").fingerprint == first.epochs[1]["fingerprint"]
    second = client.submit(data_of="monday", warm_start="monday@2", epochs=1, wait=True)
    assert client.model(second).config["parent"] == first.epochs[1]["fingerprint"]
    for wrong, complaint in [
        ({"data": catalogue.train, "classes": 3}, "classes"),
        ({"data": catalogue.train, "local_parts": 1}, "repeated|data roots"),
        ({"data": catalogue.train, "data_of": first}, "either the data or data_of"),
        ({"data_of": first, "min_count": 3}, "cannot apply with --data-of"),
    ]:
        with pytest.raises(rotamax.errors.BadInputError, match=complaint):
            client.submit(**wrong)
    client.delete(first)
    client.delete(second)


def test_the_estimator_has_the_same_bits_there(client, catalogue):
    # Enough non-zeros to be sent in several parts.
    X, y = sparse.vstack([catalogue.X] * 20), np.tile(catalogue.y, 20).astype(str)
    weights = np.random.default_rng(0).random(len(y))
    here, there = (
        SoftmaxClassifier(epochs=2, class_weight="balanced", cluster=where).fit(X, y, weights)
        for where in (None, client.path)
    )
    assert there.fingerprint_ == here.fingerprint_
    assert client.jobs() == []

    weights[-1] = -1
    with pytest.raises(errors.BadInputError, match=f"row {len(y) - 1}:"):
        there.fit(X, y, weights)


@pytest.mark.parametrize(
    ("owner", "step", "failure"),
    [
        (Model, "save", errors.IoError("No space left on device")),
        (Model, "_load_whole", OSError("Too many open files")),
        (Client, "wait", errors.UnavailableError("the cluster does not answer")),
    ],
)
def test_the_estimator_keeps_a_job_whose_model_it_could_not_fetch(
    client, catalogue, monkeypatch, owner, step, failure
):
    def fail(*_, **__):
        raise failure

    estimator = SoftmaxClassifier(cluster=client, **catalogue.OPTIONS)
    with monkeypatch.context() as patch, pytest.raises(type(failure), match=str(failure)) as raised:
        patch.setattr(owner, step, fail)
        estimator.fit(catalogue.X, catalogue.y)
    [job] = client.jobs()
    assert f"client.export({job.id}, folder)" in str(raised.value)
    assert client.wait(job, progress=False).fingerprint == catalogue.fingerprint


def test_cross_validation_in_other_processes(client, catalogue):
    X, y = catalogue.X, catalogue.y % 3
    here = cross_val_score(SoftmaxClassifier(epochs=2), X, y, cv=2)
    there = cross_val_score(SoftmaxClassifier(epochs=2, cluster=client), X, y, cv=2, n_jobs=2)
    assert list(there) == list(here)


def test_errors_keep_their_kinds_across_the_network(client, tmp_path):
    with pytest.raises(errors.NotFoundError):
        client.status(10**6)
    (tmp_path / "broken.svm").write_text("a 1:1\nb 2:oops\n")
    with pytest.raises(errors.BadInputError, match=r"broken\.svm:2"):
        client.submit(tmp_path / "broken.svm")
    wide = sparse.csr_array((np.ones(1_800_000), np.arange(1_800_000), np.arange(601) * 3000))
    with pytest.raises(errors.NoCapacityError):
        client.submit(wide, np.arange(600), exact=True)


def test_ctrl_c_ends_a_wait_and_not_the_job(client, catalogue):
    job = client.submit(catalogue.train, epochs=ENDLESS)
    with pytest.raises(KeyboardInterrupt):
        interrupter = ctrl_c_once(lambda: client.status(job).committed_epoch > 1)
        client.wait(job)
    interrupter.result()
    assert client.status(job).state == "training"
    client.cancel(job)
    with pytest.raises(errors.CancelledError):
        client.wait(job)


def test_ctrl_c_in_fit_takes_its_job_away(client, catalogue):
    with pytest.raises(KeyboardInterrupt):
        interrupter = ctrl_c_once(lambda: any(job.committed_epoch for job in client.jobs()))
        SoftmaxClassifier(epochs=ENDLESS, cluster=client).fit(catalogue.X, catalogue.y)
    interrupter.result()
    assert client.jobs() == []


def test_the_examples_in_the_documentation(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("ROTAMAX_CLUSTER", str(client.path))
    shape = "--rows=5000", "--features=1000", "--classes=50"
    command("synth", *shape, "--out=catalogue")
    namespace = {}
    for title, code in examples("python.md").items():
        exec(compile(code, title, "exec"), namespace)
    assert (tmp_path / "this-week/manifest.json").exists()


def test_a_cluster_model_works_on_both_sides_of_a_fork(client, catalogue):
    job = client.wait(client.submit(catalogue.train, **catalogue.OPTIONS), progress=False)
    model = client.model(job)
    expected = model.predict(catalogue.X_test).labels

    def check():
        assert (model.predict(catalogue.X_test).labels == expected).all()
        assert client.status(job).state == "done"

    child = multiprocessing.get_context("fork").Process(target=check, daemon=True)
    child.start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0
    check()


def test_validation_rows_can_be_in_memory(client, catalogue):
    frame = {"kind": ["cup", "toy"] * 9, "title": ["red mug", "red kite"] * 9, "size": range(18)}
    columns = {"label_column": "kind", "text_column": "title", "number_column": "size"}
    held_out = {name: column[:5] for name, column in frame.items()}
    first = client.submit(frame, validation=held_out, wait=True, **columns)
    again = client.submit(data_of=first, validation=held_out, seed=3, wait=True)
    for job in first, again:
        assert job.validation["rows"] == 5
        assert job.validation.items() <= client.model(job).evaluate(held_out).items()
    for X, y in (frame["title"], frame["kind"]), (catalogue.X, catalogue.y):
        job = client.submit(X, y, validation=X[:9], validation_y=y[:9], epochs=1, wait=True)
        assert job.validation["rows"] == 9
        assert job.validation.items() <= client.model(job).evaluate(X[:9], y[:9]).items()


def test_bad_rows_are_skipped_here_and_there(client):
    frame = {"title": ["red mug", "red kite"] * 9, "price": [1, "free", *range(16)]}
    labels = ["cup", "toy", None, "toy"] + ["cup", "toy"] * 7
    options = {"text_column": "title", "number_column": "price", "max_bad_rows": 2}
    listed = (
        "skipped: 2\nrow 1: column `price`: `free` is not a number\nrow 2: the row has no label"
    )
    with pytest.warns(UserWarning, match=listed):
        here = rotamax.train(frame, labels, **options)
    with pytest.warns(UserWarning, match=listed):
        there = client.submit(frame, labels, wait=True, **options)
    assert (there.fingerprint, there.bad_rows) == (here.fingerprint, 2)
    with pytest.raises(errors.BadInputError, match="row 2: .* --max-bad-rows 1 allows"):
        rotamax.train(frame, labels, **options | {"max_bad_rows": 1})


def test_a_change_that_no_node_can_save_comes_with_a_warning(tmp_path, catalogue):
    try:
        command("cluster", "up", "--dir", tmp_path, "--nodes", 2, "--memory", "128MiB")
        client = Client(tmp_path)
        job = client.submit(catalogue.train, epochs=1, wait=True).id
        for node in client.nodes():
            resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, (0, 0))
        with pytest.warns(UserWarning, match="no node could save it"):
            assert client.keep(job).kept
        delete = [COMMAND, "delete", str(job), "--cluster", tmp_path]
        said = subprocess.run(delete, capture_output=True, text=True, check=True).stderr
        assert "no node could save it" in said
    finally:
        command("cluster", "down", "--cluster", tmp_path)


def test_a_job_keeps_its_options_times_and_validation(client, catalogue):
    job = client.submit(catalogue.train, name="<b>", validation=catalogue.test, epochs=2, C=3)
    job = client.wait(job, progress=False)
    evaluated = client.model(job).evaluate(catalogue.test)
    assert "top1" in job.validation and job.validation.items() <= evaluated.items()
    assert job.options == {"C": 3, "epochs": 2}
    assert job.submitted_at <= job.ended_at
    html = job._repr_html_()
    assert f"{job.validation['top1']:.2%}" in html and "&lt;b&gt;" in html


@pytest.mark.parametrize("form", ["libsvm", "tsv"])
def test_held_out_rows_in_memory_are_not_read_in_the_format_of_the_files(client, form, tmp_path):
    y = np.arange(60) % 3
    texts = [f"word{label}" for label in y]
    cells, rows = (texts, texts) if form == "tsv" else ([f"{it}:1" for it in y], np.eye(3)[y])
    path = tmp_path / "rows"
    path.write_text("".join(f"{label}\t{cell}\n" for label, cell in zip(y, cells, strict=True)))
    job = client.submit(path, format=form, validation=rows, validation_y=y, wait=True)
    assert job.validation["top1"] == 1


def test_a_repeated_key_does_not_need_the_parent(client, cluster, catalogue):
    parent = client.submit(catalogue.train, epochs=1, wait=True).id
    options = {"warm_start": parent, "epochs": 1, "wait": True}
    job = client.submit(catalogue.train, key="again", **options).id
    twin = client.submit(data_of=parent, key="twin", **options).id
    client.delete(parent)
    assert client.submit(catalogue.train, key="again", **options).id == job
    assert client.submit(data_of=parent, key="twin", **options).id == twin
    repeat = ["submit", "--cluster", cluster, "--key", "again", "--epochs", 1]
    assert command(*repeat, catalogue.train, "--warm-start", parent)["job"] == job


@pytest.mark.parametrize("form", ["matrix", "frame", "texts"])
def test_a_key_is_refused_for_other_rows_in_memory(client, form):
    def submit(last_label, **options):
        y = ["cups", "spades"] * 20 + [last_label]
        texts = ["red cup", "steel spade"] * 20 + ["old thing"]
        X, columns = {
            "matrix": (np.eye(41, 3), {}),
            "frame": (pd.DataFrame({"title": texts}), {"text_column": ["title"]}),
            "texts": (texts, {}),
        }[form]
        held_out = {"validation": X, "validation_y": y}
        return client.submit(X, y, key=form, **columns, **held_out, **{"epochs": 1} | options).id

    job = submit("cups")
    assert submit("cups") == job
    for other in lambda: submit("spades"), lambda: submit("cups", epochs=2):
        with pytest.raises(errors.BadInputError, match=f"the key belongs to job {job}"):
            other()


def test_validation_may_be_a_list_of_dictionaries(client):
    rows = [{"text": "red cup", "label": "cups"}, {"text": "steel spade", "label": "spades"}] * 20
    assert client.submit(rows, validation=rows, epochs=1, wait=True).validation["rows"] == 40
