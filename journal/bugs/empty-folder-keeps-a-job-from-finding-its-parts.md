# empty-folder-keeps-a-job-from-finding-its-parts

**How it showed.** A job with `--local-parts` never found the copies of a lost machine's files, if another machine had an empty folder. It was never released.

**Found by:** the project's own tests.

**The cause.** A volume that may be unmounted and expired credentials had been given one kind of error, and an admitted job tried that machine's listing again for ever.

**The fix.** Only a job that reads a bucket waits for credentials. And a node's listing of its own parts takes any refusal for its answer.

**The test.** `test_a_scoring_job_goes_on_with_a_true_copy_of_a_lost_machines_files`.

**The cost.** None.
