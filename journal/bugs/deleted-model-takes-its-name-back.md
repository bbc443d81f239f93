# A deleted model took its name back

**How it showed.** After a bad `weekly` was deleted, the expiry of the good one gave the name to the bad one.

**Cause.** Nothing in the archive told a deleted job from an expired one.

**Fix.** `NameHistory` ranks jobs and archived models together. See [the design](../names.md). A node notes each deletion beside
the model.

**Test.** `test_only_its_owner_changes_what_a_name_means`, and the unit tests of `name_history`.

**Cost.** An empty file for each model and each deletion. `delete` waits for its note, for at most ten seconds, and is refused
while 256 notes are waiting for an archive that is away.

**Found by:** a tester.
