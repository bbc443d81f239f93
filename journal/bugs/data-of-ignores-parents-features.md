# `--data-of` compared only the options that were typed

**How it showed.** A warm start ran on other features than its parent's, and the features that a job had chosen were
refused for its own data.

**Cause.** The client did not inherit for `--data-of`, and the leader compared keys as they were written.

**Fix.** The client always inherits, in `tune` too. `ReadOptions::difference_from` compares what is in effect after
choosing and defaults. In a warm start, a limit that the parent left at its default counts as that default.

**Test.** `stored_data_serves_only_a_job_that_would_have_read_it_in_the_same_way`, and the tests of
`options/stored_data.rs`.

**Cost.** Such warm starts are now refused, because stored data cannot be given other features. So is `--ngrams 2` alone
for data that also has runs of characters.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
