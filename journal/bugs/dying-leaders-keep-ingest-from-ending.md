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

## What that fix left

Beside fifteen other scripts, the ingest once had not ended after 20 leaders of 4.1 s each. The logs of such runs showed three causes.

| Cause | Fix |
|---|---|
| The restarted node often won the election. It [could not vouch for etcd's records](fresh-leader-answers-from-a-restored-etcd.md), and so did nothing for 2.9 s of its 4. | A node says in its `Hello` whether it vouches for them. If it had won it would not have waited, so its joining ends the wait. |
| A step that assembles took a third of the whole phase, and went with its leader. | Once a leader has been lost, steps start with one section and grow with what the present leader has seen made. |
| The counts of the terms were still scratch copies. | They are synced as the other outputs are. |

These are the deaths until the job was done, in one run each at a load of 50 to 80 on 32 cores. The ingest takes about 12 s.

| Term | 1 s | 2 s | 3 s | 4 s |
|---|---|---|---|---|
| Before | over 20 | over 20 | over 20 | 16 |
| After | over 20 | 11 | 5 | 3 |

A term must still outlast one smallest step: a piece, a shard of the terms or an example block. In the simulator, with links of 500 kB/s,
terms of 2.3 s never saw a shard counted. Cutting the terms into more shards after a lost leader was not tried.

**Tests.** `a_leader_that_has_restarted_does_not_wait_if_the_others_have_kept_running`, in the simulator. The case in
`tests/bugs` passed 12 runs of 12 on a busy machine, after 3 to 6 deaths.

**A harder case is open.** `ingest_over_slow_links_ends_although_no_term_is_as_long_as_a_usual_step` has links of 300 kB/s and terms of 3.7 s,
and is expected to fail. After 20 leaders, 50 steps are done with the smaller steps and 24 without. In some terms the leader begins with only
half of the receipts and parses pieces again, probably because it settles before a node with a busy link has joined. Repair competes for the links too.

**Cost.** `Hello` has one more field. A follower whose pause and a restore of etcd took under 12 s together now ends a new leader's wait too,
and not only its own.
