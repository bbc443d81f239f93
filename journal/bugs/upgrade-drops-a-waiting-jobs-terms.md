# An upgrade dropped a waiting job's terms

**How it showed.** A job with `--terms plain` that waited at an upgrade from 0.10.0 ended with the default terms' model, and its `--key` then refused the same command.

**Found by:** a tester of the operator's tools.

**The cause.** The migration from 0.9.0 writes `plain` into every job. A job that starts afresh had its terms cleared to undo that, whichever release it came from.

**The fix.** They are cleared only below recipe 11, where no user could have chosen them.

**The test.** `a_waiting_job_keeps_the_terms_that_its_user_has_chosen`.

**The cost.** None.
