# one-denied-machine-keeps-failing-a-job

**How it showed.** A bucket denied one of a run's machines. Each job failed when a step fell to that machine.

**Found by:** the developer, while sorting a run's errors.

**The cause.** A node's word that it cannot read was doubted only for files in folders.

**The fix.** A denied step is tried on other nodes, which then get the job's other reading too. The third denial of one step is believed.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
