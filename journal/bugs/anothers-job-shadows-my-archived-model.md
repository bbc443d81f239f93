# Another user's job took the name of an archived model

**How it showed.** Once Ann's `weekly` was only in the archive, Bob's cancelled job of that name answered her queries, with status
0.

**Cause.** The archive was asked only if no job had the name, or the chosen one was the caller's own and unfinished.

**Fix.** `NameHistory` ranks jobs and archived models together. See [the design](../names.md). It chooses the name's owner first,
for `--data-of`, `status` and `delete` too. An existing test demanded the old behaviour, and was replaced.

**Test.** `test_only_its_owner_changes_what_a_name_means`, and the unit tests of `name_history`.

**Cost.** To use another user's name, a client must reach the archive.

**Found by:** a tester.
