# Old answers under one node's mount point fail a scoring job

**How it showed.** The other nodes scored every row, and the job then failed with status 2: "it is not empty".

**Cause.** Any node may write `_SUCCESS`. The one without the mount took the old answers for a stranger's files in the job's folder.

**Fix.** A folder without the job's staging folder is not the job's. That is the node's fault, so another is asked.

A job whose folder is removed still fails, on purpose. To every node, that looks like a volume that is not mounted, and making the folder
again is what [lost answers](first-node-back-keeps-the-answers.md) before.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
