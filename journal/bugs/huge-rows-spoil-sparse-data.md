# huge-rows-spoil-sparse-data

**How it showed.** With 1% of the rows of sparse data multiplied by 1,000, top-1 on the other rows fell from 33% to 17%.

**The cause.** A column's size is measured in a sample, with only a thousandth of its values clamped. About half of the
columns had two or more huge values there. They looked a hundred times as large as the rest, and were scaled down in
every row.

**The fix.** Columns are measured without the rows that are huge as a whole, which means that nine tenths of their
values are over four times their columns' medians. A row with one large column is not such a row, so prices are still
found. Clamping more values was not tried again, since it [cost accuracy on heavy tails](../columns.md#what-else-was-tried).

**The test.** `a_few_huge_rows_do_not_spoil_sparse_data`, in `crates/local/tests/local/known_truth.rs`.

**The cost.** Data that has such rows, and columns out of scale, may get other bits.

[Recipe 5](../recipe-5.md#huge-rows-tiny-columns-and-spikes) has the measurements.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
