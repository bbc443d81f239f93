# A warm week started from a stranger's job

**How it showed.** On a new cluster, the parent's number was another job's.

**Cause.** The weekly script kept only the number.

**Fix.** It checks the fingerprint, and otherwise starts cold.

**Test.** `tests/bugs/cases/warm-week-starts-from-a-strangers-job.py`.

**Cost.** None is known.

**Found by:** a tester, in a fix that had not been released.
