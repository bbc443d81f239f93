# delta-compaction-fails-a-scoring-job

**How it showed.** A compaction of a Delta table, and then a new leader, failed a scoring job.

**Found by:** a tester.

**The cause and the fix** are those of [delta-append-fails-a-queued-job](delta-append-fails-a-queued-job.md).

**The test.** The case of this name in `tests/bugs`.
