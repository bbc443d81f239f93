# A parent that was never archived could be deleted

**How it showed.** A warm start's parent was a cancelled job, or an earlier epoch. It was deleted with status 0, and the child
could then never be audited.

**Cause.** Only the last epoch of a done job was archived, and only that was guarded.

**Fix.** The child already kept its parent's objects. Its record now also has the parent's options, data hash and losses, which
make a whole manifest. The child counts as archived only if its parent can be opened in the archive too, and its writer puts it
under `@parents` if it is nowhere else. `audit JOB` falls back on the nodes' copy. Refusing to delete the parent was not enough:
an epoch of a running job goes by itself.

**Test.** `test_every_kind_of_parent_lasts_as_long_as_its_child` in `python/tests/test_archive.py`.

**Cost.** Each check of an archived warm start lists the archive, and reads its parent too. Children that an earlier release
recorded have no such record, and gain nothing.

**Found by:** a tester.
