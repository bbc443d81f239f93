# The summaries of many small files filled the disks

**How it showed.** A table of 1.7 MB trained on three disks of 10 MiB. As 1,000 files it filled them, and the job failed
with one node's error and no advice.

**Cause.** A small table's summary is several times as large as its rows. Every file had one, and those of all the
levels of the tree were kept. A job that could not save them had no size, so nothing could be advised.

**Fix.**

- Small files share a summary (see [many-shared-files-never-finish-ingest](many-shared-files-never-finish-ingest.md)).
- Once any disk is half full, a summary is removed when it has been merged. So admission counts two levels.
- If the disks still cannot hold the counts, the files are read with nothing saved (`leader/src/ingest/sizing.rs`). That
  gives an upper bound on the data's size, and the job is refused with the disk that is enough for that bound. If the
  bound fits, or `--disk` has ample space for the counts, the disks were only full for the moment, and the job tries again.
  A first version lacked the second condition, and refused a job that fitted when the file systems were full for 25 s. After a minute with no other job
  writing, it is told to check the file systems.
- The advice is checked on the enlarged disks. It used to be only the present shortfall, which grows if a disk is
  smaller than the part that cannot be used, or if the chunks grow with it.
- A job with under 16 MiB left to read is no longer refused by a lower bound.

**Tests.** `a_thousand_small_tables_fit_where_their_summaries_would_not`,
`the_disk_that_a_refusal_advises_is_enough_even_if_the_files_could_not_be_counted`, and
`a_job_that_fits_outlasts_file_systems_that_are_full_for_a_while_and_is_told_if_they_stay_so`.

**Cost.** On disks that are over half full, a lost summary means parsing its pieces again. Advice is at least 1/64 more
than is lacking. That from the upper bound can be several times too much, because a label or a term counts once for
each piece that has it.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
