# warm-start-forgets-a-weekly-rate

**How it showed.** A column of 0.10 ± 0.03 had one value in each week. A parent of 40 weeks had a top-1 of 61.7 on the next
week, and its child of one week had 18.0. It now has 59.8.

**Found by:** a tester of recent fixes. [A guard](changed-column-wrecks-a-warm-start.md) had made the bug.

**The cause.** A constant column gets no limit. The guard took that for a sign of large values, and left the column out.

**The fix.** If the child has no limit for the column, does not scale it down and does not centre it beyond the parent's
limit, it inherits the weights with that limit, which it does not widen.

**The test.** `test_a_child_keeps_a_small_column_that_is_constant_in_its_week`, in `tests/known_issues/test_sentinels.py`.

**The cost.** A catalogue does not tell a constant column from one that has grown to the usual size, so that one is now clamped
to the parent's limit too, in later children as well. Of 100 warm starts whose small column had grown, moved or gained a
sentinel, 5 were better and 4 were worse. The worst, on 60 rows, went from a log-loss of 2.08 to 4.78, and from a top-1 of 52.1
to 47.3. None of [the 400 tables](one-sentinel-shifts-its-column.md) changed.

**What is left.** A column that varies a little within the week is scaled and clamped by that week alone, and a constant one
whose limit is under an eighth of the usual size is still left out. [A general rule](narrow-week-spoils-a-small-column.md) has since
replaced this fix, except with `--exact`.
