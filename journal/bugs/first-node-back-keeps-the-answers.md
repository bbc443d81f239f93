# The first node back kept the answers

**How it showed.** After a restart of all nodes, the first lacked the output volume. The job ended well, with its answers under
the mount point.

**Cause.** A new leader made the folder again, and most of the nodes that were up saw it.

**Fix.** The job records that it has its folder, which is then never made again. For a new folder, nodes that have only just gone
down count as not seeing it.

**Test.** `tests/bugs/cases/first-node-back-keeps-the-answers.py`.

**Cost.** If half the nodes are down, a new job that writes to a disk waits up to 20 failure timeouts.

**Found by:** a tester, in a fix that had not been released.
