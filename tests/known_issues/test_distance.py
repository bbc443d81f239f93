"""An `--exact` job that ends 5% or more from its optimum says so."""

from . import known_issue, symptom
from .clusters import run, synth


@known_issue("sparse-exact-job-seems-near-its-optimum")
def test_a_job_of_rare_features_says_that_it_is_far() -> None:
    rows = synth("data", 30_000, 50_000, 15)
    job = ["train", rows, "--exact", "--threads", 1]
    stated = run(*job, "--epochs", 2, "--out", "short")["findings"]["distance_from_optimum"]
    run(*job, "--epochs", 40, "--out", "long")
    short, long = (run("evaluate", model, rows)["objective"] for model in ("short", "long"))
    distance = 1 - long / short
    assert distance > 0.1
    symptom(stated < 0.05, f"it is at least {distance:.0%} from its optimum, and says {stated:.0%}")
