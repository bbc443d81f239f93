# old-records-are-refused-after-the-settings-change

**How it showed.** A cluster of an older version had lost its nodes' folders. `cluster up --nodes 3` refused it, but had
saved the third node in `cluster.json`, and had made node folders that the older version would refuse.

**Cause.** Only a running node read the version of etcd's records.

**Fix.** If etcd has data and no node has a folder, `cluster up` first starts etcd alone and reads the version. If it
refuses, it ends the members that it started.

**Tests.** `test_old_records_are_refused_before_anything_changes`, and
`test_a_cluster_whose_nodes_have_no_folders_starts_again`.

**Cost.** Such a cluster's new options are saved only once etcd has a quorum.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
