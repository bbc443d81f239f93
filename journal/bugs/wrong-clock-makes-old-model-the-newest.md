# A wrong clock made an old model the newest

**How it showed.** A leader whose clock was two hours ahead made its model outrank a later one in the archive.

**Cause.** Archived models were ordered by the dates in their folders' names.

**Fix.** `NameHistory` ranks jobs and archived models together. See [the design](../names.md). The order is that of clusters,
recoveries and job numbers.

**Test.** The unit tests of `name_history`, in which every model is dated before the last.

**Cost.** Models that earlier releases archived are still ordered by their dates, because nothing else is known of them.

**Found by:** a tester.
