# A backup that was restored beside its cluster took that cluster's records

**How it showed.** To get a deleted model back, a backup was put into a second cluster while the first went on running.
`cluster recover` succeeded, but with the first cluster's records. All 56 restored copies were then removed as garbage.

**Cause.** A recovery also asks the nodes at the addresses that the records name. Those were the running ones, which have
the same credentials, names and cluster number, and later replicas.

**Fix.** A recovery sends the random number of its fence with each scan. A node answers only if its own etcd has that
number.

**Test.** `test_a_backup_is_restored_beside_the_cluster_that_it_came_from`.

**Cost.** A message has changed. Each scanned node makes one request to etcd, and a node that cannot reach etcd counts as
not answering.

**Found by:** a tester of the operator's tools.
