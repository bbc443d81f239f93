# A recovery aborted a small node

**How it showed.** With about 45 MB of records, `cluster recover` went to a node of 40 MiB, which aborted. The next node
then refused, because the first did not answer. Starting it again repeated this.

**Cause.** The node read all the records into memory, uncompressed and uncounted.

**Fix.** It keeps them compressed, as a leader that is short of memory does, and counts them as they arrive. Before they
outgrow its memory it refuses, and the client asks the next node. If none is large enough, the error says what to do.

**Test.** `a_node_that_cannot_hold_the_records_leaves_the_recovery_to_another`.

**Cost.** Long records are compressed and decompressed once more in a recovery. That was not timed.

**Found by:** a tester of the operator's tools.
