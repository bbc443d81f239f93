# `cluster status` showed nothing to repair too early

**How it showed.** With two of four nodes down, a new leader showed `0 to repair, 0 objects unavailable` for three seconds.
The steps for an upgrade tell operators to wait for exactly that.

**Cause.** The counts came from the last review, even if there had been none, or a node had been lost since.

**Fix.** The counts are unknown from an election, or from the loss of a node or a copy, until the next review. The text
says `not counted yet`, the JSON has `null`, and the metrics are left out. The answer is not held back, because
`cluster up` polls the same request. The fault harness now waits for a count of 0, and no longer accepts `null`.

**Test.** `nothing_to_repair_is_never_shown_while_copies_are_missing`.

**Cost.** Two fields of `ClusterView` became optional.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
