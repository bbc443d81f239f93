# A recovery lost the changes that were made on full disks

**How it showed.** With every node's disk full, `keep` and `user revoke` succeeded in silence. etcd was then lost, and
the recovery undid both.

**Cause.** When no node could write, the leader released every answer as if it were safe.

**Fix.** Each replica keeps a file of 128 KiB, and frees it when a change finds the disk full. The leader then sends
only the changes, and not all the records. So such changes are now saved. If no node has saved one even so, it is still
made, because a revocation or a deletion must not wait. Its reply says that only etcd has it, and the command or Python
warns.

**Tests.** `a_replica_has_space_in_reserve_for_changes_that_come_when_its_disk_is_full` and
`a_change_that_no_node_can_save_is_made_and_says_that_it_is_only_in_etcd`.

**Cost.** 128 KiB on each node that has a replica, and one more kind of reply. A change that came with the warning is
still lost if etcd is lost before a disk has space.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
