# An expired model's name passed to another

**How it showed.** Two jobs called `weekly` were archived and expired. With the archive restored from last week, `weekly` gave last week's model with status 0. With no archive, it gave a cancelled job.

**Found by:** a tester of the operator's tools.

**The cause.** The event of an archived job's expiry had no ending, as every event had before 0.8.0. So only the archive's note showed that the job had been done.

**The fix.** The event now says that the model is in the archive. The name stays that job's, and fails if its model has gone.

**The test.** `the_name_of_an_archived_model_passes_to_no_other_when_the_archive_has_lost_it`.

**The cost.** The event's text is longer. Jobs that expired under an earlier release are judged as before.
