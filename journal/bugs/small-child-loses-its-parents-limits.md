# small-child-loses-its-parents-limits

**How it showed.** A warm start on 12 rows inherited the weights of a small column that its parent had clamped, but not the
limit. On rows with sentinels its log-loss went from 0.46 to 195. With 300 rows, in which the column was not quite tiny, it
went from 0.66 to 45.

**Found by:** a fuzzer of messy tables. [Limits](spikes-in-a-useful-tiny-column-give-extreme-scores.md) had made the bug.

**The cause.** A model's limits came only from its own rows.

**The fix.** `Inheritance::limits` gives a child its parent's limit for each column whose weights it inherits, if its own
data has none. They go into the schedule and the model's catalogue, so they pass on to the next child too. A cluster saves
them in the header that a warm start already had for its parent's names, and the data set stays as it is.

- If the child has 32 values of the column, their having no limit shows that it is not tiny. The limit is then widened to
  4 times the usual size, so that a column which has grown is not cut off. A narrow one
  [is not widened](warm-start-forgets-a-weekly-rate.md).
- The limit includes zero unless every row has the column, because training does not clamp a value that a row lacks.
- A limit that is inherited may be wide, so such a column is also left out if it has
  [grown or moved](changed-column-wrecks-a-warm-start.md) as much as one without a limit would have to.

**The tests.** `test_a_child_keeps_its_parents_limits` and `test_a_cluster_inherits_limits_as_one_machine_does`, in
`tests/known_issues/test_sentinels.py`.

**The cost.** Such a child gets another fingerprint, and clamps the column even if a few of its own rows are rightly beyond
the limit. If the parent has limits, a cluster matches the features once more, while it makes the schedule. A column that is
learnt afresh inherits no limit, so the model is linear in it, as that of a cold start is.
[The measurements](one-sentinel-shifts-its-column.md) cover both fixes.
