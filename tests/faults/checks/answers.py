"""Promises 2 and 4: every commit and answer is the reference's, at the epoch that it names."""

from ..datasets import REPORT_FIELDS
from .run import Run

_FAR = "--exact has ended far from its optimum"


def _reference(run: Run, job: int, epoch: int) -> dict:
    submit = run.jobs[job].submit if job in run.jobs else None
    return run.references.get((submit and submit["spec"], "train", None, epoch), {})


def _covered(shards: list[dict]) -> list[int]:
    return sorted(b for s in shards for b in range(s["blocks"]["start"], s["blocks"]["end"]))


def commits_equal_the_reference(run: Run):
    for job in run.jobs.values():
        for epoch, commit in job.commits.items():
            reference = _reference(run, job.number, epoch)
            everything = list(range(reference.get("example_blocks", 0)))
            if any(_covered(shards) != everything for shards in commit.normalizers.values()):
                yield f"job {job.number}'s epoch {epoch} lacks normalizers, or has some twice"
            found = {
                "fingerprint": commit.summary["fingerprint"],
                "loss": commit.summary["loss"],
                "blocks": [block["object"]["digest"] for block in commit.blocks],
            }
            if wrong := [key for key in found if found[key] != reference.get(key)]:
                yield f"job {job.number}'s epoch {epoch} differs from the reference in {wrong}"


def answers_equal_the_reference(run: Run):
    for call, job, view in run.views():
        epoch = view["committed_epoch"]
        reference = _reference(run, job, epoch)
        found = (view.get("fingerprint"), view["losses"][-1:])
        if epoch and found != (reference.get("fingerprint"), [reference.get("loss")]):
            yield f"{call['op']} at {call['t']:.3f} misreported epoch {epoch} of job {job}"
    for call in run.answers():
        answer = call["answer"]
        reference = run.references.get(
            (call["spec"], call["op"], call.get("query"), answer["epoch"])
        )
        if call["asked_epoch"] not in (None, answer["epoch"]):
            yield f"{call['args']} at {call['t']:.3f} was answered from epoch {answer['epoch']}"
        elif not reference or any(answer[key] != reference[key] for key in answer):
            yield f"{call['args']} at {call['t']:.3f} is not the reference's at {answer['epoch']}"


def reports_equal_the_reference(run: Run):
    """The same rows are skipped, the same features are chosen, and the same warnings are given."""
    for call, job, view in run.views():
        # `jobs` leaves the details out. The others have them once the data has been read.
        if call["op"] == "jobs" or not (view["committed_epoch"] or view["state"] == "training"):
            continue
        submit = run.jobs[job].submit if job in run.jobs else None
        reference = run.references.get((submit and submit["spec"], "read", None, 0), {})
        awaits_distance = view["state"] != "done" or view["awaits_model"]
        if awaits_distance and view["findings"]["distance_from_optimum"] is None:
            # That distance is measured on the finished model, and `wait` waits for it.
            known = [it for it in reference.get("warnings") or [] if _FAR not in it]
            reference = reference | {"warnings": known}
        for field in REPORT_FIELDS:
            if (found := view.get(field) or None) != (reference.get(field) or None):
                yield f"{call['op']} at {call['t']:.3f} gave job {job} the {field} {found}"


def validations_equal_the_reference(run: Run):
    """A job with `--validation` ends with the figures that `evaluate` gives for the reference."""
    for call, number, view in run.views():
        job, found = run.jobs.get(number), view.get("validation")
        if not (job and job.option("--validation")):
            continue
        what = f"{call['op']} at {call['t']:.3f} gave job {number} the validation {found}"
        if isinstance(found, dict):
            key = job.spec.name, "validate", None, job.spec.last_epoch
            figures, reference = found.get("done", {}), run.references.get(key, {})
            if "log_loss" not in figures or not figures.items() <= reference.items():
                yield what
        elif call["t"] > run.settled_at and view["state"] == "done":
            yield what
