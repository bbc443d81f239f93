# A new archive lacks the models of deleted jobs

**How it showed.** After `policy --archive` named a new place, the model of a deleted job stayed only in the former archive.

**Cause.** Each job moves its own model. The cluster records neither its former archives nor what else they hold.

**It is still open,** and no fix has been built. The nodes would have to list the former archive, which needs a new record and a new
task. The former archive is left as it is, and the manual says to copy such models by hand.

**Test.** The case of this name in `tests/bugs`.

**Found by:** the fix of `new-archive-lacks-the-dropped-models`, which left it.
