# Dying leaders kept an ingest from ending

**How it showed.** On three nodes, each leader was killed and restarted after a third of the time that the ingest takes. The job
had not ended after 20 leaders.

**Cause.** A leader runs steps too. Their outputs were scratch copies and their receipts were in its memory, so both went with its
process. Each new leader spent its term making those again.

**Fix.** Once an ingest on a small cluster has lost a leader, its steps sync their outputs, if every disk is under half full. The
leader hands the receipts of its own node on to two others, as a node that leaves does. A second copy of each output was rejected
without a trial, because the links are what is slow.

**Tests.** The case of this name in `tests/bugs`. On a busy machine its first two runs ended after 9 and 7 deaths.

**Cost.** After an election, each of that job's temporary objects is written and synced. An ingest without an election is as
before.

**Found by:** a tester.

**It is still open in part.** Beside fifteen other scripts, the ingest once had not ended after 20 leaders of 4.1 s each. We have not found out why.
