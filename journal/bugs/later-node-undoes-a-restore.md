# A node that was added after a backup undid its restore

**How it showed.** Two nodes got their folders back, and a third, which the backup lacked, kept its own. `cluster recover`
took the third's later replica without a warning. The restored copies became garbage, and the later job had lost its
objects, so neither model answered.

**Cause.** A disk that has gone back looked just like that of a node which had been down.

**Fix.** Each process leaves an empty file with its incarnation, and the records already name each node's last one. If the
disks of two machines lack theirs, and are behind the records, the recovery refuses and says which folders to empty.

Refusing whenever two nodes are behind the last leader was considered. But stopping a cluster one node at a time leaves them
so, and that recovery must not need `--force`.

A tester of the fix showed that one of two restored nodes may have been forgotten since, so that the records do not name it.
Such a node now counts as the second machine.

**Test.** `test_a_node_that_is_later_than_the_backup_does_not_undo_its_restore`.

**Cost.** One synced file at each start, and a changed reply. A recovery needs `--force` if two machines' disks have gone
back for any other reason, or if both could not write that file, or started 64 times without joining. Folders that were
copied from running nodes which have not restarted since are not noticed, and are no backup anyway.

**Found by:** a tester of the operator's tools.
