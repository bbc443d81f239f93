# An overwrite that keeps a file's time mixes a scoring job's answers

**How it showed.** A file was corrected in place during `predict --shared`, with its size and its time kept. The job ended with status 0,
and its answers were of both versions.

**Cause.** Only the `ctime` shows such a write. Training looked at it, but a scoring job did so only under a new leader.

**Fix.** Each part reports whether its files were touched. If any was, the leader looks at the files as a new one would before it
publishes, and so [begins again](chmod-and-a-new-leader-fail-a-scoring-job.md) or fails the job.

**Test.** The case of this name in `tests/bugs`.

**Cost.** A `chmod` or a new hard link during a job now makes it score its rows twice, even under one leader.

**Found by:** a developer, from reading the code.
