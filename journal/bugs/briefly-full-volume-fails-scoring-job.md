# A briefly full volume failed a scoring job

**How it showed.** The volume of the answers was full for 20 s, and the job failed within seconds as bad input.

**Cause.** A full volume was called bad input, so that the leader would not blame the node's own disk.

**Fix.** A failure says whether it is about the folder of answers, and those are waited out. An unfinished part is removed when
its step fails. See [the folder of a scoring job](../answer-folders.md).

**Test.** `tests/bugs/cases/briefly-full-volume-fails-scoring-job.py`.

**Cost.** A job whose answers can never fit fails after 100 failure timeouts, with status 3, and keeps the volume full until then.

**Found by:** a tester.
