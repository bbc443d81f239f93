# slow-bucket-costs-an-attempt-at-the-model

**How it showed.** With a bucket that took 1 MB/s, a run dropped two sound drafts, and sent 111 MB for a model of 31.

**Found by:** a tester of the known issues.

**The cause.** The leader gave a share a fixed time. Once that was mended the run still sent over 55 MB for 36, because the client gave each part only 30 s before it began again.

**The fix.** Shares report their progress, and only silence is limited. Nothing shows how far a request's body has come, so a large write's limit follows its size and the last one's rate.

**The test.** `slow_work_has_no_limit_while_it_moves`, and `a_large_write_has_more_time_unless_the_store_is_known_to_be_quick`.

**The cost.** If a process's first part of 8 MiB gets no answer at all, it is sent again after 197 s and not 30.
