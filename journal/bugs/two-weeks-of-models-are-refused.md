# Two weeks of models were refused

**How it showed.** A cluster of any size kept only 33 default models of 80,000 classes, and refused the 34th.

**Cause.** A job kept in etcd the list of class blocks of every epoch, although only the last has any weights.

**Fix.** A list of more than 8 blocks is deleted once its weights are collected and no client reads them. A rebuild
remembers the blocks that it makes on its way. It checks the last against the list that is kept, and a whole epoch
against its fingerprint. The limit on all records rose from 128 to 192 MiB, where the nodes' memory allows. Storing the
old lists as objects was considered, but a rebuild would then depend on one more thing that can be lost.

**Tests.** `the_lists_of_collected_epochs_leave_etcd_once_nobody_can_be_reading_them` in `crates/leader/tests`, and the
two tests of rebuilding without old lists in `crates/sim/tests/regressions/losses.rs`.

**Cost.** If the leader changes during such a rebuild, the next one starts it again from epoch 1. A block that comes out
wrong is noticed only at the last epoch. The simulator's checker now allows these deletions.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
