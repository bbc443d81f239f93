# Another user's upload took my key

**How it showed.** Bob uploaded with `--user ann --key week-12`, and Ann's own submission with that key then failed.

**Cause.** Only the client mixed the user's name into a key. The cluster filed uploads under the bare number.

**Fix.** The node and the leader mix in the name from the caller's certificate (`upload_key`).

**Test.** `two_users_can_upload_under_the_same_key`.

**Cost.** A job's `progress` record has one more field, `submitted_by`. At first it had none, and a new leader then kept
what an admin had uploaded for another user for a minute too long, which a simulator test showed.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
