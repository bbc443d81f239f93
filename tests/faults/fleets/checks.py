"""Checks a run's record against the rows RN of ../PROMISES.md, and those that any cluster has."""

import math
import re
from collections.abc import Callable, Iterator
from datetime import datetime

from ..checks import Run, answers, counter, saved, writers

Check = Callable[[Run], Iterator[str]]
# A machine that is not paused looks for the result at least twice a second.
_EXIT_SECONDS = 30


def prepare(events: list[dict]) -> list[dict]:
    """Leaves out the copies that went after the run's end, when machines clear their disks."""
    pins = [it for it in events if it["kind"] == "pin" and it["name"] == "result.json"]
    going_on_at = pins[0]["after"] if pins else math.inf
    about_disks = ("gone", "scan", "destroyed")
    return [it for it in events if it["kind"] not in about_disks or it["t"] < going_on_at]


def _result(run: Run) -> dict:
    return next((it for it in run.of("pin") if it["name"] == "result.json"), {"t": math.inf})


def _reference(run: Run) -> dict:
    """What `train --reference` wrote."""
    return next(it for it in run.of("reference") if it["op"] == "export")


def _commands(run: Run, *purposes: str) -> list[dict]:
    return [it for it in run.of("command") if it["purpose"] in purposes]


def _ending(command: dict) -> str:
    return f"{command['node']} ended with status {command['exit']}: {command['error']}"


def _has_succeeded(run: Run, command: dict) -> bool:
    printed, reference = command["printed"] or {}, _reference(run)
    found = command["exit"], printed.get("fingerprint"), printed.get("committed_epoch")
    return found == (0, reference["fingerprint"], reference["epoch"])


def the_profile_ran_to_its_end(run: Run) -> Iterator[str]:
    """That includes a commit after each fault, and during each pause."""
    for event in run.of("expect"):
        if not event["ok"]:
            yield f"not so at {event['t']:.3f}: {event['that']}"
    if run.settled_at == math.inf:
        yield "the run did not reach its end"


def the_log_is_one_chain(run: Run) -> Iterator[str]:
    """Each entry follows the one before it, and none is replaced."""
    ids = {0: 0}
    for entry in run.of("revision"):
        number = entry["revision"]
        if ids.setdefault(number, entry["id"]) != entry["id"]:
            yield f"entry {number} was replaced"
        if entry["parent"] != ids.get(number - 1):
            yield f"entry {number} does not follow entry {number - 1}"


def machines_exit_with_the_jobs_result(run: Run) -> Iterator[str]:
    """Each prints the reference's fingerprint soon after the end, unless it was told to go."""
    ended_at, reports = _result(run)["t"], []
    for command in _commands(run, "work"):
        is_told = (command["signal"], command["exit"]) in [("SIGKILL", -9), ("SIGTERM", 143)]
        if command["has_panicked"] or not (is_told or _has_succeeded(run, command)):
            yield _ending(command)
        elif not is_told:
            reports.append(command["printed"])
            if command["end"] < _result(run).get("after", math.inf):
                yield f"{command['node']} succeeded before the state had a result"
            if command["end"] > max(ended_at, command["t"]) + _EXIT_SECONDS:
                yield f"{command['node']} exited {command['end'] - ended_at:.0f} s after the end"
    if not reports or any(it != reports[0] for it in reports):
        yield f"the machines did not all print one result: {reports}"


def machines_clear_their_disks(run: Run) -> Iterator[str]:
    for command in run.of("command"):
        if command["exit"] == 0 and command["files_left"]:
            yield f"{command['node']} left {command['files_left']} files"


def the_model_is_replaced_whole_and_last(run: Run) -> Iterator[str]:
    """`--out` has the former model until the last commit, and the reference's from the result on.

    It never goes back. It may be unreadable only to a call that overlaps the replacement.
    """
    former, reference = run.of("order")[0]["former"], _reference(run)
    last_commits = [job.commits.get(reference["epoch"]) for job in run.jobs.values()]
    trained_at = min((run.earliest(it.revision) for it in last_commits if it), default=math.inf)
    ends = [it["end"] for it in run.of("look") if it["fingerprint"] == reference["fingerprint"]]
    replaced_by = min([_result(run)["t"], *ends])
    former_at = max((it["t"] for it in run.of("look") if it["fingerprint"] == former), default=0)
    for look in run.of("look"):
        allowed = [former] * (look["t"] < replaced_by)
        allowed += [reference["fingerprint"]] * (look["end"] > trained_at)
        allowed += [None] * (look["end"] > max(trained_at, former_at) and look["t"] < replaced_by)
        if look["fingerprint"] not in allowed:
            yield f"at {look['t']:.3f}, --out had {look['fingerprint'] or look['error']}"
    for left in run.of("left"):
        if left["model"] != run.of("order")[0]["expected"]:
            yield "the files at --out are not those that `train` writes"


