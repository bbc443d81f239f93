# A dropped cache took rows that their files no longer had

**How it showed.** The next export replaced a `--shared` job's files. Its cache was later dropped for room, and `--data-of` then
failed.

**Cause.** Rows that the nodes had read from files counted as replaceable for ever. `cluster forget` assumed the same.

**Fix.** Before either gives them up, the nodes list the files again, and must find those with which the job was admitted
(`leader/src/job/file_check.rs`). Otherwise the rows are kept as uploaded ones are. A job on stored data now inherits the description
of those files. To parse touched files and compare their rows was not built, because that needs disk just when there is none.

**Tests.** The case of this name, `rows_whose_files_have_gone_outlast_the_cache` and
`the_last_holder_of_rows_whose_files_have_gone_is_not_forgotten`. The nodes of `one_user_keeps_a_year_of_retrains_and_can_submit_more`
now answer the listing.

**Cost.** A listing before each drop. Rows take disk until their job goes if their files were replaced, touched or out of reach at that
moment. So do those of a `--data-of` job from before 0.8.0.

**Found by:** a tester.
