# A very long line fails an admitted scoring job

**It is open.** On nodes of 64 MiB, a CSV file with one text of 20 MB is admitted, and then fails with status 3 and the memory that would do.

**Cause.** Only Parquet files are [tried before admission](scoring-job-fails-for-memory-halfway.md). A text file has no footer, so only
reading all of it would show its longest row. That would read every scoring job's input twice, and has not been tried.

**Test.** The case of this name in `tests/bugs`.
