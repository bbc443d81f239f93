# A recovery took an older history in silence

**How it showed.** A backup was restored and recovered as a rehearsal, and one node kept that folder when the live ones were
put back. `cluster recover` took its old records without a warning, and the later jobs were deleted.

**Cause.** A lineage claimed to contain every position that had fewer recoveries, and replicas were ranked by their
recoveries first.

**Fix.** A recovery now keeps the list of earlier leaders, and records what `--force` gave up: the positions that it saw
and lacked, and the nodes that did not answer. Those nodes can still join. Any other position is of another history, so it
raises the alarm, and a recovery refuses. `--force` takes the history with the most changes, and the result counts more
recoveries than either, so no term is used again.

A first version let a later recovery rely on what had been given up. A rehearsal that was forced then still won in silence.
So that record now only lets nodes join, and a recovery objects to every position that its source has not passed through.

A position from before the last 64 leaders cannot be checked. A recovery now objects to one. A joining node is still let in
with one, because otherwise any node that had been away for long would stop the cluster.

**Tests.** `a_history_does_not_win_in_silence_because_it_has_been_recovered` and
`a_recovery_supersedes_only_what_it_saw_or_was_told_to_go_on_without`.

**Cost.** Two more fields in `rotamax/history`. A node that the recovered records do not name, and that returns later with
changes that were lost, now raises the alarm again.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
