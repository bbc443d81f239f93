# After an upgrade, a name meant a deleted or an older model

**How it showed.** A model that had expired under 0.6.0 lost its name to a kept older job, and to a later one that was deleted.

**Cause.** It has no note, so it was ranked as if its job might have been deleted.

**Fix.** A model without a note counts as this cluster's own if an audit event says that its owner's job of that number and name
expired.

**Test.** `a_model_that_expired_before_there_were_notes_outranks_an_older_job_and_a_deleted_one`.

**Cost.** If an unfinished namesake expired under an earlier release, the archive is read although the cluster has the job.

**Found by:** a tester.
