# One job in an emptied etcd shut the old nodes out

**How it showed.** A node with an empty disk founded a cluster in an emptied etcd, and it got a job. The old nodes were
told to empty their disks, and `cluster recover` did nothing, even when forced.

**Cause.** A node of another cluster raises no alarm once the records have had a job, and a recovery did nothing without
an alarm.

**Fix.** That rule stays, because one stray node must not stop a cluster. But a refused node now gives its address in
etcd, is told to keep its disk, and is named by `cluster status`. `cluster recover` finds such nodes and refuses. With
`--force --from NODE` it raises the alarm itself, and recovers that node's cluster. The job numbers that the new cluster
gave out are skipped, and its nodes join.

At first the named node's own replica was used, although it could be an old one, and `--force` overrode every objection.
Now the name chooses only the cluster. If changes might be lost, the first run only raises the alarm
(`naming_a_refused_node_chooses_its_cluster_and_gives_up_no_change`).

**Tests.** `a_cluster_can_be_recovered_after_a_job_was_submitted_to_the_emptied_etcd` and
`the_job_numbers_of_a_cluster_that_a_recovery_replaces_are_not_used_again`.

**Cost.** New keys under `rotamax/recovery/strangers/`, and a field in the cluster's view. `cluster recover` fails on a
healthy cluster while a stray node runs. The two clusters cannot be merged, so the new jobs are deleted.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
