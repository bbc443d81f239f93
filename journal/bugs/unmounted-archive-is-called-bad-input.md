# An unmounted archive was called bad input

**How it showed.** A query of a job that was only in an unmounted archive ended with status 2.

**Cause.** The error was that of a mistyped path, though the user had typed none.

**Fix.** Every read of the archive on the way from a name or a number to a model passes through `unreadable`, which makes such an
error `unavailable`.

**Test.** `test_a_job_answers_from_an_archive_that_has_moved`.

**Cost.** None.

**Found by:** a tester.
