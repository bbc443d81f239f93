# A kept job took its name back when a newer one expired

**How it showed.** With week 1 kept and week 2 expired, `weekly` meant week 1 again.

**Cause.** A done job was never compared with the archive.

**Fix.** `NameHistory` ranks jobs and archived models together. See [the design](../names.md). An expiry is recorded in the jobs
that it leaves behind, so the client knows when to look.

**Test.** `test_only_its_owner_changes_what_a_name_means`, and the unit tests of `name_history`.

**Cost.** If the newer model was never archived, the name is now an error, and the kept job must be given by its number.

**Found by:** a tester.
