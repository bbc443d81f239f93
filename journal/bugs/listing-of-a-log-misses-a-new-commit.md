# A listing of a Delta log could miss a new commit

**How it showed.** It was found by reading. A folder's listing may show a commit's checksum, or the next commit, and not the
commit itself. The table was then refused, because "its log lacks" it.

**Cause.** A listing is not atomic, and the log was listed once.

**Fix.** If a commit that is needed is not in the listing, the log is listed again from there.

**Test.** `a_commit_that_a_listing_has_missed_is_looked_for_again`.

**Cost.** One more listing, only then.

**Found by:** a tester of Delta and Iceberg tables.
