"""The checks that need the rounds and the probes. Like the others, they read only the record."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from .. import checks
from ..checks import Run
from ..checks.run import job_key
from ..clients import ENDED
from ..datasets import Spec
from ..record import STATE
from .load import ODD

Check = Callable[[Run], Iterator[str]]

_QUICK_OPS, _QUICK_SECONDS = ("status", "cancel", "delete", "keep", "events"), 30
_ONLY_ON_FORGOTTEN_NODES = re.compile(
    r"the model could not be rebuilt .* unless on (node-\d+).* down for longer than --forget-after"
)


def prepare(events: list[dict]) -> list[dict]:
    """Returns a record in the form that the checks of every scenario expect. It alters `events`.

    They know a job by a name that equals its key, and have a reference for every job. So each
    submission gets its key as its name, and the odd jobs and the scoring jobs are left out.
    """
    calls = [event for event in events if event["kind"] == "call" and event["answer"]]
    revisions = [event for event in events if event["kind"] == "revision"]
    submissions = [
        (job_key(key.removeprefix(STATE))[0], value)
        for event in revisions
        for key, value in event["changes"]
        if key.endswith("/submission") and value
    ]
    # etcd has only a hash of the key. Through it we also find jobs that no client was told of.
    accepted = {call["answer"]["job"]: call["key"] for call in calls if call["op"] == "submit"}
    keys = {value["key"]: accepted[job] for job, value in submissions if job in accepted}
    odd = {job for job, value in submissions if value["name"] == ODD}
    records = (job_key(key.removeprefix(STATE)) for it in revisions for key, _ in it["changes"])
    odd |= {job for job, kind, _ in records if kind == "scoring"}
    for _, value in submissions:
        value["name"] = keys.get(value["key"], value["name"])
    _allow_refusals_while_records_are_full(events)
    _allow_warnings_of_long_outages(events, calls)
    for event in revisions:
        changes = event["changes"]
        event["changes"] = [
            it for it in changes if job_key(it[0].removeprefix(STATE))[0] not in odd
        ]
    for listing in (call["answer"] for call in calls if call["op"] == "jobs"):
        listing["jobs"] = [view for view in listing["jobs"] if view["job"] not in odd]
    return [event for event in events if event["kind"] != "step" or event["job"] not in odd]


def _allow_refusals_while_records_are_full(events: list[dict]):
    """Once an odd job has been refused for the size of its records, another job may be too."""
    for each in (it for it in events if it["kind"] == "round" and "large_records" in it["faults"]):
        during = [it for it in events if it.get("op") == "submit" and it["t"] < each["end"]]
        during = [it for it in during if it["end"] > each["t"]]
        if any(it.get("purpose") == "odd job" and it["exit"] == 3 for it in during):
            for call in during:
                call["too_large"] = True


def _allow_warnings_of_long_outages(events: list[dict], calls: list[dict]) -> None:
    """Takes out the warning of docs/recovery.md that data is only on forgotten nodes.

    `train` has no such warning. It stays, and so fails the run, unless it came during a long outage
    and names a node that was killed in that outage.
    """
    exits = [event for event in events if event["kind"] == "exit"]
    for each in (event for event in events if event["kind"] == "round"):
        if not each["faults"][0].startswith(("long_outage", "staggered_start")):
            continue
        for call in (it for it in calls if each["t"] < it["end"] and it["t"] < each["end"]):
            killed = {it["host"] for it in exits if each["t"] < it["t"] < call["end"]}
            for warning in list(call["answer"].get("warnings", [])):
                if (match := _ONLY_ON_FORGOTTEN_NODES.match(warning)) and match[1] in killed:
                    call["answer"]["warnings"].remove(warning)


class _Lives:
    """When the clients knew each job to be there, to have a model, and to be done."""

    def __init__(self, run: Run):
        self.views, self.doomed = {}, {event.get("doomed_job") for event in run.of("fault")}
        never = [defaultdict(lambda: math.inf) for _ in range(3)]
        self.seen_at, self.committed_at, self.done_at = never
        self.deleting_at = run.deleting_at()
        for call, job, view in sorted(run.views(), key=lambda each: -each[0]["end"]):
            self.views[job], self.seen_at[job] = view, call["end"]
            if view["committed_epoch"]:
                self.committed_at[job] = call["end"]
            if view["state"] == "done":
                self.done_at[job] = call["end"]

    def is_there_throughout(self, job: int, call: dict) -> bool:
        return self.seen_at[job] < call["t"] and call["end"] < self.deleting_at[job]


def probes(run: Run, purpose: str) -> list[dict]:
    return [probe for probe in run.of("probe") if probe["purpose"] == purpose]


def faults_during(run: Run, call: dict) -> list[str]:
    rounds = [it for it in run.of("round") if it["t"] < call["end"] and call["t"] < it["end"]]
    return [fault for each in rounds for fault in each["faults"]]


def said(call: dict) -> str:
    return f"{call['args']} at {call['t']:.3f} ended with {call['exit']} {call['error'].strip()}"


def _fingerprint(run: Run, job: int, epoch: int) -> str | None:
    commit = run.jobs[job].commits.get(epoch) if job in run.jobs else None
    return commit and commit.summary["fingerprint"]


def ended_jobs_stay_so(run: Run):
    """Once anyone has been shown that a job has ended, no later call is shown another state."""
    first, doomed = {}, _Lives(run).doomed
    for call, job, view in sorted(run.views(), key=lambda each: each[0]["end"]):
        at, state = first.get(job, (math.inf, None))
        if at < call["t"] and view["state"] != state and job not in doomed:
            yield f"job {job} was {state}, and was {view['state']} at {call['t']:.3f}"
        if view["state"] in ENDED:
            first.setdefault(job, (call["end"], view["state"]))


def queries_survive_one_dead_node(run: Run):
    """A model answers whenever there is no fault, or only one process is dead or paused."""
    lives = _Lives(run)
    for call in run.calls("predict", "evaluate", "export"):
        job, epoch = call["job"], call["asked_epoch"]
        is_due = lives.committed_at[job] < call["t"] and lives.is_there_throughout(job, call)
        if epoch is not None:
            is_kept = is_due and "--keep-epochs" in run.jobs[job].submit["args"]
            commit = is_kept and run.jobs[job].commits.get(epoch + 1)
            is_due = commit and run.latest(commit.revision) < call["t"]
        is_calm = faults_during(run, call) in ([], ["kill"], ["pause"])
        if is_due and is_calm and call["exit"] != 0 and job not in lives.doomed:
            yield said(call)


def names_mean_the_right_job(run: Run):
    """No job of that name that was there all through the call had a better claim to it.

    Your own jobs come first. Then, for a model, those that are done. Then the newest.
    """
    lives = _Lives(run)
    for probe in (each for each in probes(run, "name") if each["answer"]):
        answer, is_model = probe["answer"], probe["op"] == "predict"
        named = [job for job, view in lives.views.items() if view["name"] == probe["args"][1]]
        is_own = {job: lives.views[job]["user"] == probe["by"] for job in named}
        if is_model:
            # An answer does not name its job. Twins share a fingerprint, so take the best claim.
            epoch, fingerprint = answer["epoch"], answer["fingerprint"]
            claims = [
                (is_own[job], epoch == run.jobs[job].spec.last_epoch, job)
                for job in named
                if _fingerprint(run, job, epoch) == fingerprint
            ]
        else:
            claims = [(is_own[job], False, job) for job in named if job == answer["job"]]
        rivals = [
            (is_own[job], is_model and lives.done_at[job] < probe["t"], job)
            for job in named
            if lives.is_there_throughout(job, probe)
        ]
        if not claims or max(claims + rivals) not in claims:
            yield f"{probe['by']}'s {said(probe)}: it gave one of {claims}, beside {rivals}"


def only_owners_change_jobs(run: Run):
    """Another user's request fails, unless the job has gone."""
    lives = _Lives(run)
    for probe in probes(run, "intrusion"):
        if probe["exit"] == 0 and lives.is_there_throughout(probe["job"], probe):
            yield f"{probe['by']}'s {said(probe)}"


