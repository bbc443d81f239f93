# A week could not be run again on a new cluster

**How it showed.** The corrected week went live, and ended with 2 because `answers-1` existed.

**Cause.** The script named the answers by the job, and a new cluster counts from 1.

**Fix.** The name has the time too. The model's fingerprint would have clashed in a plain repeat.

**Test.** `tests/bugs/cases/week-cannot-be-run-again-on-a-new-cluster.py`.

**Cost.** The folder has another name.

**Found by:** a tester.
