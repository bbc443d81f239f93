# A repeated scoring job waited for minutes

**How it showed.** The second of two jobs with one `--out` waited 300 s for a folder that had the first one's answers.

**Cause.** Every failure at the folder was waited out.

**Fix.** Another's files in it end the job at once. A job that never had its folder also does not repeat a refused clean-up.

**Test.** `tests/bugs/cases/repeated-scoring-job-waits-for-minutes.py`.

**Cost.** None is known.

**Found by:** a tester, in a fix that had not been released.
