# A node's empty folder stalled the search for a lost machine's files

**How it showed.** A scoring job on local parts waited for ever for a lost machine, although another had a copy of its files.

**Found by:** the test suite.

**The cause.** Expired credentials and a folder that may not be mounted had been given one kind of error. So the listing of a node that has no files was tried again without end, and the search never had all its answers.

**The fix.** A node's listing of its own files takes a refusal for its answer.

**The test.** `test_a_scoring_job_goes_on_with_a_true_copy_of_a_lost_machines_files`.

**The cost.** None.
