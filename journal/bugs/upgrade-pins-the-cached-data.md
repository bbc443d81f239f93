# After an upgrade, archived jobs' rows no longer gave way

**How it showed.** Archived retrains of 0.6.0 filled the disks, and after the upgrade a job that fitted was refused.

**Cause.** One function said both whether this release can rebuild a job's data, and whether its rows are anywhere else. For an earlier
release's data only the first is false.

**Fix.** They are two functions, `files` and `files_of_rows`.

**Tests.** `an_earlier_recipes_rows_are_a_cache_too_unless_their_files_have_changed`.

**Cost.** None.

**Found by:** a tester.
