# The garbage of returning nodes aborted leaders

**How it showed.** On eight nodes of 192 MiB, the largest job that fitted was deleted and trained again three times, each
time with two more nodes down. When the six returned together, three leaders in turn aborted.

**Cause.** The leader listed every copy that was reported, and admission bounds only those that jobs need. Up to 4,096
reports of 4,096 copies each could also wait in its queue.

**Fix.** Of a joining node's copies, the leader lists those that are in use, and those of objects that a record names and
that still lack copies (`leader/src/copy_limit.rs`). Of the others it lists 4,096, and one more for every 16 wanted
objects. It defers the rest: the node keeps their numbers, and reports them when a review has made room. Deferred copies
count towards the node's disk, no object is taken to be gone while there are any, and a job with damaged records keeps
them as it keeps all that nodes bring. A report now has 128 copies, and 64 such reports may wait.

Keeping the numbers at the leader would have needed no new message, but would have had no bound either. In the case
above no node now aborts, and the leader's peak rose from 122 to 137 MiB.

**Tests.** `the_garbage_and_the_surplus_of_returning_nodes_are_listed_a_little_at_a_time` and
`a_job_with_damaged_records_keeps_the_objects_that_were_deferred` in `crates/leader/tests/lists`, and
`all_that_a_node_brings_back_is_collected_although_most_of_it_is_deferred` in the simulator's regressions.

**Cost.** Two commands and a report in the protocol. Much garbage now takes many reviews to remove, where it took one.

**More tests.** `an_object_is_not_given_up_while_a_node_has_copies_that_were_deferred`.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
