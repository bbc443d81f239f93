"""Open bugs that are what is left of others: the fix covers the usual case, but not these."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from sklearn.datasets import dump_svmlight_file

import rotamax

from . import known_issue, symptom
from .clusters import LIMIT_SECONDS, PROGRAM, attempt, run, write_table


@known_issue("first-loss-is-low-on-rows-of-another-scale")
def test_first_loss_is_low_on_rows_of_another_scale():
    random = np.random.default_rng(1)
    weights = random.normal(size=(20, 70))
    for name, strength, unit in [("old.svm", 8, 1), ("new.svm", 1, 0.1)]:
        x = random.normal(size=(5000, 20))
        y = (x @ weights * strength + random.gumbel(size=(5000, 70))).argmax(axis=1)
        dump_svmlight_file(x * unit, y, name)
    options = ["--exact", "--threads", 2]
    run("train", "old.svm", *options, "-C", 1e4, "--epochs", 40, "--out", "parent")
    true = run("evaluate", "parent", "new.svm")["log_loss"]
    report = run("train", "new.svm", *options, "--warm-start", "parent", "--no-save")
    first = report["epochs"][0]["loss"]
    symptom(first < 0.9 * true, f"the first loss is {first:.2f}, and the parent's is {true:.2f}")


@known_issue("gate-passes-on-mostly-unknown-text")
def test_gate_passes_on_mostly_unknown_text():
    for name, shift in [("good", 0), ("bad", 1)]:
        rows = ((f"c{(row + shift) % 10}", f"w{row % 10} item") for row in range(2000))
        write_table(f"{name}.csv", "label,text", rows)
        run("train", f"{name}.csv", "--out", name)
    gate = ["compare", "good", "bad", "--fail-if-worse"]
    assert attempt(*gate, "good.csv").status != 0

    # A broken export has put ids in the place of the text.
    ids = np.random.default_rng(1).integers(10**9, size=4000)
    write_table("ids.csv", "label,text", ((f"c{row % 10}", id) for row, id in enumerate(ids)))
    outcome = attempt(*gate, "ids.csv")
    symptom(outcome.status == 0, "a model that is always wrong passes")


@known_issue("stray-quote-swallows-a-few-rows")
@pytest.mark.parametrize(("swallowed", "label"), [(5, "cups"), (50, "pans")])
def test_stray_quote_swallows_a_few_rows(swallowed, label):
    rows = [(["cups", "pans"][row % 2], f"item {row}") for row in range(200)]
    rows[100:100] = [
        ("cups", '"best cup'),
        *[(label, "another item")] * swallowed,
        (label, 'a width of 12"'),
    ]
    write_table("rows.csv", "label,text", rows)
    outcome = attempt("train", "rows.csv", "--out", "model")
    read = run("evaluate", "model", "rows.csv")["rows"] if outcome.status == 0 else len(rows)
    symptom(read < len(rows), f"{read} of {len(rows)} rows are read")


def _classes(model: str) -> set[str]:
    return set(json.loads(Path(model, "labels.json").read_text()))


@known_issue("unusual-tsv-header-becomes-a-class")
def test_unusual_tsv_header_becomes_a_class():
    lines = [f"c{row % 2}\tw{row % 2} item\n" for row in range(200)]
    Path("rows.tsv").write_text("".join(["aisle\twording\n", *lines]))
    outcome = attempt("train", "rows.tsv", "--out", "model")
    symptom(outcome.status == 0 and "aisle" in _classes("model"), "the header is a class")


@known_issue("plain-lines-model-answers-a-header")
def test_plain_lines_model_answers_a_header():
    Path("rows.tsv").write_text("".join(f"c{row % 2}\tw{row % 2} item\n" for row in range(200)))
    run("train", "rows.tsv", "--out", "model", "--threads", 1)
    Path("query.tsv").write_text("uid\ttext\n1\tw0 item\n2\tw1 item\n3\tw0 item\n")
    answers = len(run("predict", "model", "query.tsv")["predictions"])
    symptom(answers != 3, f"3 rows got {answers} answers")


def _bytes_read(pid: int) -> int:
    return int(re.findall(r"rchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[0])


@known_issue("overwrite-that-keeps-the-time-goes-unnoticed")
def test_overwrite_that_keeps_the_time_goes_unnoticed():
    def version(name: str) -> bytes:
        """The versions differ in ten rows, none of which is in the samples that are compared."""
        same = b"same\t" + b"cup " * 250 + b"\n"
        parts = (f"{name}\tred cup\n".encode() + same * 2000 for _ in range(10))
        return same * 100 + b"".join(parts)

    path, old, new = Path("rows.tsv"), version("old"), version("new")
    command = [PROGRAM, "train", path, "--out", "model", "--epochs", "1", "--threads", "1"]
    # The pause may come too late on a busy machine, and then the model is of the old version.
    for _ in range(30):
        path.write_bytes(old)
        before = path.stat()
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            # The file is read twice, and the rows come from the second reading.
            while process.poll() is None and _bytes_read(process.pid) < 1.25 * len(old):
                pass
            process.send_signal(signal.SIGSTOP)
            try:
                with path.open("r+b") as file:
                    file.write(new)
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
            finally:
                process.send_signal(signal.SIGCONT)
        classes = _classes("model") if process.returncode == 0 else set()
        if classes != {"same", "old"}:
            break
    symptom({"old", "new"} <= classes, f"the classes are {sorted(classes)}")


@known_issue("sorted-frame-is-read-by-position")
def test_sorted_frame_is_read_by_position():
    x = np.random.default_rng(1).normal(size=(400, 4))
    frame, y = pd.DataFrame(x, columns=[3, 2, 1, 0]), x.argmax(axis=1)
    model = rotamax.train(frame, y, feature_names=list("abcd"))
    right = model.predict(x, top=1).labels.tolist()
    try:
        answers = model.predict(frame.sort_index(axis="columns"), top=1).labels.tolist()
    except rotamax.errors.BadInputError:
        answers = right
    symptom(answers != right, "the same frame gets other answers once its columns are sorted")


@known_issue("users-file-with-a-models-name-is-deleted")
def test_users_file_with_a_models_name_is_deleted(rows):
    run("train", rows, "--out", "model")
    mine = Path("model/weights/blocks-77.bin")
    assert not mine.exists()
    mine.write_text("mine")
    attempt("train", rows, "--out", "model")
    symptom(not mine.exists(), f"{mine} is gone")


@known_issue("shared-path-reveals-outside-folders")
def test_shared_path_reveals_outside_folders(local_cluster, folder, rows):
    root = rows.parent
    cluster = local_cluster(options=["--data-root", root])
    (folder / "present").mkdir()
    (root / "link").symlink_to(root)

    def status(name: str) -> int:
        path = f"{root}/link/../{name}/../{root.name}/test.svm"
        return cluster.attempt("submit", path, "--shared", "--epochs", 1, "--wait").status

    present, absent = status("present"), status("absent")
    assert absent != 0
    symptom(present != absent, f"the status is {present} if the folder exists, and else {absent}")


@known_issue("train-panics-without-proc")
def test_train_panics_without_proc(rows):
    hide_proc = 'mount -t tmpfs none /proc && exec "$@"'
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    without_proc = ["unshare", *as_root, "--mount", "sh", "-c", hide_proc, "sh"]
    subprocess.run([*without_proc, PROGRAM, "--version"], check=True)
    command = [*without_proc, PROGRAM, "train", rows, "--no-save"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=LIMIT_SECONDS)
    symptom("panicked" in done.stderr, f"status {done.returncode}: {done.stderr}")
