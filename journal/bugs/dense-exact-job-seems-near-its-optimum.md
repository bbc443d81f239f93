# dense-exact-job-seems-near-its-optimum

**How it showed.** With the default epochs on nearly separable columns, an `--exact` job stated 1.5% for at least 15%.

**Found by:** a tester of the known faults.

**The cause.** A sample has hardly any of the rows that a class is unsure of, and the estimate took a class's curvature to be the same in all rows.

**The fix.** The distance is measured on all the rows, for a sample of the weights. See [the journal](../solver.md#recipe-14-all-the-rows-and-some-of-the-weights). Each
weight also moves with its class's intercept.

**The test.** `test_a_job_of_nearly_separable_columns_says_that_it_is_far`.

**The cost.** One machine scores every row once more, and four class blocks twice. A job that is too large for that says that it has not measured its distance.
