# Uploaded parents escaped the quota

**How it showed.** With a quota of 3.1 MB, eight warm starts from folders kept 10.5 MB, and `user list` showed 0.34 MB.

**Cause.** A quota counted no parent, and only the uploads of a job that was not admitted.

**Fix.** It counts all that a user's jobs keep, and the new job's parent. An object that several of their jobs share
counts once. A refused job [keeps nothing](refused-jobs-keep-their-parents.md).

**Test.** `a_quota_counts_each_parent_once`, in `crates/leader/src/queue/tests.rs`.

**Cost.** None.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
