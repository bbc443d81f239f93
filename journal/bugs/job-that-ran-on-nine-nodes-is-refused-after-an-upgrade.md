# job-that-ran-on-nine-nodes-is-refused-after-an-upgrade

**How it showed.** Nine nodes of 224 MiB trained three million listings in 8,000 classes with 0.9.0, and have refused them since 0.10.0. On nodes of 240 MiB the job
peaked at 170.

**Found by:** a tester of the system's limits.

**The cause.** The default terms give 61.2 million non-zeros for 53.3, so the job needs 606 MiB for 554. With `--terms plain` it is admitted.

**The fix.** None, so the bug is open. Nothing was tried, for lack of time.

**The test.** None. The script needs release 0.9.0's program.
