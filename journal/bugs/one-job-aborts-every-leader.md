# One job aborted every leader

**How it showed.** A job that kept 150 epochs of 4,000 class blocks was admitted on nodes of 128 MiB, and aborted each
leader in turn. With a large leader, it aborted the small storage nodes.

**Cause.** The records and the lists of copies counted against no memory.

**Fix.** `planner/src/metadata.rs` works out what they take. Admission adds that up over all jobs, and compares it with
the nodes that may lead and with the smallest node. It also takes it out of the memory for slices and steps, and makes a
job wait if that would leave a running job too little. A node's list has smaller peaks, and garbage brings the next
review forward. Old epochs that clients read count too, and so do the pieces of unfinished uploads.

A node that is too small leaves the election to others. If all are too small, the leader lists no copies and only serves
to delete jobs (`leader/src/own_memory.rs`).

At first admission charged the leader only its share of the copies. That share grows as nodes are lost, so a cluster of
eight nodes of 72 MiB that was full of metadata stopped its queries and its repair once four had been forgotten.
Charging the leader a copy of every object mended that, but refused the job of
`a_thousand_nodes_lose_their_leader_and_a_rack_in_mid_epoch` on nodes of 33 MiB. Admission now charges the leader what it
would have if an eighth of the nodes were left.

The figures come from 144,000 class blocks on three nodes, with 23 MB of records and 97,000 copies on each. An idle node
took 17 MiB. Before its list was made smaller, a storage node peaked at 62 MiB, when it started again. The leader peaked
at 141 MiB in training, at 156 MiB after a node was lost, and at 109 MiB when it listed no copies.

**Tests.** `crates/cli/tests/retrain/metadata.rs`, the tests of metadata in `crates/leader/src/queue/tests.rs`, and
those of a leader that is too small in `crates/leader/tests/leader.rs`. The loss of nodes is in
`an_admitted_jobs_metadata_fits_the_leader_however_many_nodes_are_lost`.

**Cost.** A job is refused somewhat before it would have crashed a node, and earlier still on more than twice as
many nodes as it has copies: eight nodes of 72 MiB admit 37 kept epochs of 1,000 class blocks, where the leader's share
alone allowed 45. Each election reads one more key first. If only nodes that are too small are up, the election takes
one failure timeout longer.

**Left.** A node must still have the memory to list its own disk, and one node must be able to read the records. A leader
is always allowed 4 MiB of metadata, even if its sessions alone are too much for it, as with 1,000 nodes of 32 MiB.
A [small node that was elected](small-leader-passes-its-memory.md) could still pass its `--memory`, and
[the garbage of returning nodes](returning-garbage-aborts-leaders.md) could abort leaders. Both were fixed later.

Admission counts every epoch that a job asks for, even if its owner means to cancel it. At first that
[refused a small job of 20,000 epochs](many-epochs-are-refused.md) which fits.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
