# messy-columns-are-scaled-wrongly

**Found by:** a fuzzer of messy tables, which compared the program with e5a49b2c.

These are four faults of ingest. The first two were made, or made commoner, by
[measuring columns without their spikes](spikes-in-a-useful-tiny-column-give-extreme-scores.md). The tests are in
`crates/local/tests/local/known_truth.rs`.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| Top-1 was 55.6, where the true model has 72.0. | Columns that are large only until they are centred did not count towards the usual value, so the tiny ones looked usual. | They count, if that doubles the usual value. | `tiny_columns_are_learnt_beside_columns_that_are_large_until_they_are_centred` |
| Log-loss rose from 4 to 316. | A column was measured without its spikes, but a second verdict found it no longer tiny, so it was not clamped. | It keeps its first verdict. | `a_column_with_spikes_is_clamped_even_if_no_larger_one_is_useful_with_its_own` |
| A column with sentinels beside rows of length 1 raised log-loss from 1.00 to 1.15. | Only the rows with a sentinel were sampled, so the column was centred on it. | The rows of length 1 count as lacking such a column. | `sentinels_in_a_small_column_do_not_wreck_rows_of_length_one` |
| Top-1 was 69.1, where the true model has 82.8. | With no large column, a share was divided by an empty sum, which is negative zero. If all the other columns were a little over the usual size, a tiny one then had no room to grow. | It gets its share. | `a_tiny_column_is_learnt_beside_columns_whose_spread_is_a_little_over_one` |

**The cost.** Such data gets another fingerprint. Models of e5a49b2c are audited by their own rules.
[The measurements](changed-column-wrecks-a-warm-start.md) are with those of warm starts.

**What was left.** A column's size leaves out its largest value, but with under 1,000 rows its centre did not. One
sentinel then shifted the column in every row, and the column was not scaled down. That
took top-1 from 62.1 to 38.9, as it does in e5a49b2c. With tiny columns beside it, one table went from 25.8 there to 9.2.

To leave the value out of the centre too was tried, and undone. The column was then learnt at its usual size, with no
limit, so later sentinels got extreme scores. Of 400 small data sets, 10 were better and 23 were worse, one of them by a
log-loss of 4 million. Such a column needs a limit as well, or to be scaled down, and
[it now gets one or the other](one-sentinel-shifts-its-column.md).
