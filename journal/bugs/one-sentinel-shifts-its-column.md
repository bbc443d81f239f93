# one-sentinel-shifts-its-column

**How it showed.** One value of 99999 in a dense column of 500 rows took top-1 from 62.4 to 38.9. Two in 1,900 rows took it
from 68.3 to 62.9.

**Found by:** a fuzzer of messy tables.

**The cause.** A column's size left out such a value, but its centre did not. So the column was not scaled down, and centring
gave every row a large value in it.

**The fix.** A column is *shifted* if its spread about its centre is over twice its size, which takes such a value. It is then
measured without its spikes, and gets limits, whether or not it is tiny. [The first attempt](messy-columns-are-scaled-wrongly.md)
lacked the limits. If its spikes cannot be told from the rest, as in a column that is otherwise constant, it is scaled down.

**The test.** `test_a_few_sentinels_do_not_shift_their_column`, in `tests/known_issues/test_sentinels.py`.

**The cost.** Such data gets another fingerprint, and the sentinel is clamped, so it cannot mark a class of one row. A column
that is scaled down has no limit: with sentinels in 0.2% of later rows, log-loss was 1.14 where it is 0.92 without any.

**The measurements.** They are of this fix and of [inheriting limits](small-child-loses-its-parents-limits.md), on 400 random
tables of 2 to 12 columns. Parents had 20 to 2,000 rows, and children 6 to 400. No rule was changed after seeing them. A run is
worse if its log-loss rose by a tenth or its top-1 fell by 3 points, and otherwise better if either improved by as much.

| | Runs | Other bits | Better | Worse |
|---|---|---|---|---|
| No sentinels, cold start | 80 | 0 | 0 | 0 |
| … its child | 80 | 2 | 0 | 0 |
| One or two sentinels, cold start | 160 | 100 | 66 | 15 |
| … its child | 160 | 101 | 48 | 9 |
| Sentinels in 0.2% or 0.5% of the rows, cold start | 160 | 2 | 2 | 0 |
| … its child, whose column may have changed | 160 | 32 | 15 | 7 |

The two children without sentinels had parents with a tiny column. In the 100 cold starts that changed, the mean top-1 went
from 49.3 to 60.6, and is 61.0 without the sentinel. The median log-loss went from 1.45 to 0.88, and is 0.90 without it.

The 15 worse cold starts had 20 or 50 rows, and the 7 worse children of the last line at most 60. Nearly all of the worse runs
now score about as they do without the sentinel: so few rows are overfitted, and the shift had kept them from being learnt.
The largest loss of top-1 was from 59.6 to 43.1, where the same child without its sentinel has 43.2. In one child neither
model had a limit, and test rows with 1e9 took the log-loss from 1.2 million to 3.4 million.
