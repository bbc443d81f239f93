# An upgrade changed an admitted job's input

**How it showed.** Release 0.7.0 had admitted a job, and not yet stored its rows. After the upgrade it trained on an added file too, or on the next
export alone, without a warning. With a lower quota it was refused.

**Cause.** A job that starts afresh with a new recipe forgot all but five fields of its progress.

**Fix.** It keeps what identifies its files, and looks for those. It fails if it finds others, and no quota applies to it. It is still measured
again, because this release may read the same files into other rows. For that reason the rows cannot be compared, only the files' names, sizes and samples.

**Test.** `a_job_that_an_earlier_release_admitted_takes_no_other_files`. The tester's script, which also covers the added file and the quota, needs
the program of 0.7.0, and was run by hand.

**Cost.** A compaction during the upgrade fails such a job. So does an added file, if the job is of 0.6.0 or earlier, which recorded no names. For those,
only the total size is compared.

**Found by:** a tester.
