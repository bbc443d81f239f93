# A new archive lacked the models of deleted jobs

**How it showed.** After `policy --archive` named a new place, the model of a deleted job stayed only in the former archive.

**Cause.** Each job moved its own model. The cluster recorded neither its former archives nor what else they held.

**Fix.** The change of the policy records the archive that it leaves. One node lists that, and copies its notes and its list of clusters, so
that names keep their meanings. Each model is then copied by one machine and opened by another, and the record goes when none is left
(`leader/src/archive_move.rs`). These ways lost:

- Recording each deleted job's address would grow without bound, and miss the models of an earlier cluster whose names this one has taken over.
- Copying in the admin's command would stop with that command, and needs a machine that reaches both archives.
- Ending the move after some failures would take an unmounted volume for a lost one. So `policy` shows the error, and only
  `--forget-archive` gives up. The one exception rests on a fact: a new archive with the former one's mark has been moved by hand.

At first names were looked up only in the new archive. During a move, one user's deleted name then gave another user's model. So a name is
now looked up in the former archives too, and fails while one of them cannot be read.

**Test.** The case of this name in `tests/bugs`, and `a_former_archive_stays_on_record_until_the_new_one_has_every_model_whatever_fails` in
`crates/sim/tests/regressions/archives.rs`.

**Cost.** Models are copied one at a time, and a new leader checks again those that have been. An archive that other clusters share is copied
whole. If other clusters are in the new archive already, the copied notes still count clusters by the former list, so a name that only
other clusters have trained may need its model's address.

**Found by:** the fix of `new-archive-lacks-the-dropped-models`, which left it.
