# One node's hung mount stalled `wait` for ten minutes

**How it showed.** A node hung as it opened the archive, and no other node was asked.

**Cause.** Opening the archive had the same time limit as writing a large model.

**Fix.** The writer gives up if it cannot read the archive's mark within ten seconds, and the node takes that answer without waiting
for the process to end.

**Tests.** The case of this name.

**Cost.** None. A mount that begins to hang later has [an entry of its own](mount-that-hangs-in-a-write-stalls-a-wait.md).

**Found by:** reading the code.
