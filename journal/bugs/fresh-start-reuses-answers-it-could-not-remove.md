# A scoring job that begins again reuses answers that it could not remove

**How it showed.** With keys that may not delete, an overwritten file still gave answers of both versions, with status 0.

**Cause.** The [fresh start](chmod-and-a-new-leader-fail-a-scoring-job.md) relied on a removal that may give up.

**Fix.** Each fresh start has a tag of its own, and so other names for its staged and visible parts.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
