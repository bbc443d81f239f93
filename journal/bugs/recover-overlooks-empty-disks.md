# `cluster recover` took an old replica when two machines had empty folders

**How it showed.** One of three machines was down while a job was trained and a user was revoked. The other two then booted without
their disks. A plain `cluster recover` restored the third one's replica in silence. The job was gone, its number was used again,
and the user was back.

**Found by:** a tester of the operator's tools.

**Cause.** The recovery objected to nodes that did not answer, and to disks that had gone back, but not to empty ones.

**Fix.** It objects if the records name nodes on several machines whose disks are empty, of another cluster or from an earlier time.

**Test.** `a_recovery_needs_force_if_two_machines_answer_from_empty_disks` in the simulator.

**Cost.** After the loss of etcd and two machines' disks, a recovery needs `--force` even if a remaining replica is the latest. If
the operator had to choose the cluster, that is a second command.
