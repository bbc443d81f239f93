# curves-in-a-plain-matrix-are-not-learnt

**How it showed.** Curves whose level and slope varied a hundred times as much as their detail gave a top-1 of 6% as a matrix, and
84% as a vector column.

**Found by:** a tester.

**The cause.** Only whitening lets a few epochs learn such detail, and a matrix was whitened only if its rows were of similar
lengths. But a few dominant directions are just what makes lengths uneven.

**The fix.** Ingest regresses up to 32 sampled columns on each other. If that explains 97% of a typical one, the matrix is
whitened even if its rows are uneven, or it has as few as eight columns.

| Top-1 in 30 classes | Before | Now |
|---|---|---|
| 32 columns, with a level and a slope 100 times the detail | 5.9 | 83.4 |
| 10 times | 77.0 | 83.2 |
| 6 times, which is not whitened | 81.8 | 81.8 |
| 128 columns with a log-normal level | 25.1 | 89.8 |
| 8 such columns | 25.1 | 61.8 |
| KEEL's `texture` | 98.7 | 99.8 |

Twelve more of KEEL's matrices moved by at most 0.1.

**What failed.** Allowing longer rows in proportion to the columns' mean squared correlation missed log-normal levels. With no limit on
the lengths, rows that had log-normal factors of spread 1.5 gained 11 points, but their log-loss rose from 1.35 to 2.25.

**The test.** The script of this name, and `test_a_common_level_does_not_hide_a_matrixs_detail`.

**The cost.** Dense data of 8 to 31 columns is now given the memory that it would need as vectors. A matrix is still not whitened
with a `C` of the user's own, with under eight columns, or if fewer than half of its columns are collinear.
