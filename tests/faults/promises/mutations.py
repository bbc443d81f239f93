"""Shows that each check of this package can fail, by falsifying a good record."""

import pickle

from ..checks import Run, saved
from . import checks

_MUTATIONS = []  # Each is the check that must notice it, and the function.


def _caught_by(check):
    return lambda mutate: _MUTATIONS.append((check, mutate))


def uncaught_mutations(events: list[dict]) -> list[str]:
    untested = set(checks.CHECKS) - {check for check, _ in _MUTATIONS}
    missed, pickled = [f"no mutation tests {it.__name__}" for it in untested], pickle.dumps(events)
    for check, mutate in _MUTATIONS:
        mutate(events := pickle.loads(pickled))
        if not list(check(Run(events))):
            missed.append(f"{check.__name__} missed that {mutate.__name__}")
    return missed


def _answered(events, kind: str, op: str) -> list[dict]:
    return [it for it in events if it["kind"] == kind and it["op"] == op and it["answer"]]


def _probes(events, purpose: str) -> list[dict]:
    return [event for event in events if event.get("purpose") == purpose]


@_caught_by(checks.ended_jobs_stay_so)
def an_ended_job_runs_again(events):
    _answered(events, "call", "status")[-1]["answer"]["state"] = "training"


@_caught_by(checks.queries_survive_one_dead_node)
def a_query_fails_with_no_fault(events):
    _answered(events, "call", "export")[-1].update(exit=1, answer=None)


@_caught_by(checks.names_mean_the_right_job)
def a_name_means_a_job_with_another_name(events):
    _answered(events, "probe", "status")[-1]["args"][1] = "another"


@_caught_by(checks.names_mean_the_right_job)
def a_name_passes_over_a_newer_job(events):
    probe = _answered(events, "probe", "status")[-1]
    newer = probe["answer"] | {"job": 10**6, "user": probe["by"]}
    events.append(probe | {"kind": "call", "t": 0, "end": 0, "answer": newer})


@_caught_by(checks.only_owners_change_jobs)
def intruders_succeed(events):
    for probe in _probes(events, "intrusion"):
        probe["exit"] = 0


@_caught_by(checks.each_change_has_one_event)
def a_deletion_has_two_events(events):
    log = _probes(events, "events")[0]["answer"]["events"]
    job = _answered(events, "call", "delete")[0]["job"]
    log.append({"number": len(log) + 1, "action": "delete", "job": job})


@_caught_by(checks.comparisons_and_audits_are_true)
def a_comparison_says_the_opposite(events):
    _answered(events, "probe", "compare")[0]["answer"]["identical"] ^= True


@_caught_by(checks.comparisons_and_audits_are_true)
def an_audit_passes_on_other_data(events):
    _probes(events, "audit")[0].update(exit=0, is_own=False)


@_caught_by(checks.impossible_jobs_are_refused)
def a_huge_job_is_accepted(events):
    _probes(events, "too large")[0]["exit"] = 0


@_caught_by(checks.impossible_jobs_are_refused)
def a_bad_line_is_not_named(events):
    _probes(events, "bad line")[0].update(exit=2, error="bad input")


@_caught_by(checks.scoring_jobs_finish_whole)
def answers_lack_their_mark(events: list[dict]) -> None:
    next(it for it in events if it["kind"] == "answers")["besides_parts"] = []


@_caught_by(checks.scoring_jobs_finish_whole)
def a_scoring_job_fails(events: list[dict]) -> None:
    views = _probes(events, "last list")[0]["answer"]["jobs"]
    next(view for view in views if view["scoring"])["state"] = "failed"


@_caught_by(checks.archived_models_equal_the_reference)
def an_archived_model_vanishes(events: list[dict]) -> None:
    next(it for it in reversed(events) if it["kind"] == "archived")["model"] = None


@_caught_by(checks.archived_models_equal_the_reference)
def an_archived_model_has_another_byte(events: list[dict]) -> None:
    next(it for it in events if it["kind"] == "archived")["model"]["sha256"] = "another"


@_caught_by(saved.only_caches_are_dropped)
def models_are_dropped_before_they_are_archived(events: list[dict]) -> None:
    for event in (event for event in events if event["kind"] == "revision"):
        for key, value in event["changes"]:
            if key.endswith("/progress") and value:
                value["dropped"] = "model"


@_caught_by(checks.probes_end_in_time)
def a_command_by_name_gives_up_late(events):
    _answered(events, "probe", "status")[0]["end"] += 40