def each_change_has_one_event(run: Run):
    cancelled = {
        job_key(key)[0]
        for revision in run.revisions
        for key, value in revision.changes.items()
        if job_key(key)[1] == "progress" and value and value["cancelled"]
    }
    for probe in probes(run, "events"):
        events = probe["answer"]["events"] if probe["answer"] else []
        if not events or [it["number"] for it in events] != list(range(1, len(events) + 1)):
            yield f"the events are not numbered consecutively: {said(probe)}"
        counts = Counter((event["action"], event.get("job")) for event in events)
        for job in run.jobs.values():
            wanted = {
                "submit": True,
                "cancel": job.number in cancelled,
                "delete": job.deleted_revision and not job.expired_after_seconds,
                "expire": job.expired_after_seconds,
            }
            for action, happened in wanted.items():
                if (found := counts[action, job.number]) != bool(happened):
                    yield f"job {job.number} has {found} events of the kind {action}"


def comparisons_and_audits_are_true(run: Run):
    for probe in (each for each in probes(run, "comparison") if each["answer"]):
        old, new = sides = [probe["answer"][side] for side in ("old", "new")]
        committed = [
            _fingerprint(run, job, side["epoch"]) == side["fingerprint"]
            for job, side in zip(probe["jobs"], sides, strict=True)
        ]
        is_same = old["fingerprint"] == new["fingerprint"]
        if not all(committed) or probe["answer"]["identical"] != is_same:
            yield f"{said(probe)}: {probe['answer']}"
    for probe in probes(run, "audit"):
        if probe["exit"] not in (1, 0 if probe["is_own"] else 4):
            yield said(probe)


