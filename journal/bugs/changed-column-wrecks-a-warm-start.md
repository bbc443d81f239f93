# changed-column-wrecks-a-warm-start

**How it showed.** A column of about 0.01 beside rows of length 1 gained sentinels of -999, and a warm start's log-loss was
13,686 where commit e5a49b2c had 1.5. Other cases were as bad in that commit too: a column that gained sentinels, grew,
moved or went, and a child with `-C 1` whose parent had a column of 1e-6 (41, against 1.26 without a parent).

**Found by:** a fuzzer of messy tables, which compared the program with e5a49b2c.

**The cause.** [Limits](spikes-in-a-useful-tiny-column-give-extreme-scores.md) let a parent learn large weights, and the
guard against inheriting them left out only the very largest. It did not look at columns without limits, or at `C`. One
huge weight also coarsens the unit of its whole class block, so the other weights are rounded away.

**The fix.** `Inheritance::stand_in` leaves a column out, and moves its weights to the intercepts, in four more cases:

- It is dense and had a narrow limit, and the child has rows enough for a like one but has none.
- It had a narrow limit, and the child's own `C` keeps it from being scaled up.
- It had no limit, and the child scales it down and finds it 64 times as large, or centres it 16 times its size away.
  With 16 in the place of 64, 8 of 400 warm starts were better and 3 were worse, and the mean top-1 fell.
- It was centred, and has gone.

**The tests.** [The tests, run without their fixes](../tests-without-their-fixes.md#the-guards-of-a-warm-start) has one for
each condition. `a_warm_start_keeps_the_parents_units_and_passes_its_audit` had turned a year into a price, which is now
left out. Its second column is still wider and elsewhere, but no longer that far away.

**The cost.** Such a column is learnt afresh, which a child of few rows does badly. The first loss is that of the parent
without the column. A child that e5a49b2c trained is audited without any guard.

**What was left.** A child of very few rows kept such weights without their limit.
Its log-loss went from 0.46 to 195 on rows with sentinels, where e5a49b2c had never learnt the column. To leave the column
out there too took a child without sentinels from 0.41 to 0.96. The cure was
[to inherit the limit](small-child-loses-its-parents-limits.md).

**The measurements.** The tables had 1 to 20 dense columns of sizes from 1e-6 to 1e4, some with offsets, heavy tails or
sentinels, alone or beside flags or rows of length 1. Children had 40 to 6,000 rows, and most had a changed column. A run
is better or worse than that of e5a49b2c if its log-loss differs by a tenth, or its top-1 by 3 points. These 400 tables
were not among those by which the rules were chosen, though one attempt was undone because of them.
"After" includes [the fixes to ingest](messy-columns-are-scaled-wrongly.md).

| Better, and worse | Before | After |
|---|---|---|
| The parent, with no warm start | 72, 2 | 81, 0 |
| The child's rows, with no warm start | 97, 1 | 102, 1 |
| The warm start | 144, 1 | 182, 3 |
| … from a parent of e5a49b2c | 99, 2 | 176, 3 |

The worst of those three warm starts went from 4.9 to 6.2, and the one cold start, on 300 rows, from a top-1 of 24.0 to
12.7. On the 400 tables by which most rules were chosen, 17 warm starts had been worse, and 5 were before the last change
to ingest.
