"""Checks that a failure costs only time: no job is lost, and no node passes its memory budget."""

import math
from collections import defaultdict

from ..datasets import Spec
from .run import Run

# These give up after 20 s without an answer. The rest of the limit is for a busy machine.
_SHORT_CALLS, _SHORT_CALL_SECONDS = ("status", "jobs", "cancel", "delete", "cluster status"), 30
_DISK_FAULTS = ("full disk", "old disk", "hung disk", "failed fsync")
_LONGEST_DISK_FAULT_SECONDS = 100


def _accepted(run: Run) -> dict[int, dict]:
    return {call["answer"]["job"]: call for call in reversed(run.calls("submit")) if call["answer"]}


def accepted_jobs_are_never_lost(run: Run):
    """An accepted job exists until it is deleted, and never comes back afterwards."""
    accepted, deleting = _accepted(run), run.deleting_at()
    deleted = {call["job"]: call["end"] for call in reversed(run.calls("delete")) if call["answer"]}
    for number in accepted:
        if number not in run.jobs:
            yield f"job {number} was accepted, and was never in etcd"
        elif (revision := run.jobs[number].deleted_revision) and (
            run.latest(revision) < deleting[number]
        ):
            yield f"job {number} left etcd at revision {revision}, and nobody had deleted it"
    for call in run.of("call"):
        if call["op"] == "jobs" and call["answer"]:
            listed = {view["job"] for view in call["answer"]["jobs"]}
            missing = accepted.keys() - listed
            for number in listed & deleted.keys():
                if deleted[number] < call["t"]:
                    yield f"jobs at {call['t']:.3f} listed job {number}, after its deletion"
        else:
            missing = {call.get("job")} if "there is no job" in call["error"] else set()
        for number in missing & accepted.keys():
            if accepted[number]["end"] < call["t"] and call["end"] < deleting[number]:
                yield f"{call['op']} at {call['t']:.3f} did not know job {number}"


def one_key_gives_one_job(run: Run):
    """A key names one job until that job is deleted. A job that is refused counts as deleted."""
    by_key, by_number = defaultdict(set), defaultdict(set)
    for call in run.calls("submit"):
        if call["answer"]:
            by_key[call["key"]].add(call["answer"]["job"])
            by_number[call["answer"]["job"]].add(call["key"])
    for job in run.jobs.values():
        if job.submit and job.deleted_revision is None:
            by_key[job.submit["key"]].add(job.number)
    yield from (f"key {key} gave jobs {each}" for key, each in by_key.items() if len(each) > 1)
    yield from (f"job {job} has keys {each}" for job, each in by_number.items() if len(each) > 1)


def jobs_finish_and_can_be_read(run: Run):
    """No job fails or is cancelled unasked, and after healing each one ends and can be exported."""
    deleting, cancelling = run.deleting_at(), run.first_asked("cancel")
    doomed = {event.get("doomed_job") for event in run.of("fault")}
    refused = {job.number for job in run.jobs.values() if job.submit and job.submit["exit"] == 3}
    final, reported = {}, refused - _accepted(run).keys()
    for call, job, view in run.views():
        if call["t"] > run.settled_at:
            final[job] = view
        unasked = view["state"] == "cancelled" and call["end"] < min(cancelling[job], deleting[job])
        if (unasked or view["state"] == "failed") and job not in doomed | reported:
            reported.add(job)
            yield f"job {job} was {view['state']} at {call['t']:.3f}: {view.get('error')}"
    exported = {call["job"] for call in run.calls("export") if call["t"] > run.settled_at}
    for job, submit in _accepted(run).items():
        if deleting[job] < math.inf or job in doomed:
            continue
        state, epoch = (final.get(job, {}).get(key) for key in ("state", "committed_epoch"))
        last_epoch = Spec.named(submit["spec"]).last_epoch
        if state != "cancelled" and (state, epoch) != ("done", last_epoch):
            yield f"job {job} was left {state} at epoch {epoch}: {final.get(job)}"
        elif epoch and job not in exported:
            yield f"job {job} was never read out"
    for call in run.of("call"):
        if call["t"] > run.settled_at and call["exit"] != 0 and call.get("job") not in doomed:
            yield f"{call['args']} failed after everything was healed: {call['error']}"


def failures_are_as_documented(run: Run):
    """No fault makes good input bad, or a job too large. A failed export leaves nothing."""
    for call in run.of("call"):
        if call["exit"] == 2 or (call["exit"] == 3 and not call.get("too_large")):
            yield f"{call['args']} at {call['t']:.3f} ended with {call['exit']}: {call['error']}"
        if left := call["exit"] and call.get("left"):
            yield f"{call['args']} at {call['t']:.3f} failed, and left {left}"


def _had_a_bad_disk(run: Run, host: str, at: float) -> bool:
    return any(
        fault["fault"] in _DISK_FAULTS and 0 < at - fault["t"] < _LONGEST_DISK_FAULT_SECONDS
        for fault in run.of("fault")
        if host in fault["victims"]
    )


def nothing_hangs_or_crashes(run: Run):
    """Every command ends in time with a documented status, and no process ends by itself."""
    for call in run.of("call"):
        if call["exit"] not in (0, 1, 2, 3):
            yield f"{call['args']} at {call['t']:.3f} ended with {call['exit']}: {call['error']}"
        if call["op"] in _SHORT_CALLS and call["end"] - call["t"] > _SHORT_CALL_SECONDS:
            yield f"{call['args']} at {call['t']:.3f} took {call['end'] - call['t']:.0f} s"
    for event in run.of("exit"):
        # A process may give up on a disk that we spoiled. It may not end for any other reason.
        gave_up = event["status"] in (1, 3) and _had_a_bad_disk(run, event["host"], event["t"])
        if event["status"] is not None and not gave_up:
            yield f"{event['host']} ended with status {event['status']} before {event['t']:.3f}"


def memory_stays_within_budget(run: Run):
    """No node's peak memory passes its `--memory`."""
    budgets, peaks = {}, defaultdict(int)
    for event in sorted(run.of("machine") + run.of("exit"), key=lambda event: event["t"]):
        if event["kind"] == "machine":
            budgets[event["node"]] = event["memory_bytes"]
        elif budget := budgets.get(event["host"]):
            key = event["host"], budget
            peaks[key] = max(peaks[key], event.get("peak_memory_bytes", 0))
    for call in run.calls("cluster status"):
        for node in (call["answer"] or {}).get("nodes", []):
            key = node["name"], node["memory_budget_bytes"]
            peaks[key] = max(peaks[key], node["peak_memory_bytes"] or 0)
    for (node, budget), peak in peaks.items():
        if peak > budget:
            yield f"{node} took {peak} bytes of memory, with a budget of {budget}"


def expectations_were_met(run: Run):
    """The scenario's own expectations were met, and it ran to its end."""
    for event in run.of("expect"):
        if not event["ok"]:
            yield f"not so at {event['t']:.3f}: {event['that']}"
    if run.settled_at == math.inf:
        yield "the run did not reach its end"
    if not run.answers():
        yield "no query was answered, so the record shows nothing"
