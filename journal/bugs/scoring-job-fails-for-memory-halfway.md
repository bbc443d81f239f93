# A scoring job failed for memory after it was admitted

**How it showed.** On nodes of 64 MiB, a job scored eight Parquet files, and then failed with status 3 on a ninth that had long
texts.

**Cause.** Admission went by the model alone, with a fixed 2 MiB for the reader.

**Fix.** Each part with a Parquet file is tried before the job is admitted (`leader/src/ingest/scoring/trial.rs`). Its footer
usually shows that it fits. If not, a node reads its rows beside the memory that scoring takes, because the bound alone would
refuse jobs that fit. With local parts, each machine must fit its own.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** One more read of the footer for each part, and of its rows if a row group is large for the node. Very long lines of text
files, and tallies of very many unknown labels, are still met only while scoring.

**Found by:** a tester.
