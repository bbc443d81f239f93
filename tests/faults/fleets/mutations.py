"""Shows that each check of a run can fail, by falsifying a good record."""

import pickle
from collections.abc import Callable

from ..checks import Run, answers, counter, saved, writers
from . import checks

Mutation = Callable[[list[dict]], None]
_MUTATIONS: list[tuple[checks.Check, Mutation]] = []


def _caught_by(check: checks.Check) -> Callable[[Mutation], None]:
    return lambda mutate: _MUTATIONS.append((check, mutate))


def uncaught_mutations(events: list[dict]) -> list[str]:
    untested = set(checks.OWN_CHECKS) - {check for check, _ in _MUTATIONS}
    missed, pickled = [f"no mutation tests {it.__name__}" for it in untested], pickle.dumps(events)
    for check, mutate in _MUTATIONS:
        mutate(events := pickle.loads(pickled))
        if not list(check(Run(events))):
            missed.append(f"{check.__name__} missed that {mutate.__name__}")
    return missed


def _of(events: list[dict], kind: str, **fields: object) -> list[dict]:
    return [it for it in events if it["kind"] == kind and fields.items() <= it.items()]


def _records(events: list[dict], part: str) -> list[dict]:
    entries = _of(events, "revision", member="the first reading")
    return [value for it in entries for key, value in it["changes"] if part in key and value]


def _succeeded(events: list[dict]) -> dict:
    return _of(events, "command", purpose="work", exit=0)[0]


@_caught_by(checks.the_profile_ran_to_its_end)
def a_machine_never_exits(events: list[dict]) -> None:
    _of(events, "expect")[-1]["ok"] = False


@_caught_by(checks.the_log_is_one_chain)
def the_log_forks(events: list[dict]) -> None:
    _of(events, "revision")[20]["parent"] += 1


@_caught_by(checks.the_log_is_one_chain)
def the_last_entry_is_replaced(events: list[dict]) -> None:
    _of(events, "revision")[-1]["id"] += 1


@_caught_by(checks.machines_exit_with_the_jobs_result)
def a_machine_gives_up(events: list[dict]) -> None:
    _succeeded(events)["exit"] = 1


@_caught_by(checks.machines_exit_with_the_jobs_result)
def all_print_another_fingerprint(events: list[dict]) -> None:
    for command in _of(events, "command", exit=0):
        command["printed"]["fingerprint"] = "0" * 64


@_caught_by(checks.machines_exit_with_the_jobs_result)
def a_machine_succeeds_too_soon(events: list[dict]) -> None:
    _succeeded(events)["end"] = events[0]["t"]


@_caught_by(checks.machines_clear_their_disks)
def a_copy_is_left(events: list[dict]) -> None:
    _succeeded(events)["files_left"] = 1


@_caught_by(checks.the_model_is_replaced_whole_and_last)
def the_former_model_goes_early(events: list[dict]) -> None:
    _of(events, "look")[3]["fingerprint"] = None


@_caught_by(checks.the_model_is_replaced_whole_and_last)
def the_former_model_comes_back(events: list[dict]) -> None:
    _of(events, "look")[-1]["fingerprint"] = _of(events, "order")[0]["former"]


@_caught_by(checks.the_model_is_replaced_whole_and_last)
def a_file_of_the_model_differs(events: list[dict]) -> None:
    _of(events, "left")[0]["model"]["sha256"] = ""


@_caught_by(checks.the_shown_epoch_never_goes_back)
def a_new_machine_shows_the_first_epoch(events: list[dict]) -> None:
    line = "2999-01-01T00:00:00Z  INFO the job is training, epoch 1 of 30"
    _of(events, "command")[-1]["said"].append(line)


@_caught_by(checks.the_job_waits_for_most_machines)
def twice_as_many_were_ordered(events: list[dict]) -> None:
    _of(events, "order")[0]["nodes"] *= 2


@_caught_by(checks.the_state_pins_the_run)
def the_result_is_written_twice(events: list[dict]) -> None:
    events += _of(events, "pin", name="result.json")


@_caught_by(checks.the_state_pins_the_run)
def another_option_is_accepted(events: list[dict]) -> None:
    _of(events, "command", purpose="other options")[-1]["exit"] = 0


@_caught_by(checks.the_state_pins_the_run)
def other_data_is_accepted(events: list[dict]) -> None:
    _of(events, "command", purpose="later")[-1]["exit"] = 0


@_caught_by(checks.the_state_has_no_secret_key)
def a_key_is_written(events: list[dict]) -> None:
    _of(events, "left")[0]["keys"].append("-----BEGIN PRIVATE KEY-----")


# These show that the checks of every cluster find their material in the record of a run too.
@_caught_by(counter.counter_rises_by_whole_commits)
def the_counter_starts_again(events: list[dict]) -> None:
    _records(events, "/progress")[-1]["committed_epoch"] = 0


@_caught_by(answers.commits_equal_the_reference)
def an_epoch_has_other_bits(events: list[dict]) -> None:
    _records(events, "/epochs/")[-1]["fingerprint"] = ""


@_caught_by(writers.only_the_leader_writes)
def another_terms_work_is_committed(events: list[dict]) -> None:
    _records(events, "/blocks/")[-1][0]["writer"]["term"] -= 1


@_caught_by(writers.one_writer_and_none_after_its_fence)
def a_block_that_nobody_accepted_is_committed(events: list[dict]) -> None:
    _records(events, "/blocks/")[-1][0]["writer"]["serial"] += 1


@_caught_by(saved.saved_means_two_machines)
def the_last_block_is_on_no_disk(events: list[dict]) -> None:
    _records(events, "/blocks/")[-1][0]["object"]["digest"] = "0" * 64
