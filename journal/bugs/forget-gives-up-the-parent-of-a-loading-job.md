# `forget` gave up the parent of a job that was loading

**How it showed.** A warm start was reading its files, and had the only copies of its deleted parent. Their two nodes went down, `cluster forget` without `--force`
took both, and the job failed for good.

**Found by:** a tester of the operator's tools.

**The cause.** A job's inputs were checked as its parts once it had stored its data, and as taken inputs until it was admitted. Between the two, nothing looked at them.

**The fix.** The second check covers every active job that has no stored data, and so a scoring job's models too.

**The test.** `the_last_holders_of_a_parent_stay_while_its_child_stores_its_data`.

**The cost.** None.
