# The first node back trained on its stale copy

**How it showed.** After a power cut, the one machine that lacked three of four files was up 5 s before the rest. The job had 1,000 of 4,000 rows, and status 0.

**Cause.** The nodes that were up had to agree, and one node agrees with itself.

**Fix.** A new job waits until most nodes are on machines that are up. It need not if two machines see the very same files, because those are
nobody's own copy. Waiting for every machine would let one of a thousand hold up all jobs.

**Test.** The case of this name in `tests/bugs`.

**Cost.** With own copies, a new job waits while half of the cluster is down. Files that only a minority has, all of it down, still have no say.

**Found by:** a tester.
