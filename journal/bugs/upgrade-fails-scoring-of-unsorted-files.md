# An upgrade fails a scoring job whose files were not given in order

**How it showed.** Release 0.6.0 began `predict 1 jan.svm feb.svm --shared`. After the upgrade it failed as if the files had
changed.

**Cause.** The old plan sorted the files, and the new listing keeps their order.

**Fix.** Only in part. A job that writes no answers keeps the old order. One that writes them still fails, and now says why:
finishing it would line the answers up with the wrong rows, and planning it again would need its staged parts removed first.

**Tests.** The case of this name in `tests/bugs`, which is expected to fail.

**Cost.** Such a job must be run again.

**Found by:** a tester.
