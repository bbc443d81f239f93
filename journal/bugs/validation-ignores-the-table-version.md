# `--validation` ignored `--table-version`

**How it showed.** `train T --table-version 0 --validation T` reported 68% from the newest version, where `evaluate` gave 100%.

**Cause.** The held-out rows were listed without the training's versions, in `train`, `submit` and `tune`.

**Fix.** A job with held-out rows first finds its tables' versions, and both listings use those. See
[one-version-of-a-table.md](../one-version-of-a-table.md).

**Test.** `test_validation_reads_the_version_that_is_trained_on`.

**Cost.** Such a job reads the logs of those rows' tables once more.

**Found by:** a tester of Delta and Iceberg tables.
