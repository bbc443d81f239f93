# A deleted scoring job left some parts

**How it showed.** A job was deleted while its bucket was away, and some of its parts stayed visible.

**Cause.** A job that was publishing could not be cancelled, so `delete` let a stuck one go without clearing its folder.

**Fix.** Such a job can now be cancelled, and `delete` waits for its folder to be cleared.

**Test.** `tests/bugs/cases/deleted-scoring-job-leaves-some-parts.py`.

**Cost.** If the store never returns, the job can be deleted only after 1,200 failure timeouts.

**Found by:** a tester.
