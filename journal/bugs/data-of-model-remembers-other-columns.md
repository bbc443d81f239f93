# The model of a `--data-of` job remembered another job's columns

**How it showed.** A warm start on stored LIBSVM lost its parent's `--weight-column`, and a job without a parent gained that of
the stored job's parent. The fingerprint was right, but `catalogue.bin` differed from `train`'s, and the next warm start, on
Parquet, had another fingerprint. For text, a model named the column `text` where `train`'s did not, or the reverse.

**Found by:** a tester of the core.

**Cause.** The data set's header has the columns of the job that stored it, even those that it inherited and that did not apply.
It is what was left of [stored-data-has-its-first-jobs-parent](stored-data-has-its-first-jobs-parent.md).

**Fix.** The leader works out the job's own columns (`ReadOptions::columns_on`). If they differ from the data's, it records them
as `model_columns`, and the step that makes the schedule saves a header with them. The job's options stay those of the stored
job, because lost data must be read again into the same bytes. Refusing would have been less code, but the jobs are valid.
Columns that the stored job was given stay, as before: a first attempt dropped them from a warm start, but Python gives them for
every frame. For a list of strings it no longer gives the default ones, which a warm start inherits anyway.

**Test.** `test_a_job_on_stored_data_remembers_its_own_columns` in `python/tests/test_names.py`.

**Cost.** Such a job saves a header of its own. A warm start on a list of strings names its label column only if its parent does.
Two messages have a new field, and a job's progress has two new keys. Commit 5f82b141 did not note what those keys say, and would
lose them. So each build refuses the other's cluster: the lineage's two marks are now `records_digest` and `abandoned_histories`,
and a node's folder is at `revision.6`.
