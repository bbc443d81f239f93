# The weekly gate compared a job with itself

**How it showed.** On a cluster that had been made afresh, the new job had the number in `job-in-use`, so any model
passed the gate.

**Cause.** The served model was remembered by a job's number, which means something only within one cluster.

**Fix.** The function compacts the new model to a file of its own, compares the served file with that, and renames it
into place.

**Test.** `test_the_gate_needs_no_earlier_job`, in `python/tests/test_weekly.py`.

**Cost.** A model that is rejected has been compacted too, and its file stays until someone deletes it.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
