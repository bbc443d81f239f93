# A job that read its files again waited for its own slices

**How it showed.** A job lost both copies of some example blocks. Its idle slice held the memory that parsing needed, on
the only large node, and it stalled for good.

**Cause.** A step only ever waited for memory to be free. Some steps also insisted on a node that had their input.

**Fix.** A step that slices keep from every node borrows one (`leader/src/queue/loans.rs`), from slices that cannot run
or from a job behind its own. A step leaves the node that has its input if a slice is in its way there. The status says
that the job waits for memory, and no longer blames nodes that are down when all are up.

A slice with the last copy of an example block is dropped only if every member is up and the job still lacks another
block. Only the files can help then.

**Test.** `a_job_that_must_read_its_files_again_gives_up_its_idle_slice_unless_a_node_may_return`, in
`crates/leader/src/queue/tests.rs`.

**Cost.** While a lost node is still a member, such a job waits for it to return or be forgotten.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
