"""What every kind of bucket must do."""

from concurrent.futures import ThreadPoolExecutor

from bed import Cluster, ask, attempt, bug
from buckets_bed import fingerprint_at

SIZE = "--rows", 20_000, "--features", 500, "--classes", 40


def check(holds, what):
    if not holds:
        bug(what)


def use_everything(root, alias):
    """Keeps data, models, a run's state and answers under `root`, which `alias` names too."""
    for out in ("data", f"{root}/a b%20c"):
        ask("synth", *SIZE, "--out", out)
    data, model = f"{alias}/a b%20c/train", f"{root}/model"
    for epochs in (1, 2):
        expected = ask("train", "data/train", "--epochs", epochs, "--no-save")["fingerprint"]
        ask("train", data, "--epochs", epochs, "--out", model)
        check(fingerprint_at(f"{alias}/model") == expected, f"{model} is not the disk's model")
    for _ in range(2):
        ask("compact", model, "--out", f"{root}/small.rmx")
    check(fingerprint_at(f"{root}/small.rmx"), "the compact file does not open")
    refusal = attempt("train", data, "--out", f"{root}/a b%20c/train/model")
    check("which is being read" in refusal.said, f"an alias hides an input: {refusal.said}")
    missing = attempt("train", f"{root}/nothing", "--no-save")
    check(missing.status == 2 and "no data files" in missing.said, missing.said)

    words = ["run", data, "--epochs", 2, "--state", f"{root}/state", "--out", model, "--nodes", 3]
    words += ["--memory", "256MiB", "--threads", 1, "--listen", "127.0.0.1:0"]
    with ThreadPoolExecutor(3) as pool:
        runs = list(pool.map(lambda _: ask(*words)["fingerprint"], range(3)))
    check(runs == [expected] * 3, f"the run gave {runs}")

    cluster = Cluster(2, "--archive", f"{root}/archive")
    job = ask("submit", data, "--shared", "--epochs", 2, "--wait")
    check(job["fingerprint"] == expected, "the cluster gave another model")
    answers = ask("predict", job["job"], data, "--shared", "--out", f"{root}/answers")
    check(answers["rows"] == 20_000, f"the answers are {answers}")
    columns = "--label-column", "label", "--number-column", "probability"
    again = ask("train", f"{root}/answers", *columns, "--epochs", 1, "--no-save")
    check(again["rows"] == 20_000, f"the answers' parts have {again['rows']} rows")
    cluster.down()
