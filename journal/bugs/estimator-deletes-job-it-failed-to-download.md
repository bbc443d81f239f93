# The estimator deleted a job whose model it could not download

**How it showed.** With a full `TMPDIR`, `SoftmaxClassifier(cluster=...).fit` raised the disk's error, and the finished
job was gone.

**Cause.** `Client._train_and_delete` deleted the job in a `finally`, whatever had gone wrong.

**Fix.** The job is deleted only after a good download, after Ctrl-C, or if it has itself failed. Otherwise it stays,
and the error says how to export it or delete it.

**Test.** `test_the_estimator_keeps_a_job_whose_model_it_could_not_fetch`, in `python/tests/test_client.py`.

**Cost.** Such a job, and one that somebody cancelled, takes disk until it is deleted or expires.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
