# A long log was never opened again

**How it showed.** After 15,000 entries with deletions refused, at 0.4 s a page, the log was never trimmed, and restarted nodes
elected nobody.

**Cause.** A whole listing had one limit of 5 s.

**Fix.** Each page has its own. An answer that changes nothing no longer writes an entry, so the first script no longer makes its
log long.

**Test.** `a_long_log_with_slow_pages_is_read_and_then_trimmed`.

**Cost.** None.

**Found by:** a tester of the operator's tools.
