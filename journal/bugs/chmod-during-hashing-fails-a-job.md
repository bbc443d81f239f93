# A `chmod` during the hashing failed a job

**How it showed.** Each machine's copy got a new `ctime` before the listing. No node became a reader, and the job failed as changed.

**Cause.** Readers were proven by surveys that were older than the listing, and none had its stamps.

**Fix.** The listing is its own node's latest survey. So that node is a reader, and hashes the listed files for the others to be compared with.

**Test.** The case of this name in `tests/bugs`.

**Cost.** One more hashing of one copy, in that case.

**Found by:** a tester.
