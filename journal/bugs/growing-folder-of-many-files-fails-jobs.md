# A growing folder of many files failed its jobs

**How it showed.** A folder of 17,000 files gained a few each second, and `submit --shared` failed as if they had changed.

**Cause.** Over 16,384 names do not fit a record, and were dropped at once. So the nodes' surveys took in the newer files,
and no node became a reader.

**Fix.** The leader keeps the names however many they are. Only the record has the limit.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** Each survey carries a hash of every name. A new leader still has no names for such a job, and lists it afresh.

**Found by:** a tester.