def the_shown_epoch_never_goes_back(run: Run) -> Iterator[str]:
    """No machine logs an epoch that is not yet committed, or one below what was logged before.

    A paused leader may wake to log what it had read earlier, but not below its own last line.
    """
    lines = []
    for command in run.of("command"):
        for line in command["said"]:
            if found := re.match(r"(\S+Z) .* the job is \w+, epoch (\d+) of", line):
                at = datetime.fromisoformat(found[1]).timestamp()
                lines.append((at, int(found[2]), command["node"]))
    if not lines:
        yield "no machine logged an epoch"
    wakings = [(it["victims"][0], it["t"]) for it in run.of("fault") if it["fault"] == "SIGCONT"]
    highest, last_lines = 0, {}
    for at, epoch, node in sorted(lines):
        last_at, last_epoch = last_lines.get(node, (0, 0))
        has_woken = any(name == node and last_at < t for name, t in wakings if t < at)
        if epoch < (last_epoch if has_woken else highest):
            yield f"{node} logged epoch {epoch} at {at:.3f}, after {highest}"
        commits = [job.commits[epoch] for job in run.jobs.values() if epoch in job.commits]
        if epoch and all(at < run.earliest(it.revision) for it in commits):
            yield f"{node} logged epoch {epoch} at {at:.3f}, before its commit"
        highest, last_lines[node] = max(highest, epoch), (at, epoch)


def the_job_waits_for_most_machines(run: Run) -> Iterator[str]:
    joined, nodes = set(), run.of("order")[0]["nodes"]
    submitted = min((job.submitted_revision for job in run.jobs.values()), default=0)
    for revision in (it for it in run.revisions if it.number < submitted):
        joined |= {key for key in revision.changes if key.startswith("nodes/")}
    if 2 * len(joined) <= nodes:
        yield f"the job began when {len(joined)} of {nodes} machines had come"


def the_state_pins_the_run(run: Run) -> Iterator[str]:
    """Its files are written once. It refuses other options and, after the end, other data."""
    names = [it["name"] for it in run.of("pin")]
    for name in {name for name in names if names.count(name) > 1}:
        yield f"{name} was changed"
    for command in _commands(run, "other options"):
        if command["exit"] != 2 or "the option `C`" not in command["error"]:
            yield f"with another -C, {_ending(command)}"
    changes = [it["t"] for it in run.of("fault") if it["fault"] == "the data changes"]
    for command in _commands(run, "later"):
        if command["t"] > min(changes, default=math.inf):
            if command["exit"] != 2 or "the data has changed" not in command["error"]:
                yield f"with other data, {_ending(command)}"
        elif not _has_succeeded(run, command):
            yield f"after the end, {_ending(command)}"


def the_state_has_no_secret_key(run: Run) -> Iterator[str]:
    for left in run.of("left"):
        marks = {mark for key in left["keys"] for mark in re.findall("BEGIN ([A-Z ]+)", key)}
        if marks != {"CERTIFICATE"}:
            yield f"the state's keys are {sorted(marks)}"


OWN_CHECKS: list[Check] = [
    the_profile_ran_to_its_end,
    the_log_is_one_chain,
    machines_exit_with_the_jobs_result,
    machines_clear_their_disks,
    the_model_is_replaced_whole_and_last,
    the_shown_epoch_never_goes_back,
    the_job_waits_for_most_machines,
    the_state_pins_the_run,
    the_state_has_no_secret_key,
]
SHARED_CHECKS: list[Check] = [
    counter.etcd_has_one_history,
    counter.counter_rises_by_whole_commits,
    counter.commits_are_final,
    saved.saved_means_two_machines,
    writers.only_the_leader_writes,
    writers.one_writer_and_none_after_its_fence,
    answers.commits_equal_the_reference,
]


def violations(run: Run) -> dict[str, list[str]]:
    found = {check.__name__: list(check(run)) for check in OWN_CHECKS + SHARED_CHECKS}
    return {name: each for name, each in found.items() if each}
