"""Promise 3. A stale owner computes the right bits, so only the acceptances can show fencing."""

from collections import defaultdict

from .run import Revision, Run, job_key


def only_the_leader_writes(run: Run):
    """Every write falls in a term, and the tickets in it are of that term and new."""
    used = set()
    for revision in run.revisions:
        if revision.changes and revision.term is None:
            yield f"revision {revision.number} was written while there was no leader"
        for key, value in revision.changes.items():
            _, kind, rest = job_key(key)
            if kind in ("rings", "batches") and value is not None:
                if int(rest[0].split(".")[0]) != revision.term:
                    yield f"{key} was written in term {revision.term}, at {revision.number}"
                if rest[0] in used:
                    yield f"the ticket of {key} was used again at revision {revision.number}"
                used.add(rest[0])


class _Ledger:
    """One job's live generations and batches."""

    def __init__(self):
        self.rings, self.batches, self.committed = set(), {}, 0

    def accepted(self, epoch: int) -> list:
        return [lap for b in self.batches.values() if b["epoch"] == epoch for lap in b["laps"]]

    def accept(self, revision: Revision, key: str, batch: dict):
        term, serial = batch["generation"]["term"], batch["generation"]["serial"]
        if term != revision.term or f"{term}.{serial}" not in self.rings:
            yield f"{key} was accepted at {revision.number}, after {term}.{serial} was fenced off"
        if batch["epoch"] != self.committed + 1:
            yield f"{key} is of epoch {batch['epoch']}, and the counter was {self.committed}"
        self.batches[key] = batch
        blocks = [block for block, _ in self.accepted(batch["epoch"])]
        if len(blocks) != len(set(blocks)):
            yield f"{key} gave a class block of epoch {batch['epoch']} a second writer"


def one_writer_and_none_after_its_fence(run: Run):
    ledgers = defaultdict(_Ledger)
    for revision in run.revisions:
        changes = [(key, *job_key(key), value) for key, value in revision.changes.items()]
        # One transaction may start a generation, accept its batches, commit them and fence it off.
        for _, job, kind, rest, value in changes:
            if kind == "rings" and value is not None:
                ledgers[job].rings.add(rest[0])
        for key, job, kind, _, value in changes:
            if kind == "batches" and value is not None:
                yield from ledgers[job].accept(revision, key, value)
        for _, job, kind, rest, value in changes:
            if kind == "epochs" and value is not None:
                epoch = ledgers[job].committed = int(rest[0])
                accepted = sorted(ledgers[job].accepted(epoch), key=lambda lap: lap[0])
                committed = [list(lap) for lap in enumerate(run.jobs[job].commits[epoch].blocks)]
                if accepted != committed:
                    yield f"job {job}'s epoch {epoch} is not made of its accepted laps, once each"
        for key, job, kind, rest, value in changes:
            if kind == "batches" and value is None:
                ledgers[job].batches.pop(key, None)
            elif kind == "rings" and value is None:
                ledgers[job].rings.discard(rest[0])
