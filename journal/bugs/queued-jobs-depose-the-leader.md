# Queued jobs deposed the leader

**How it showed.** With 89 queued jobs of 80,000 classes, the leader computed for longer than its lease.

**Cause.** Each waiting job was judged against every other at each review, and both were laid out afresh each time.

**Fix.** What all the jobs take is added up once, until a verdict changes it. An admitted job keeps its layout. One pass
goes through a bounded number of blocks. If verdicts are still due, the next pass follows after the leader's other work.

**Test.** `a_long_queue_is_judged_in_short_steps`, in `crates/leader/src/queue/tests.rs`.

**Cost.** Behind about 200 such jobs that wait for admission, one is not judged again until it has moved up.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
