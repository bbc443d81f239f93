# Deleted rows held the scoring queue for ever

**How it showed.** Three jobs whose files had been deleted waited for a mount, and no other scoring job got a turn.

**Cause.** A job kept its place whether or not it could use it.

**Fix.** One that waits for its files or its folder takes no place.

**Test.** `tests/bugs/cases/deleted-rows-hold-the-scoring-queue-for-ever.py`.

**Cost.** None is known.

**Found by:** a tester, in a fix that had not been released.
