# Losing an etcd member, and getting it back

## An old disk

Raft assumes that a member never forgets. We checked what stock etcd 3.4.23 does when one does: copy
A's folder, kill B, write a key through A and C, kill both, put A's copy back, start A and B. They
elect a leader and take writes, and the key is gone. That key could be the committed-epoch counter.

| Option | Verdict |
|---|---|
| Reuse the disk when there is one | Loses the key, as above |
| Always rejoin as a learner, with an empty disk | Safe, but nothing can start after a blackout |
| Rejoin if the others have a quorum, and otherwise reuse the disk | Loses the key: in that story there is no quorum |
| Without a quorum, wait for all three, and start the two with the best logs | Safe with one old disk. But if a machine never returns from a blackout, the cluster waits for ever |
| **The same, but stop waiting after 5 s unless the folder is a copy** (1b8f1e7) | Chosen |

A folder is known to be a copy by its inode and birth time, which the launcher records. A roll-back
under the file system keeps both. It can lose a write only together with two more faults: a second
member missing for over 5 s, and a third that lags. `docs/operations.md` says so. Both scenarios,
with and without a whole seal, are in `crates/cli/tests/etcd.rs`.

etcd answers no client until it has a quorum, so it cannot be asked how long its log is. The launcher
reads the write-ahead log itself, and answers a roll call on a port of its own.

At first a member rejoined as a learner at *every* restart. That sounded slow, but took 0.27 and 0.28 s,
from the start of the launcher to a vote, on a nearly empty store. etcd's strict reconfiguration check is off, because it refuses to add a
member until the others have been connected for 5 s. The price of rejoining is that for that moment
there are two voters, and both are needed.

We took that price too lightly. In two of four soaks, B lost its disk while A, merely restarted, was
still a learner: C alone was no quorum, and **one lost disk stopped the cluster for good**, which stock etcd
survives. Now a member whose disk looks like its own stays a voter. First it has the other two commit a
write, which puts the whole log on both of them, so even an unnoticed roll-back of its own can lose nothing.
If it is behind what it told the leader, etcd itself ends, and the launcher then takes the learner's way.

The first version of that (dc46f1f) still made a learner of any member that had found no quorum for a moment,
and the aimed scenario failed again: the restarted member had been etcd's leader, so the others were holding
an election. After that only a member that lost a roll call did, which left a disk lost within about a second
of a blackout's end.

That last learner was never needed. The roll call only has to keep the shortest log out of the *first*
election. Once the other two have committed a write, each has the whole log and refuses any candidate with
less, so the third can resume as after any restart. Reading for other needless learners found a wider
window: etcd also ends by itself on a full disk or a port in use, and the launcher then removed a good
member for as long as that lasted. It now checks for both, and ends with the reason instead. Each story is
a test that hung before (`a_disk_can_be_lost_just_after_a_blackout`, `a_member_that_cannot_run_keeps_its_vote`).

So a learner now always means that a disk has gone, and what is left takes two lost disks. The third member
does then hold every commit, since two voters must both acknowledge each. We don't restart it with
`--force-new-cluster`: that drops the entries past its own commit index, which may lag the leader's.

## A silent member

A paused member gives no error, and a client that balances over all three keeps sending it a third of
the calls. So a node has one connection, and a call that is safe to repeat goes to the next member as
well after a short silence. A transaction is sent once, and given up when the member or Raft's term
changes, because etcd drops proposals silently when its leader does.

- With etcd's own leader frozen, the longest gap between renewals of a 3 s lease was 1.2 s (one run).
- On six nodes, at load 95, etcd's leader was frozen for 5 s three times and killed three times. The
  cluster's leader kept its term through all six.
- At first every call was hedged after 300 ms, so a slow etcd got more calls and more handshakes from
  a thousand nodes. Now only renewals are, and the rest wait 1 s (2f6e468; see `transport.md`).

With 1,000 idle nodes, each member used 3% of a core and 60 MiB.

## The rules at a start

This is what `rotamax etcd` came to do at every start.

| What it finds | What it does |
|---|---|
| The other two have a quorum, and this member's disk is its own. | It has the others commit a write, which proves that they both hold the whole log. It then resumes from its disk. |
| The other two have a quorum, and this member's disk is empty, or is a copy, or is of another history than theirs, or etcd says that it is damaged or behind. | It moves the old data aside, to `data.previous`, or to `data.latest` if that exists already. It leaves the cluster, joins again as a *learner* that has no vote, and is promoted once it has caught up. |
| There is no quorum, and every member answers. | The best two resume from their disks. A voter ranks before a learner or a disk that etcd cannot use, then a running member before a stopped one, then an original disk before a copy, and then a longer log before a shorter one. The third waits for their quorum, and then acts as in the first two rows. |
| There is no quorum, and a member does not answer. | After 5 s it resumes from its disk, if it can show that the disk has lost nothing. Otherwise it waits for the missing member, which may be the only one that has some write. |
| Every member answers, and none has any history. | They start a new cluster. |

[The manual](../docs/operations.md#when-an-etcd-member-returns) says how it tells an old disk. The members compare their logs at each
start and every 5 s after it, which catches a disk from before etcd was emptied, and one with writes that etcd has lost.

A member refuses a `--dir` whose folder `data` is not etcd's. It moves a log that it cannot read to `data.unreadable`, or
to `data.unreadable.latest`. It replaces a `latest` folder only if that holds nothing but etcd's files, and otherwise adds
a number to the name.

## Exact rules of release 0.11.0

- After `chown -R`, the folder counts as a copy too.
- After an upgrade, or with new credentials, empty nodes wait for one that has kept its disk. Give that etcd
  `--auto-compaction-retention`, or its history will reach its quota. A node then compacts it, unless other programs have keys
  there. In that case the cluster stops, and clients are told which `etcdctl` commands to run.
