# `credentials` replaced existing keys

**How it showed.** It replaced `client-ca.key` and `connection.toml` in a folder that had no `ca.pem`.

**Cause.** Only `ca.pem` was looked for.

**Fix.** It refuses if any file that it would write exists, and so does `cluster up` for a new cluster. A copy of each
file is kept until all are written, so a repeat of an interrupted run recognises its own.

**Test.** `a_key_is_replaced_only_if_an_interrupted_run_left_it` and `no_connection_file_is_replaced_by_a_new_clusters`.

**Cost.** Each file is written twice.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
