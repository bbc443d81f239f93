"""The checks of tables, limited answers, the store and the metrics, on the record of `shops`."""

import math
from collections.abc import Iterator
from itertools import pairwise

from ..checks import Run
from ..lakes import SEPARATOR
from .checks import faults_during, probes, said

# A node waits three seconds for the leader's overview, and then shows it for one.
METRICS_AGE_SECONDS = 4


def _last_fingerprint(run: Run, number: int) -> str | None:
    job = run.jobs[number]
    commit = job.commits.get(job.spec.last_epoch)
    return commit and commit.summary["fingerprint"]


def _plain(run: Run, number: int) -> dict:
    return run.references[run.jobs[number].spec.name, "plain", None, 0]


def tables_give_the_model_of_their_wanted_rows(run: Run) -> Iterator[str]:
    """A job ends as one does whose file has no deleted, unclassified or test row."""
    for number in run.jobs:
        if _last_fingerprint(run, number) not in (None, _plain(run, number)["fingerprint"]):
            yield f"job {number} is not the model of the plain file"


def taken_terms_give_the_same_model(run: Run) -> Iterator[str]:
    for probe in probes(run, "same terms"):
        if answer := probe["answer"]:
            if answer["fingerprint"] != _last_fingerprint(run, probe["job"]):
                yield f"{said(probe)}: it is not the model of job {probe['job']}"
        elif probe["exit"] != 1 or not faults_during(run, probe):
            yield said(probe)


def _is_under(label: str, branch: str) -> bool:
    return f"{label}{SEPARATOR}".startswith(f"{branch}{SEPARATOR}")


def answers_keep_to_their_limits(run: Run) -> Iterator[str]:
    """A row gets just the allowed classes, in their order, and they share a total of 1."""
    for it in run.of("limited"):
        rows = zip(it["branches"], it["free"], it["limited"], strict=True)
        for row, (branch, free, limited) in enumerate(rows):
            allowed = [
                each["label"]
                for each in free
                if (not branch or _is_under(each["label"], branch))
                and not any(_is_under(each["label"], barred) for barred in it["excluded"])
            ]
            total = sum(each["probability"] for each in limited)
            labels = [each["label"] for each in limited]
            if labels != (allowed or [None]) or abs(total - bool(allowed)) > 1e-4:
                yield f"at {it['t']:.3f}, job {it['job']} gave row {row} {limited}, not {allowed}"


def _entries(run: Run) -> list[dict]:
    return [it for probe in probes(run, "store's history") for it in probe["answer"]["entries"]]


def the_store_has_one_true_history(run: Run) -> Iterator[str]:
    """Each model was judged against the live one, is promoted once, and is the reference's."""
    entries = _entries(run)
    if not entries or [it["number"] for it in entries] != list(range(1, len(entries) + 1)):
        yield "the store's entries are not numbered consecutively"
        return
    replaced = {entries[0]["live"]["fingerprint"]: None}
    for before, entry in pairwise(entries):
        was, now, model = (
            it["fingerprint"] for it in (before["live"], entry["live"], entry["model"])
        )
        match entry["event"]:
            case "promoted":
                is_right = (entry["against"], now) == (was, model) and model not in replaced
                replaced[model] = was
            case "rolled_back":
                is_right = (model, now) == (was, replaced.get(was))
            case _:
                is_right = (entry["event"], now) == ("rejected", was)
        if not is_right:
            yield f"after {was} was live, the store has {entry}"
    exports = {
        (it["fingerprint"], it["sha256"]) for it in run.of("reference") if it["op"] == "export"
    }
    for it in run.of("stored"):
        named = entries[it["entry"] - 1]["model"]["fingerprint"]
        if (named, it["sha256"]) not in exports:
            yield f"the model of entry {it['entry']} is not the reference's"


def the_stores_commands_tell_the_truth(run: Run) -> Iterator[str]:
    """Each names a model that was live during the call, and no two claim one entry."""
    entries, calls = _entries(run), probes(run, "store")
    changes = [it for it in calls if (it["answer"] or {}).get("changed")]
    if len({it["answer"]["entry"] for it in changes}) < len(changes):
        yield "two commands made the same entry"
    made_at = min((it["end"] for it in changes), default=math.inf)
    for call in calls:
        if not (answer := call["answer"]):
            if call["op"] == "predict" and made_at < call["t"]:
                yield said(call)
            continue
        first = max((it["answer"]["entry"] for it in changes if it["end"] < call["t"]), default=1)
        later = (it["answer"]["entry"] for it in changes if call["end"] < it["t"])
        during = entries[first - 1 : min(later, default=len(entries) + 1) - 1]
        live = answer.get("live", answer)["fingerprint"]
        if live not in {it["live"]["fingerprint"] for it in during}:
            yield f"{said(call)}: {live} was not live then"
        if call["op"] == "promote" and live != _last_fingerprint(run, call["job"]):
            yield f"{said(call)}: its model is not live"


def metrics_tell_the_truth(run: Run) -> Iterator[str]:
    """They show only committed epochs and the true rows. With no fault they are also up to date."""
    views = [(call["end"], job, view["committed_epoch"]) for call, job, view in run.views()]
    for it in run.of("scrape"):
        since = it["t"] - METRICS_AGE_SECONDS
        is_calm = not faults_during(run, it | {"t": since})
        if is_calm and not it["reachable"]:
            yield f"the metrics at {it['t']:.3f} had no leader"
        for job in (job for job in run.jobs.values() if str(job.number) in it["committed_epoch"]):
            epoch, rows = (it[name].get(str(job.number)) for name in ("committed_epoch", "rows"))
            commit = job.commits.get(epoch)
            is_early = epoch and (not commit or it["end"] < run.earliest(commit.revision))
            seen = (shown for end, number, shown in views if number == job.number and end < since)
            is_old = is_calm and epoch < max(seen, default=0)
            if is_early or is_old or (epoch and rows != _plain(run, job.number)["rows"]):
                yield f"at {it['t']:.3f}, job {job.number} had epoch {epoch} and {rows} rows"


CHECKS = (
    tables_give_the_model_of_their_wanted_rows,
    taken_terms_give_the_same_model,
    answers_keep_to_their_limits,
    the_store_has_one_true_history,
    the_stores_commands_tell_the_truth,
    metrics_tell_the_truth,
)
