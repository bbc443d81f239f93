"""Shows that each check of this package can fail, by falsifying a good record."""

import pickle
from collections.abc import Sequence

from ..checks import Run, saved
from . import checks, retrain_checks, scorers, shop_checks

_MUTATIONS = []  # Each is the check that must notice it, and the function.


def _caught_by(check):
    return lambda mutate: _MUTATIONS.append((check, mutate))


def uncaught_mutations(events: list[dict], wanted: Sequence[checks.Check]) -> list[str]:
    untested = set(wanted) - {check for check, _ in _MUTATIONS}
    missed, pickled = [f"no mutation tests {it.__name__}" for it in untested], pickle.dumps(events)
    for check, mutate in (each for each in _MUTATIONS if each[0] in wanted):
        mutate(events := pickle.loads(pickled))
        if not list(check(Run(events))):
            missed.append(f"{check.__name__} missed that {mutate.__name__}")
    return missed


def _answered(events, kind: str, op: str) -> list[dict]:
    return [it for it in events if it["kind"] == kind and it["op"] == op and it["answer"]]


def _probes(events, purpose: str) -> list[dict]:
    return [event for event in events if event.get("purpose") == purpose]


def _records(events: list[dict], ending: str) -> list[dict]:
    changes = (it for event in events if event["kind"] == "revision" for it in event["changes"])
    return [value for key, value in changes if key.endswith(ending) and value]


def _folder(events: list[dict], state: str) -> dict:
    return next(it for it in events if it["kind"] == "folder" and it["state"] == state)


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
    for progress in _records(events, "/progress"):
        progress["dropped"] = "model"


@_caught_by(checks.probes_end_in_time)
def a_command_by_name_gives_up_late(events):
    _answered(events, "probe", "status")[0]["end"] += 40


@_caught_by(retrain_checks.names_mean_the_last_finished_model)
def names_keep_their_first_meaning(events: list[dict]) -> None:
    first = {}
    for probe in _answered(events, "probe", "predict"):
        probe["answer"] = first.setdefault((probe["by"], probe["name"]), probe["answer"])


@_caught_by(retrain_checks.names_mean_the_last_finished_model)
def warm_starts_take_another_parent(events: list[dict]) -> None:
    for probe in _answered(events, "probe", "submit"):
        probe["answer"]["options"]["parent"] = "another"


@_caught_by(retrain_checks.names_mean_the_last_finished_model)
def names_are_called_bad_input(events: list[dict]) -> None:
    for probe in _probes(events, "model by name"):
        probe.update(exit=2, answer=None)


@_caught_by(retrain_checks.done_jobs_leave_their_models)
def models_are_archived_after_their_jobs_have_gone(events: list[dict]) -> None:
    for event in (event for event in events if event["kind"] == "archived"):
        event["written_at"] = events[-1]["t"]


@_caught_by(retrain_checks.audits_find_archived_parents)
def audits_lack_their_parents(events: list[dict]) -> None:
    for probe in _probes(events, "archived audit"):
        probe["exit"] = 2


@_caught_by(retrain_checks.jobs_expire_only_when_old)
def jobs_expire_at_half_their_age(events: list[dict]) -> None:
    for policy in (it for it in _records(events, "/policy") if it["expire_after_seconds"]):
        policy["expire_after_seconds"] *= 2


@_caught_by(retrain_checks.marked_jobs_stay_on_the_nodes)
def marks_go_by_themselves(events: list[dict]) -> None:
    events[:] = [event for event in events if "--undo" not in event.get("args", [])]


@_caught_by(scorers.scoring_jobs_leave_all_or_nothing)
def a_cancelled_job_leaves_a_part(events: list[dict]) -> None:
    _folder(events, "cancelled")["names"] = ["part-00000.parquet"]


@_caught_by(scorers.scoring_jobs_leave_all_or_nothing)
def a_job_is_cancelled_after_its_mark(events: list[dict]) -> None:
    _folder(events, "cancelled")["at_success"] = []


@_caught_by(scorers.scoring_jobs_leave_all_or_nothing)
def the_mark_comes_before_the_parts(events: list[dict]) -> None:
    _folder(events, "done")["at_success"] = []


@_caught_by(scorers.scoring_jobs_leave_all_or_nothing)
def a_row_is_not_answered(events: list[dict]) -> None:
    _folder(events, "done")["rows"] -= 1


@_caught_by(scorers.scoring_commands_tell_the_truth)
def cancelled_jobs_are_reported_as_done(events: list[dict]) -> None:
    for probe in _probes(events, "watched scoring"):
        probe["exit"] = 0


@_caught_by(shop_checks.tables_give_the_model_of_their_wanted_rows)
def deleted_rows_are_learnt(events: list[dict]) -> None:
    for plain in (it for it in events if it.get("op") == "plain"):
        plain["fingerprint"] = "another"


@_caught_by(shop_checks.taken_terms_give_the_same_model)
def other_terms_are_taken(events: list[dict]) -> None:
    probe = next(it for it in _probes(events, "same terms") if it["answer"])
    probe["answer"]["fingerprint"] = "another"


@_caught_by(shop_checks.answers_keep_to_their_limits)
def the_exclusions_are_ignored(events: list[dict]) -> None:
    next(it for it in events if it["kind"] == "limited")["excluded"] = []


@_caught_by(shop_checks.answers_keep_to_their_limits)
def barred_classes_keep_their_probability(events: list[dict]) -> None:
    limited = next(it for it in events if it["kind"] == "limited")["limited"]
    next(row for row in limited if row[0]["label"])[0]["probability"] /= 2


@_caught_by(shop_checks.the_store_has_one_true_history)
def models_are_judged_against_others(events: list[dict]) -> None:
    for entry in _probes(events, "store's history")[0]["answer"]["entries"]:
        entry["against"] = "another"


@_caught_by(shop_checks.the_store_has_one_true_history)
def a_stored_model_has_another_byte(events: list[dict]) -> None:
    next(it for it in events if it["kind"] == "stored")["sha256"] = "another"


@_caught_by(shop_checks.the_stores_commands_tell_the_truth)
def the_store_answers_with_a_rejected_model(events: list[dict]) -> None:
    asked = (it for it in _probes(events, "store") if it["op"] == "predict" and it["answer"])
    next(asked)["answer"]["fingerprint"] = "another"


@_caught_by(shop_checks.metrics_tell_the_truth)
def metrics_are_an_epoch_ahead(events: list[dict]) -> None:
    for scrape in (it for it in events if it["kind"] == "scrape"):
        scrape["committed_epoch"] = {job: n + 1 for job, n in scrape["committed_epoch"].items()}


@_caught_by(shop_checks.metrics_tell_the_truth)
def metrics_stand_still(events: list[dict]) -> None:
    for scrape in (it for it in events if it["kind"] == "scrape"):
        scrape["committed_epoch"] = dict.fromkeys(scrape["committed_epoch"], 0)
