# Jobs on many files in a bucket still abort the leader

**How it showed.** Sixteen jobs on 15,000 objects aborted a leader of 64 MiB.

**Cause.** By reading, a job gives back its permit for a long list when the listing ends, though it holds the pieces until they have been
read.

**It is still open,** and no fix has been tried. The permit could pass to the pipeline, if a queued job's permit cannot then block a job
ahead of it.

**Test.** The case of this name in `tests/bugs`.

**Found by:** a tester.

**An attempt that was left out.** A job held its list's memory until ingest ended. In two runs the leader then peaked at 48 of 64 MiB
and did not abort, but the jobs did not end within the case's 225 seconds. A stall has not been ruled out.
