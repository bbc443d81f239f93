# The classes' profiles fitted on no small disk

**How it showed.** On 400 disks of 1.5 MiB, an admitted job repeated `ProfileClasses` for ever, because its result took
1.6 MiB.

**Cause.** The profiles of whole ranges of classes were one object, which admission did not compare with the disks.

**Fix.** They are saved in parts of at most 1/32 of the mean disk, which go to the candidate disks in turn. The other
objects of ingest were checked for the same gap. Summaries are saved in parts too, the terms are cut into more shards if
their ranks would be large beside a disk, and the space that each node keeps for one run now follows the size of the
runs, which for a table is more than twice that of the chunks.

**Test.** `a_job_whose_profiles_fit_on_no_disk_finishes_on_the_disks_that_its_refusal_advises`.

**Cost.** `ProfileClasses` has a new field, and its reply is a list.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
