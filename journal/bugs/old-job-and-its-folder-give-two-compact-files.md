# A job from before an upgrade and its export gave two compact files

**How it showed.** The two files differed in one byte.

**Cause.** The job's header was marked as having an earlier release's data, although the model was as old as that data.

**Fix.** Only a model of the present recipe gets that mark.

**Test.** `test_an_old_job_and_its_export_give_one_compact_file` in `tests/upgrades/test_cluster.py`.

**Cost.** None.

**Found by:** a tester.
