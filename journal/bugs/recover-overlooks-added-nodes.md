# `cluster recover` took an old replica when the machines with empty folders had joined after it

**How it showed.** One of two machines was away, and two more were added. A job was trained and a user was revoked. Then etcd was lost, and
the three booted without their disks. A plain `cluster recover` restored the old replica in silence. The job was gone, its number was used
again, and the user was back.

**Found by:** a tester of the operator's tools.

**Cause.** [The check for empty disks](recover-overlooks-empty-disks.md) looked only at the nodes that the old replica names. Just one of
those was empty, and one machine's loss is harmless.

**Fix.** If a named node lacks its disk, a node with an empty disk that the replica does not name counts as a second machine. So does one
with another cluster's disk. A tester of the first fix booted the old replica last, when the others had already founded a cluster.

If no named node lacks its disk, such nodes still do not count. That is just how a backup is restored, with the folders of later nodes emptied.

**Test.** `a_recovery_needs_force_if_one_of_two_emptied_machines_joined_after_the_remaining_replica` in the simulator.

**Cost.** A recovery needs `--force` if one machine has lost its disk and a new or stray node is up too. Start that one afterwards to avoid that. It also needs it for a backup
that lacks one member's machine, if nodes have been added since.
