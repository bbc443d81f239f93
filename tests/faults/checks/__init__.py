"""Compares a record with the promises. It relies on the user documents, and not on the code."""

from collections import Counter

from ..datasets import FORM_NAMES
from . import answers, counter, jobs, saved, writers
from .run import Run

CHECKS = [
    counter.etcd_has_one_history,
    counter.counter_rises_by_whole_commits,
    counter.commits_are_final,
    counter.counter_never_goes_back_for_observers,
    saved.saved_means_two_machines,
    saved.lost_copies_are_made_again,
    writers.only_the_leader_writes,
    writers.one_writer_and_none_after_its_fence,
    answers.commits_equal_the_reference,
    answers.answers_equal_the_reference,
    answers.reports_equal_the_reference,
    answers.validations_equal_the_reference,
    jobs.accepted_jobs_are_never_lost,
    jobs.one_key_gives_one_job,
    jobs.jobs_finish_and_can_be_read,
    jobs.failures_are_as_documented,
    jobs.nothing_hangs_or_crashes,
    jobs.memory_stays_within_budget,
    jobs.expectations_were_met,
]


def violations(run: Run) -> dict[str, list[str]]:
    """Runs every check, and returns the findings of those that found something."""
    found = {check.__name__: list(check(run)) for check in CHECKS}
    return {name: each for name, each in found.items() if each}


def totals(run: Run) -> Counter:
    """Counts what the record holds, so that a reader can judge how much a pass shows."""
    return Counter(
        faults=len(run.of("fault")),
        jobs=len(run.jobs),
        terms=len({revision.term for revision in run.revisions} - {None}),
        commits=sum(len(job.commits) for job in run.jobs.values()),
        parts=sum(it["step"] == "accept" and it["part"] is not None for it in run.of("step")),
        calls=len(run.of("call")),
        answers=sum("sha256" in (call["answer"] or {}) for call in run.of("call")),
        copies=len(run.of("copy")),
    )


def coverage(run: Run) -> Counter:
    """Counts the jobs that were trained to their end, by their kind of rows and their options."""
    accepted = (step for step in run.of("step") if step["step"] == "accept")
    with_parts = {step["job"] for step in accepted if step["part"] is not None}
    counts = Counter()
    for job in run.jobs.values():
        if job.spec and job.spec.last_epoch in job.commits:
            rows = f"{FORM_NAMES[job.spec.form]} rows"
            counts[f"{rows}, {'--exact' if job.spec.exact else 'the default recipe'}"] += 1
            counts[f"{rows}, split laps"] += job.number in with_parts
            counts["validation"] += job.validated_revision is not None
            counts["warm start from a folder"] += job.starts_from_a_folder
            counts["warm start from a job"] += job.spec.warm and not job.starts_from_a_folder
    return +counts
