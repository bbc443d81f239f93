# done-job-lacks-its-warning

**How it showed.** `status` said `done`, with nothing pending and no warning, for a job that was up to 97% from its optimum. The warning came 0.2 s later.

**Found by:** a tester who checked a record of requests.

**The cause.** By reading, the job's view ignores that its distance is still being measured.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** The script of this name, which is expected to fail. It may not show the bug, because a `status` must come in a gap of about 0.2 s.
