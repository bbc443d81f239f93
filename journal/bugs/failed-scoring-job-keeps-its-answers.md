# A failed scoring job kept some answers

**How it showed.** Two seconds of 403 failed the job, and one part of three stayed visible.

**Cause.** The first refusal failed the job, and the second ended its clean-up.

**Fix.** Once the folder has been ready, a refusal is waited out, and so is one of the clean-up. See [the folder of a scoring
job](../answer-folders.md).

**Test.** `tests/bugs/cases/failed-scoring-job-keeps-its-answers.py`.

**Cost.** None is known.

**Found by:** a tester.
