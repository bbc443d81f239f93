"""Checks promise 3, that each class block has one writer.

A writer that was fenced off still computes the right bits, so no comparison of bits can show that
its work was refused. These checks read what the leaders accepted instead.
"""

from collections import defaultdict

from .run import Run, job_key


def only_the_leader_writes(run: Run):
    """Every write, even a repeated one, falls in a term, and is made by that term's leader.

    Each transaction names its author by a random number, and each saved block names its term.
    """
    authors, terms = {}, {}
    for revision in (each for each in run.revisions if each.written):
        number, term, author = revision.number, revision.term, revision.author
        if term is None or author is None:
            yield f"revision {number} was written without a leader, or does not name one"
        elif authors.setdefault(term, author) != author or terms.setdefault(author, term) != term:
            yield f"revision {number} is in term {term}, and was not written by its leader"
        for key, page in revision.written.items():
            if job_key(key)[1] == "blocks" and page:
                if any(block["writer"]["term"] != term for block in page):
                    yield f"{key} has another term's work, and was written in term {term}"


class _Acceptances:
    """The slice replicas that the leaders had, and what they accepted in each run of an epoch."""

    def __init__(self):
        self.runs = defaultdict(list)
        self._live, self._fenced, self._tasks = set(), set(), {}

    def take(self, step: dict):
        job, leader = step["job"], step["node"]
        match step["step"]:
            case "hold":
                if (job, step["hold"]) in self._live or step["hold"] in self._fenced:
                    yield f"token {step['hold']} was used again at {step['t']:.3f}"
                self._live.add((job, step["hold"]))
            case "fence":
                self._live.discard((job, step["hold"]))
                self._fenced.add(step["hold"])
            case "start":
                self.runs[leader, job, step["epoch"]].append({})
            case "drop":
                self.runs[leader, job, step["epoch"]][-1].pop((step["block"], step["part"]), None)
            case "accept":
                yield from self._accept(step, self.runs[leader, job, step["epoch"]][-1])

    def _accept(self, step: dict, accepted: dict):
        job, hold, writer = step["job"], step["hold"], step["writer"]
        piece = step["block"], step["part"]
        what = f"job {job}'s class block and part {piece} of epoch {step['epoch']}"
        if (job, hold) not in self._live or hold.split(".")[0] != writer.split(".")[0]:
            yield f"{what} was accepted at {step['t']:.3f}, after replica {hold} was fenced off"
        if piece in accepted or (step["block"], None) in accepted:
            yield f"{what} was given a second writer at {step['t']:.3f}"
        task = job, step["epoch"], hold
        if self._tasks.setdefault(writer, task) != task:
            yield f"token {writer} was used again at {step['t']:.3f}"
        if step["part"] is None:
            # The class block takes the place of the parts that it was combined from.
            for part in [each for each in accepted if each[0] == step["block"]]:
                del accepted[part]
        accepted[piece] = step["digest"], writer


def one_writer_and_none_after_its_fence(run: Run):
    """A result comes from a live replica, and replaces another only if that one was dropped.

    A commit in etcd is made of exactly the class blocks that one run of its epoch had accepted.
    """
    acceptances = _Acceptances()
    for step in run.of("step"):
        yield from acceptances.take(step)
    leaders = {revision.number: revision.leader for revision in run.revisions}
    logged = {event["node"] for event in run.of("log")}
    if not logged:
        yield "no node's log was kept"
    for job in run.jobs.values():
        for epoch, commit in job.commits.items():
            committed = {
                index: (block["object"]["digest"], "{term}.{serial}".format(**block["writer"]))
                for index, block in enumerate(commit.blocks)
            }
            runs = acceptances.runs[leaders[commit.revision], job.number, epoch]
            whole = [{b: it for (b, part), it in each.items() if part is None} for each in runs]
            # A real machine that was destroyed took its log with it.
            if leaders[commit.revision] in logged and committed not in whole:
                yield f"job {job.number}'s epoch {epoch} is not made of its accepted laps"
