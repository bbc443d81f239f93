# A link put answers among a job's rows

**How it showed.** A job read `latest`, a link to `week-41`, and a scoring job was allowed to write to `week-41/answers`.

**Cause.** The leader compared only the names.

**Fix.** Before a new job's folder is made, a node asks the guard that `train` uses about every path which another job reads. That
compares the folders themselves.

**Test.** `tests/bugs/cases/link-puts-answers-among-a-jobs-rows.py`.

**Cost.** One more step for a scoring job. If another job's file system hangs, the check is given up after two failure timeouts,
so that one user's mount stops nobody else. A leader that takes over between the plan and the check leaves it out too.

**Found by:** a tester.
