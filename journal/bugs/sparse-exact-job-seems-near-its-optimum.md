# sparse-exact-job-seems-near-its-optimum

**How it showed.** After two epochs on sparse rows, an `--exact` job stated a distance of 0 from its optimum, where it was 46%.

**Found by:** a trial of the last release's final code.

**The cause.** The gradient was measured on 4,096 rows, which cannot show one that is spread over many rare features.

**The fix.** The distance is measured on all the rows, for a sample of the weights. See [the journal](../solver.md#recipe-14-all-the-rows-and-some-of-the-weights).

**The test.** `test_a_job_of_rare_features_says_that_it_is_far`.

**The cost.** One machine scores every row once more, and four class blocks twice. A job that is too large for that says that it has not measured its distance.
