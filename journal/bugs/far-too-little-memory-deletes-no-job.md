# With far too little memory, no job could be deleted

**How it showed.** Two nodes with 45 kept epochs of 1,000 class blocks were started again with 32 MiB, where they had had
256. There was no leader, so the job could not be deleted.

**Cause.** A node needed its list of copies twice over to start, and the records two and a half times to be elected.

**Fix.** [Both are smaller](small-leader-passes-its-memory.md). If no node can lead within its memory, then after a
further wait one leads whose data fits, without its code. The job of that case can now be deleted.

**Test.** `test_the_leader_of_far_too_small_nodes_deletes_a_job_within_its_memory`, in `tests/known_issues`, asserts that it is.

**Cost and what is left.** That node used 42 MiB, which was [fixed later](last-resort-leader-passes-its-memory.md). Having no
leader was tried first, and is worse, because nothing is then repaired or deleted. A node that only follows takes 30 MiB
there, so no smaller copy of the records would do. The leader would have to give up its own node's list, and stream the
records to their replicas from etcd, which has not been tried.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
