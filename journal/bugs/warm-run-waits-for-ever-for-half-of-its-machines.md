# warm-run-waits-for-ever-for-half-of-its-machines

**How it showed.** A warm start that lost two of four machines cancelled its job, and waited for three.

**Found by:** a tester of `run`.

**The cause.** A lost parent needed a new job, and every job waited for a majority.

**The fix.** The parent is uploaded again for the same job, and only the first job waits for a majority.

**The test.** `only_the_first_job_waits_for_most_machines`, and the case of this name in `tests/bugs`.

**The cost.** None.
