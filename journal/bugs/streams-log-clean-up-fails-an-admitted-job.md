# A stream's clean-up of its log failed an admitted job

**How it showed.** After 130 more batches, whose compactions replaced the early entries, a new leader found the files changed. The folder was made by hand.

**Cause.** The admitted batch was read only from its own entries.

**Fix.** If those are gone, the next compaction is read, and the job's recorded names pick its files out.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
