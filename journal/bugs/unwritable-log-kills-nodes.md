# A log that could not be written ended the process

**How it showed.** With the logs' disk full, every node died at its next log line. `train` saved no model if its stderr
was a closed pipe.

**Cause.** The logging library reported its failed write with `eprintln!`, which panics when stderr fails.

**Fix.** The log's writer (`crates/base/src/log.rs`) drops what it cannot write. It waits at most 2 s for a full pipe,
and then drops lines until there is room. `SIGXFSZ` is ignored, so a log at `ulimit -f` is only another failed write.

**Test.** `a_log_that_cannot_be_written_stops_nothing`.

**Cost.** One `poll` for each line. A reader that stops for over 2 s with a full pipe misses lines.

At first etcd's own lines and the final error bypassed that writer, so a full pipe still stopped a member.
`a_member_whose_log_is_a_full_pipe_runs_and_ends_as_usual` covers them.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
