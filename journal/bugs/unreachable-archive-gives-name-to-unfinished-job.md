# A missing archive gave a name to an unfinished job

**How it showed.** While the archive was not mounted, `predict weekly` answered from a cancelled job, with status 0.

**Cause.** The archive's error was dropped if any job had the name.

**Fix.** `needs_archive` decides beforehand whether the archive may have the answer. If so, its error is the command's.

**Test.** `test_an_archive_that_may_have_the_answer_must_be_read`.

**Cost.** A client without the archive must give an unfinished job by its number.

**Found by:** a tester.
