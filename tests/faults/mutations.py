"""Shows that the checks can fail, by falsifying a good record.

Each mutation changes a list of events in place, and the check that it names must notice.
"""

import pickle
from pathlib import Path

from . import checks, record
from .checks import Run
from .disks import digest_of
from .record import HISTORY, STATE

# Most mutations use this scenario's record, because it has several terms and destroyed copies.
_USUAL_SCENARIO = "nodes_return_with_empty_and_old_disks"
_VALIDATED_SCENARIO = "validation_and_a_parent_folder"
MUTATIONS = []  # Each is the check that must notice it, the scenario, and the function.


def caught_by(check: str, scenario: str = _USUAL_SCENARIO):
    return lambda mutate: MUTATIONS.append((check, scenario, mutate))


def uncaught_mutations(scenario: str, folder: Path) -> list[str]:
    """Describes each mutation of this scenario's good record that its check does not notice."""
    if not (mutations := [(check, it) for check, name, it in MUTATIONS if name == scenario]):
        return []
    untested = {check.__name__ for check in checks.CHECKS} - {each[0] for each in MUTATIONS}
    missed = [f"no mutation tests {name}" for name in untested]
    # Unpickling a copy of the record is many times faster than `deepcopy`.
    pickled = pickle.dumps(record.load(folder))
    for check, mutate in mutations:
        mutate(events := pickle.loads(pickled))
        if check not in checks.violations(Run(events)):
            missed.append(f"{check} missed that {mutate.__name__}")
    return missed


def _calls(events, op: str, wanted=lambda answer: True) -> list[dict]:
    calls = [event for event in events if event["kind"] == "call" and event["op"] == op]
    return [call for call in calls if call["answer"] and wanted(call["answer"])]


def _writes(events, part: str) -> list[tuple[dict, list]]:
    """Returns (revision event, [key, value]) for each put to a key that contains `part`."""
    firsts = {e["revision"]: e for e in reversed(events) if e["kind"] == "revision"}
    changes = [
        (event, change) for _, event in sorted(firsts.items()) for change in event["changes"]
    ]
    return [(event, change) for event, change in changes if part in change[0] and change[1]]


def _forget_copies(events, unwanted):
    events[:] = [e for e in events if not (e["kind"] == "copy" and unwanted(e["node"], e["name"]))]
    for scan in (event for event in events if event["kind"] == "scan"):
        scan["copies"] = {n: t for n, t in scan["copies"].items() if not unwanted(scan["node"], n)}


def _lasting_commit(events):
    job = next(j for j in Run(events).jobs.values() if j.commits and not j.deleted_revision)
    return job.commits[max(job.commits)]


@caught_by("etcd_has_one_history")
def a_member_forgets_a_commit(events):
    event, _ = _writes(events, "/epochs/")[0]
    events.append(event | {"member": "another", "changes": []})


@caught_by("counter_rises_by_whole_commits")
def the_counter_goes_back_in_etcd(events):
    _writes(events, "/progress")[-1][1][1]["committed_epoch"] = -1


@caught_by("commits_are_final")
def a_committed_page_is_replaced(events):
    _, (key, page) = _writes(events, "/blocks/")[0]
    _writes(events, "/epochs/")[-1][0]["changes"].append([key, page[::-1]])


@caught_by("commits_are_final")
def a_cancelled_job_goes_on(events):
    call = _calls(events, "status", lambda view: view["committed_epoch"])[0]
    events.append(call | {"op": "cancel", "answer": call["answer"] | {"committed_epoch": 0}})


@caught_by("counter_never_goes_back_for_observers")
def a_client_sees_an_old_counter(events):
    _calls(events, "status", lambda view: view["committed_epoch"])[-1]["answer"][
        "committed_epoch"
    ] -= 1


@caught_by("counter_never_goes_back_for_observers")
def an_answer_comes_before_its_commit(events):
    call = _calls(events, "export")[-1]
    call["t"] = call["end"] = events[0]["t"]


