# The leader of far too small nodes passed its memory

**How it showed.** Two nodes with 45 kept epochs of 1,000 class blocks were started again with 32 MiB. One of them led, so
that the job could be deleted, and used 39 to 42 MiB.

**Cause.** It held these, in MiB: 16 to 18 of code, 2 of its base, 10 for the list of its own 46,000 copies, 6 for the
records as JSON, 3 for them parsed, and 4 for the reports of its copies, which were all queued at once. Once the job was
deleted, its repair took the few objects that were still wanted for a sign that the disks were nearly empty, and asked
each node for all its copies in one message. That took 10 MiB more.

**Fix.**

- A node that is too small to lead compresses each long record as it arrives from etcd, and unpacks one at a time to
  parse it or to send it to a replica (`worker/src/records/value.rs`).
- A node keeps its copies in runs of 128 numbers, which share what the copies have in common
  (`worker/src/store/copy_list.rs`). The queued reports share those runs too.
- The windows of the repair are sized by the copies that the nodes have, wanted or not.
- A node within 6 MiB of its budget unmaps its code twice a second.

The last resort has gone: a node stands for election only if all that fits beside its code. With 50 epochs on two nodes of 32 MiB, the
peak is now 30.1 MiB, until all the job's copies have been removed. With 100 epochs on ten it is 29.4.

**Tried and dropped.** Cutting the code into mappings of 16 KiB keeps the kernel from mapping pages that are only near the
used ones. That saved 5 of 19 MiB, but needs 2,000 mappings, and the page cache holds the same pages either way. It was
[taken up later](unused-code-fills-a-small-node.md), when the program had grown.

**Tests.** `test_the_leader_of_far_too_small_nodes_deletes_a_job_within_its_memory` in `tests/known_issues`,
`an_overfull_leader_asks_for_short_lists_even_if_most_copies_are_garbage` in `crates/leader/tests/lists`, and the unit tests
of the two modules.

**Cost.** The record `LeaderMemory` has a new field. Only lists of objects are counted as compressed. So if the records are
mostly texts, such as those of many hundreds of jobs, and the nodes are started with next to no memory, there is now no
leader where one used to pass its memory. Every command then says what memory to give one node.

**A test that was corrected.** `a_node_that_founded_a_cluster_in_the_emptied_etcd_joins_after_an_interrupted_recovery` asked
the new cluster's leader a question in the same instant in which it started the old nodes. On one seed the question now
came first, 5 ms later, when nothing could have told that leader of them. The test now asks until that leader stops.
Any answer before that must list no job, and must come within 200 ms. A first version slept for those 200 ms, and a second reader
found it looser.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
