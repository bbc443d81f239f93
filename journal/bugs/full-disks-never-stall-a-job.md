# A job that full disks held up was not shown as stalled

**How it showed.** A job that had waited 90 s for disk was still `loading` or `training`, so the alert for stalled jobs
could not fire.

**Cause.** A job with a running task was never stalled, and such a job keeps starting writes that fail.

**Fix.** The first job counts as blocked for as long as the disks go on being full although it has pre-empted the others.

**Test.** `disks_that_filled_up_while_a_node_was_away_share_their_copies_with_it` has one more assertion.

**Cost.** None.

**Found by:** a tester of the operator's tools.
