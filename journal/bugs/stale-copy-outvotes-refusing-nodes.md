# A stale copy outvoted the nodes that refused theirs

**How it showed.** Two machines refused a Delta table's present version, and every job trained on the third's old copy, with
its deleted rows.

**Cause.** A node that refused the files had no say, like one that has no mount.

**Fix.** A survey now tells the two apart. Files that are absent or barred are not found, and that node has no say. Any
other refusal refuses a new job, and names both nodes.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** One machine's damaged log now refuses a job that the others could have read.

**Found by:** a tester.
