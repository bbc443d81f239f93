# A batch of class blocks fitted on no small disk

**How it showed.** On 600 disks of 1 MiB, an admitted job failed thousands of saves with "no node has room on its disk",
while 26 MiB were in use.

**Cause.** A batch had one destination, whose nodes each needed space for all of it. Saves that were under way were not
counted, so they also chose the same few disks.

**Fix.** Unless the disks have ample space for the whole batch, each class block gets a destination of its own
(`Cluster::destinations`). A warm start's first weights are saved in the same way. Every destination counts against its
disks until the copies are reported, and what never arrives is forgotten over the next reviews. A task is also given
nodes that seem to lack the space, last of all, because its size is only an estimate.

**A second bug.** A batch can now be saved in part, and `two_rebuilds_take_turns_in_the_capacity_for_one` then failed. A
rebuild keeps the input only of the laps that it still lacks, but a batch begins only with the inputs of all its laps. So
a batch that had to run again for some of its laps waited for ever. Such a rebuild now forms new batches
(`EpochDriver::covers`).

**Tests.** `a_batch_of_class_blocks_that_is_larger_than_any_disk_is_spread_over_several`, and
`batches_are_spread_over_as_many_small_disks_as_they_need`. The second bug has
`a_rebuild_ends_though_half_of_each_batch_is_no_longer_needed`.

**Cost.** `Save` and `Inherit` have a list of destinations. On nearly full disks, class blocks are saved one by one.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