@caught_by("saved_means_two_machines")
def a_block_has_one_copy(events):
    digest = _lasting_commit(events).blocks[0]["object"]["digest"]
    keeper = next(e["node"] for e in events if e["kind"] == "copy" and digest in e["name"])
    _forget_copies(events, lambda node, name: digest_of(name) == digest and node != keeper)


@caught_by("saved_means_two_machines")
def uploads_are_not_saved(events):
    _forget_copies(events, lambda _, name: ".upload-" in name)


@caught_by("saved_means_two_machines")
def both_copies_are_on_one_machine(events):
    for event in events:
        if event["kind"] == "machine":
            event["host"] = "the same"


@caught_by("saved_means_two_machines")
def copies_come_after_the_commit(events):
    for event in events:
        if event["kind"] == "copy":
            event["since"] += 1


@caught_by("saved_means_two_machines")
def a_disk_is_lost_and_not_by_us(events):
    events[:] = [event for event in events if event["kind"] != "destroyed"]


@caught_by("lost_copies_are_made_again")
def a_destroyed_disk_is_not_made_up_for(events):
    for node in ("node-0", "node-1", "node-2"):
        end = {"t": events[-1]["t"] + 1, "node": node, "names": "all", "by_restart": True}
        events.append({"kind": "destroyed", **end})


@caught_by("saved_means_two_machines")
def a_schedule_is_not_saved(events):
    digest = _writes(events, "/schedule")[0][1][1]["digest"]
    _forget_copies(events, lambda _, name: digest_of(name) == digest)


@caught_by("only_the_leader_writes")
def a_deposed_leader_writes(events):
    first, last = (dict(_writes(events, "/epochs/")[at][0]["changes"]) for at in (0, -1))
    last[HISTORY]["position"]["writer"] = first[HISTORY]["position"]["writer"]


@caught_by("only_the_leader_writes")
def a_deposed_leader_repeats_itself(events):
    _, (key, page) = _writes(events, "/blocks/")[0]
    for event in (event for event in events if event["kind"] == "revision"):
        event["changes"] = [each for each in event["changes"] if each != [key, None]]
    _writes(events, "/blocks/")[-1][0]["changes"].append([key, page])


def _acceptance(events, of_a_part: bool) -> dict:
    steps = (event for event in events if event.get("step") == "accept")
    return next(step for step in steps if (step["part"] is not None) == of_a_part)


@caught_by("one_writer_and_none_after_its_fence")
def a_lap_is_accepted_after_its_fence(events):
    step = _acceptance(events, of_a_part=False)
    events.insert(events.index(step), step | {"step": "fence"})


@caught_by("one_writer_and_none_after_its_fence")
def a_lap_is_accepted_twice(events):
    step = _acceptance(events, of_a_part=False)
    events.insert(events.index(step), step.copy())


@caught_by("one_writer_and_none_after_its_fence")
def a_part_is_accepted_twice(events):
    step = _acceptance(events, of_a_part=True)
    events.insert(events.index(step), step.copy())


@caught_by("one_writer_and_none_after_its_fence")
def a_part_is_accepted_after_its_lap(events):
    step = _acceptance(events, of_a_part=False)
    events.insert(events.index(step) + 1, step | {"part": 0})


@caught_by("one_writer_and_none_after_its_fence")
def a_commit_has_a_lap_that_was_not_accepted(events):
    _lasting_commit(events).blocks[0]["writer"]["serial"] = 0


@caught_by("commits_equal_the_reference")
def a_commit_has_other_bits(events):
    _writes(events, "/epochs/")[-1][1][1]["fingerprint"] = "0" * 64


@caught_by("answers_equal_the_reference")
def an_answer_names_the_wrong_epoch(events):
    call = _calls(events, "predict", lambda answer: answer["epoch"] > 1)[-1]
    call["answer"]["epoch"] -= 1


