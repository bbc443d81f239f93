# A leader that had been paused since a snapshot answered from it when etcd was restored

**How it showed.** The leader was paused, a snapshot of etcd was taken, and the cluster went on under another leader. Then the snapshot was
restored, and the old leader was resumed. Its `jobs` was stale in 5 runs of 5, and a job could get a number that had been used.

**Cause.** The snapshot had its leader key and its lease, so its term was in force again. It began no new term, and so it had
[no wait](fresh-leader-answers-from-a-restored-etcd.md). A follower that had been paused as long had none either if it won an election, because
it had once followed a settled leader.

**Fix.** A leader that finds a gap of more than its lease in its clock turns requests away, and overwrites no replica and removes no copy, for
as long as a new one waits. A node vouches for the records only if it has heard from a settled leader within the time that an election can
take. What it reads from its connection after a pause does not count.

Ending the term at such a gap was considered. But the leader's fenced transactions already do that whenever the term is really over, and
safety should go on resting on them and not on a clock.

A tester of this fix resumed the leader 2 s before etcd had a quorum, which took that time out of the wait. So it is now longer by the 2.5 s
that a call to etcd may take without ending the term.

**Tests.** `a_leader_that_was_paused_since_the_snapshot_does_not_answer_from_it`, which was expected to fail until now, and the same with
`a_follower`.

**Cost.** With the default timeouts, commands wait 6.25 s after the leader and etcd have been stopped together for over 3.4 s. They wait 3.75 s
more after 12 s without a leader.

**What no node can see.** A virtual machine that is restored with its memory and its clock shows no gap. Nor does a follower wait if its pause and
the restore took under 12 s together, as a tester showed with the only other node down. That looks like an ordinary election, and only a wait at every
election would close it. Both are limit CV2.

**Found by:** a tester of the first fix.
