# An evaluation started again under a new leader

**How it showed.** After an election, `evaluate --shared` read all its rows again, where `predict` went on.

**Cause.** Only the leader knew which tallies counted which parts.

**Fix.** The nodes keep receipts, as they do for ingest, and a merged tally says which parts it counts. A new leader takes any
tally that has a copy and shares no part with another. A part whose summary went with a node is scored again, but not counted
twice.

**Test.** `tests/bugs/cases/evaluation-starts-again-under-a-new-leader.py`.

**Cost.** A node keeps the summary of each part that it has scored until the job ends.

**Found by:** reading the code.
