# One unmounted node failed scoring jobs

**How it showed.** One node of four saw an empty mount point, and jobs failed with status 2.

**Cause.** One node's failure to find the folder was bad input. Had that node done every step, the answers would have gone under
the mount point.

**Fix.** The job begins once most nodes have seen a new mark in the folder, and only those write. See [the folder of a scoring
job](../answer-folders.md).

**Test.** `tests/bugs/cases/one-unmounted-node-fails-scoring-jobs.py`.

**Cost.** Every node runs one small step more for each scoring job that writes.

**Found by:** a tester.
