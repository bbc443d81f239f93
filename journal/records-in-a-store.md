# The records in a store, and one command on every machine

## The problem

Users rent spot machines for one job. A cluster took two programs, ten files of credentials and three etcd members with fixed
names. On five real pods, killing two of the first three left the job without a leader for good, because etcd had lost its
quorum. With 50 ms of round trip to etcd a job took 8.7 and 8.9 s, against 9.0 and 7.9, so the records can be far away.

Raft inside the nodes would keep that hang. A bucket outlives every machine, and has one atomic step: create if absent.

## The log

`RecordLog` implements `runtime::Etcd`, so the leader, its fence and the recovery are unchanged. Of the options below, only the
chosen ones were built.

| Question | Options | Chosen, and why |
|---|---|---|
| A transaction | One object replaced with `If-Match`, or a new numbered object | Numbered. A folder has no compare-and-swap, and the whole state would be written for each answer to a client. |
| A paused writer creates a number that was removed | Never remove, trust a time limit, or list afterwards | List afterwards. The newest 16 entries are never removed, so a reused number is at least that far behind. It doubles a transaction's requests, and needs no clock. |
| What followers read | Replay the log, or only its newest entry | The newest, which repeats six small keys. A node in session reads nothing of the log. |
| The other keys | Keep them in the leader's memory, or read them when asked | Read them. A second copy of the records would be outside the memory budget. Only elections, recoveries and reports of an unreachable leader need them. |
| Leases | An expiry time in the object, or watching it for changes | Watching, on the watcher's monotonic clock. A silent leader then costs a failure timeout and a lease one after the other, where etcd's overlap. |
| A crowd | Let all try, or wait at random | Looks are 1 ms apart for each node, and a write by any but the leader waits at random for up to that long, and looks first. |

In the simulator, with 1,000 nodes and 50 ms a request, an idle cluster made 29 requests in 10 s. When the leader lost its power,
another was elected after 5.2 s. All had joined it within 13.7 s, after 15,210 requests and 11 conflicts.

The simulator applies each entry to its etcd, where the promises are checked as before. It also checks each verdict against the
entries' history: that it is not out of date, that its conditions held, and what it read. Seeds 0 to 5,999 had no violation, in 379,062
verdicts, with 549 numbers used again.

But with the listing after a create switched off, seeds 0 to 399 passed too. A woken leader nearly always looks at the log before it
writes, or has timed out. So a test of its own has writers that do neither, and it fails without that listing.

On one busy machine, 100 processes with a mock bucket of 50 ms a request trained 30 small epochs in 17.7 and 18.8 s, from start to
exit, with about 6,400 requests. With 34 of them killed and replaced at epoch 5, the leader among them, they took 20.5 and 22.4 s.

## Admission

| Option | Outcome |
|---|---|
| The usual credentials, kept in the state | Whoever can read the bucket would have the keys. |
| The first node is the authority, with its key in memory | The authority is lost with that machine, and its successors must agree on a new one. |
| Each process signs its own certificate, and writes it to the state | Chosen. The file is named by its hash, so one listing admits a thousand peers, where a read for each would make a million requests. |

## Who is the client

Each answer to a client costs the leader a transaction, so a thousand processes cannot all wait for the job. Only the leader's
process does, and it writes `result.json`. The others read that, 200 times a second between them.

Only the leader lists the inputs, before it submits the job and again once the job has been admitted. A table may then grow
without harm. A warm start's parent is an upload, which cannot be made again, so a job that has lost it is replaced by a new one.

The first version let any leader write the model, since all would write the same bits. But one that was paused in the middle
woke after the next week's run, and replaced that run's model. Now a writer looks for `result.json` last of all: after it has read
the pointer that its swap compares, or while it has the folder's lock. A new leader takes that lock away from a paused one.

## What is not done

- Committed epochs are not copied to the state, so new machines repeat them.
- While a cluster waits for a recovery, each node reads the whole log to see whether its address is there.
- No real cloud bucket and no NFS mount has been tried.
