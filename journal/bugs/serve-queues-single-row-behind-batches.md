# Some requests of one row waited behind all batches

**How it showed.** With batches queued, one row with `label_separator` or a `top` of 101 got status 503 after 5 s.

**Cause.** Such requests, and those of over 16 KiB, counted as batches, so that they could not delay the quick ones.

**Fix.** They have a third pool, with the priority of small requests. Rows are counted in bodies of up to 2 MiB, which
is twice what four of the longest rows take.

**Test.** `no_request_of_a_few_rows_waits_for_a_batch`. It blocks the batches' thread, where the test that it replaces
counted the batches that were answered meanwhile.

**Cost.** Another `--threads` threads, idle unless such requests come. A batch of 16 KiB to 2 MiB is now parsed twice.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
