# `compact` pruned away columns that counted

**How it showed.** On two classes and 40 columns of mixed scales, the default pruning took top-1 from 87.05% to 82.65%.
`--prune 0` lost nothing. Of 300 random data sets, 7 lost over 1.5 points or 4% of log-loss.

**Cause.** All weights were compared with one threshold, after a rescaled column's factor had been taken out. But a factor
only brings a column near enough for training. A column of small values kept large weights, which set the threshold,
and columns that counted for as much fell under it whole. The first guess, that the intercepts did not make up for a
centred column, was wrong: they do.

**Fix.** A model does not record the size of a numbered feature's values, so the new rule does not depend on it. A weight
is dropped only if its square is also at most `prune` times the mean of its own feature's squares. So no feature loses
more than that share. Text and tables are exempt, because rotamax chooses their values. So are the rare features of rows
of length 1, if no column was rescaled. None of the 300 data sets now loses that much.

**Test.** `a_column_is_not_pruned_away_because_another_has_large_weights`.

**Cost.** Sixteen bytes of memory for each such feature, and larger files with other checksums. The format is the same. These
are the sizes in MB for `synth --rows 40000 --features 20000 --classes 500`, before and after:

| Values | `--prune 0.002` | `--prune 0.1` |
|---|---|---|
| Rows of length 1 | 2.097, 2.098 | 0.757, 0.772 |
| All set to 1 | 1.909, 1.992 | 0.721, 1.570 |

**Found by:** a tester of the clients.
