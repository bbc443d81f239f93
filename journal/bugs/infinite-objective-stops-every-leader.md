# An infinite objective stopped every leader

**How it showed.** Tiny label weights made a validation's objective infinite. After the next change of leader, no node
could read the records. With smaller weights still, `train` wrote a model that could not be opened.

**Cause.** `serde_json` writes a number that is not finite as `null`, and does not read that back. One unreadable record
was fatal for the whole cluster.

**Fix.** Stored figures read `null` as infinity, which also opens the records and models that were written before. The
leader and the model's writer read everything back before they store it. An infinite penalty is refused. A new leader
sets aside a job whose records are unreadable, missing or contradictory, and keeps its objects until it is deleted or
mended. It skips an unreadable event or record of a node. It still refuses to lead without the records of the cluster,
the policy or a user, since guessing those could let someone in or delete a job.

**Test.** `figures_that_are_not_finite_are_read_back_by_the_next_leader` in `crates/leader/tests/leader.rs`,
`an_infinite_penalty_is_refused_and_an_infinite_figure_can_be_read_back` in `crates/cli/tests`, and
`crates/sim/tests/regressions/damaged_records.rs`. Random scenarios damage records too.

**Cost.** The leader parses each record once more as it writes it. There is a new state, `damaged`. While a job is set
aside, nothing that nodes had when they joined is removed. A first attempt kept only what no other job wanted then, and
the simulator showed that deleting a job with the same data destroyed it.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
