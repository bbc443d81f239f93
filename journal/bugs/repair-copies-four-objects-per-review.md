# Repair copied four objects in each review

**How it showed.** With `--failure-timeout 10s`, an emptied node got 4.9 small objects a second, so 3,017 objects needed ten
minutes.

**Cause.** A node receives four copies at once, and only a review started new ones.

**Fix.** A review now fills a queue for each receiver, and the next copy starts as soon as one ends
(`leader/src/repair/copying.rs`). A failed copy keeps its place until the next review, so it is not retried at once. The
same case, with 3,532 objects, was repaired in 13 s, of which 10 s are the repair delay. So small objects are not batched.

**Test.** `the_next_repair_starts_when_one_ends_and_does_not_wait_for_a_review`.

**Cost.** The leader keeps up to 8,192 queued objects for each receiver. A repair takes more of the disks and links while it
lasts.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
