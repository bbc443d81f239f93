# Two writers shared their files where locks fail

**How it showed.** With `flock` failing, two overlapping `train` commands left a folder with no manifest, and one
reported success.

**Cause.** Both worked in `.model.partial/new` and in `.model.resume`, and only the lock kept them apart.

**Fix.** Each run has a subfolder with a random name. A run takes over a leftover one by renaming it, so a writer that
is still alive loses its paths and fails. Leaving leftovers alone when there is no lock was rejected, because jobs could
then never resume on such a file system, and locks that hold only within one machine give no error.

**Test.** `where_locks_fail_the_later_run_takes_over_and_the_earlier_one_fails`.

**Cost.** The work folders have one more level. What earlier releases left in them is still taken over.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