def impossible_jobs_are_refused(run: Run):
    """A job that cannot fit ends with status 3, and one with a bad line with 2, and both say why.

    Only a fault excuses status 1, which says that the cluster could not be reached.
    """
    for purpose, status in (("too large", 3), ("bad line", 2)):
        for probe in probes(run, purpose):
            is_excused = probe["exit"] == 1 and faults_during(run, probe)
            says_why = probe.get("at", "fit") in probe["error"]
            if not is_excused and not (probe["exit"] == status and says_why):
                yield said(probe)


def scoring_jobs_finish_whole(run: Run) -> Iterator[str]:
    """No fault fails a scoring job, and it leaves only its parts and `_SUCCESS`.

    Its command may fail if it cannot reach the cluster. The answers are checked as any others are.
    """
    for event in run.of("answers"):
        if event["besides_parts"] != ["_SUCCESS"]:
            yield f"{event['folder']} had {event['besides_parts']} at {event['t']:.3f}"
    cancelled = {probe["job"] for probe in probes(run, "cancel of scoring")}
    forbidden = {probe["folder"] for probe in probes(run, "forbidden folder")}
    for probe in probes(run, "last list"):
        if not probe["answer"]:
            yield said(probe)
        for view in (probe["answer"] or {}).get("jobs", []):
            if not view["scoring"] or (view["state"] == "cancelled" and view["job"] in cancelled):
                continue
            if view["state"] != ("failed" if view["scoring"]["out"] in forbidden else "done"):
                yield f"scoring job {view['job']} was left {view['state']}: {view['error']}"


def archived_models_equal_the_reference(run: Run) -> Iterator[str]:
    """Once `wait` has returned, the archive has the model, even after the job has been deleted."""
    for event in run.of("archived"):
        last_epoch, found = Spec.named(event["spec"]).last_epoch, event["model"]
        reference = run.references[event["spec"], "export", None, last_epoch]
        if not found or found["sha256"] != reference["sha256"]:
            yield f"job {event['job']} had {found} in {event['address']} at {event['t']:.3f}"


def probes_end_in_time(run: Run):
    for probe in run.of("probe"):
        seconds = probe["end"] - probe["t"]
        if probe["exit"] not in range(6) or (
            probe["op"] in _QUICK_OPS and seconds > _QUICK_SECONDS
        ):
            yield f"{said(probe)}, after {seconds:.0f} s"


CHECKS = [
    ended_jobs_stay_so,
    queries_survive_one_dead_node,
    names_mean_the_right_job,
    only_owners_change_jobs,
    each_change_has_one_event,
    comparisons_and_audits_are_true,
    impossible_jobs_are_refused,
    scoring_jobs_finish_whole,
    archived_models_equal_the_reference,
    checks.saved.only_caches_are_dropped,
    probes_end_in_time,
]


def violations(run: Run, more: tuple[Check, ...]) -> dict[str, list[str]]:
    """Runs the checks of every scenario, these and a profile's own, and returns what they found."""
    wanted = [*checks.CHECKS, *CHECKS, *more]
    if any("large_records" in each["faults"] for each in run.of("round")):
        wanted.remove(checks.saved.saved_means_two_machines)  # The disks were not always watched.
    found = {check.__name__: list(check(run)) for check in wanted}
    return {name: each for name, each in found.items() if each}
