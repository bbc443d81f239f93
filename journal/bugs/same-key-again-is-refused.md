# A repeat with the same key could be refused

**How it showed.** With the parent's job deleted, or the quota nearly used, the repeat failed although its job existed.

**Cause.** Only the last request of a submission looked at the key, after the look-ups and the upload.

**Fix.** The command and Python first ask for the key's job, with `GetJobByKey`. `SubmitJob` still checks the key, for
two clients that race. The command still reads a pipe to its end, so that its writer does not fail.

**Test.** `test_a_repeated_key_needs_neither_the_parent_nor_the_files`.

**Cost.** A new request in the protocol, sent once for each submission that has a key.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
