# A refused `cluster up` rewrote `cluster.json`

**How it showed.** On a cluster of an older version, `cluster up --nodes` with a larger number was refused, but had
already saved the new nodes and started etcd.

**Cause.** Only each node checked its folder's format, when it started.

**Fix.** `cluster up` checks every node's folder, and etcd's version, before it changes or starts anything.

**Tests.** `a_node_refuses_a_folder_of_another_version_and_leaves_it_alone`.

**Cost.** Each `cluster up` lists the nodes' folders once.

**Left.** Without node folders only etcd's records show the version, and they are read later. That was
[fixed too](old-records-are-refused-after-the-settings-change.md).

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
