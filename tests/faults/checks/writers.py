"""Promise 3. A stale owner computes the right bits, so only the acceptances can show fencing."""

from collections import defaultdict

from .run import Job, Revision, Run, job_key


def only_the_leader_writes(run: Run):
    """Every write, even a repeated one, falls in a term. Its tickets are of that term, and new."""
    used = set()
    for revision in run.revisions:
        if revision.written and revision.term is None:
            yield f"revision {revision.number} was written while there was no leader"
        for key, value in revision.written.items():
            _, kind, rest = job_key(key)
            if kind in ("rings", "batches") and value is not None:
                if int(rest[0].split(".")[0]) != revision.term:
                    yield f"{key} was written in term {revision.term}, at {revision.number}"
                if rest[0] in used and key in revision.changes:
                    yield f"the ticket of {key} was used again at revision {revision.number}"
                used.add(rest[0])


def _laps(batch: dict) -> set[tuple[int, int]]:
    return {(batch["epoch"], block) for block, _ in batch["laps"]}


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
        # A transaction may revoke a batch, and accept the laps that were run in its place.
        for other in [k for k in self.batches if revision.changes.get(k, True) is None]:
            if _laps(self.batches[other]) & _laps(batch):
                del self.batches[other]
        self.batches[key] = batch
        blocks = [block for block, _ in self.accepted(batch["epoch"])]
        if len(blocks) != len(set(blocks)):
            yield f"{key} gave a class block of epoch {batch['epoch']} a second writer"

    def commit(self, job: Job, epoch: int):
        self.committed = epoch
        accepted = sorted(self.accepted(epoch), key=lambda lap: lap[0])
        if accepted != [list(lap) for lap in enumerate(job.commits[epoch].blocks)]:
            yield f"job {job.number}'s epoch {epoch} is not made of its accepted laps, once each"


def _order(change: tuple) -> tuple:
    """A transaction may hold many steps. It is judged as if they came in the one lawful order."""
    key, value = change
    kind = job_key(key)[1]
    if value is None:
        return (2,)
    return (1, value["epoch"], kind == "epochs") if kind in ("batches", "epochs") else (0,)


def one_writer_and_none_after_its_fence(run: Run):
    ledgers = defaultdict(_Ledger)
    for revision in run.revisions:
        for key, value in sorted(revision.changes.items(), key=_order):
            job, kind, rest = job_key(key)
            ledger = ledgers[job]
            match kind, value:
                case "rings", None:
                    ledger.rings.discard(rest[0])
                case "rings", _:
                    ledger.rings.add(rest[0])
                case "batches", None:
                    ledger.batches.pop(key, None)
                case "batches", _:
                    yield from ledger.accept(revision, key, value)
                case "epochs", {"epoch": epoch}:
                    yield from ledger.commit(run.jobs[job], epoch)
