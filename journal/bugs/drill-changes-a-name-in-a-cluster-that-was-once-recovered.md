# A drill changed a name in a cluster that had once been recovered

**How it showed.** A backup of such a cluster was restored beside it, and trained one `weekly`. The real cluster's `weekly` was at once the drill's, with status 0.

**Found by:** a tester of the operator's tools.

**The cause.** An era's id was meant to be random, but the leader was given the cluster's identity for it. So all recovered copies had the same one.

**The fix.** It is random. That alone would have given a restored cluster an older week, if the lost original had been recovered after the backup. So a name that has not been
trained since the last recovery is refused while another era of the same cluster has a model of it from before that recovery.
A first version had no such condition, and a drill then made the real cluster refuse the name.

**The test.** The script of this name, and `a_restored_cluster_gives_no_older_week_than_one_of_an_era_that_its_backup_lacks`.

**The cost.** Such a name needs its address until it is trained again.