@caught_by("answers_equal_the_reference")
def an_export_differs(events):
    _calls(events, "export")[-1]["answer"]["sha256"] = "0" * 64


@caught_by("reports_equal_the_reference")
def a_good_row_is_said_to_be_skipped(events):
    _calls(events, "status", lambda view: view["committed_epoch"])[-1]["answer"]["bad_rows"] = 1


@caught_by("reports_equal_the_reference")
def other_features_are_said_to_be_chosen(events):
    view = _calls(events, "status", lambda view: view["committed_epoch"])[-1]["answer"]
    view["chosen_features"] = "--ngrams 5"


@caught_by("accepted_jobs_are_never_lost")
def a_job_is_not_listed(events):
    _calls(events, "jobs")[-1]["answer"]["jobs"].clear()


@caught_by("accepted_jobs_are_never_lost")
def a_job_leaves_etcd_unasked(events):
    job = _calls(events, "export")[-1]["job"]
    _writes(events, "/epochs/")[-1][0]["changes"].append([f"{STATE}jobs/{job}/submission", None])


@caught_by("one_key_gives_one_job")
def a_retry_makes_a_second_job(events):
    first, *_, last = _calls(events, "submit")
    events.append(first | {"answer": last["answer"] | {"job": 999}})


@caught_by("jobs_finish_and_can_be_read")
def a_job_never_ends(events):
    _calls(events, "status")[-1]["answer"]["state"] = "training"


@caught_by("nothing_hangs_or_crashes")
def a_command_hangs(events):
    _calls(events, "predict")[0].update(exit=None, answer=None)


@caught_by("nothing_hangs_or_crashes")
def a_command_gives_up_late(events):
    _calls(events, "status")[-1]["end"] += 40


@caught_by("nothing_hangs_or_crashes")
def a_node_gives_up_for_no_reason(events):
    events.append({"kind": "exit", "t": events[0]["t"], "host": "node-0", "status": 1})


@caught_by("failures_are_as_documented")
def a_job_that_fits_is_refused(events):
    events.append(_calls(events, "submit")[0] | {"exit": 3, "answer": None})


@caught_by("failures_are_as_documented")
def a_failed_export_leaves_its_files(events):
    _calls(events, "export")[0].update(exit=1, answer=None, left=[".model.partial"])


@caught_by("memory_stays_within_budget")
def a_node_takes_too_much(events):
    next(e for e in events if e["kind"] == "exit" and "node" in e["host"])["peak_memory_bytes"] = (
        1e10
    )


@caught_by("expectations_were_met")
def nothing_is_answered(events):
    events[:] = [e for e in events if e.get("op") not in ("predict", "evaluate", "export")]


def _last_validated_status(events) -> dict:
    return _calls(events, "status", lambda view: isinstance(view.get("validation"), dict))[-1]


@caught_by("validations_equal_the_reference", _VALIDATED_SCENARIO)
def a_validation_has_another_loss(events):
    _last_validated_status(events)["answer"]["validation"]["done"]["log_loss"] += 1e-12


@caught_by("validations_equal_the_reference", _VALIDATED_SCENARIO)
def a_validation_never_ends(events):
    _last_validated_status(events)["answer"]["validation"] = "pending"


@caught_by("saved_means_two_machines", _VALIDATED_SCENARIO)
def validation_rows_are_not_saved(events):
    job = next(job for job in Run(events).jobs.values() if job.validated_revision)
    digest = job.submission["validation"][0][1]["digest"]
    _forget_copies(events, lambda _, name: digest_of(name) == digest)


@caught_by("saved_means_two_machines", _VALIDATED_SCENARIO)
def an_uploaded_parent_is_not_saved(events):
    job = next(job for job in Run(events).jobs.values() if job.starts_from_a_folder)
    digest = job.parent["blocks"][0]["digest"]
    _forget_copies(events, lambda _, name: digest_of(name) == digest)
