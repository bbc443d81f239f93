# A name has one history

## The problem

A name was looked up among the cluster's jobs, and only then in the archive, by the folders' dates. Testers found six ways in which
it silently came to mean an older, deleted, unfinished or foreign model. Each was a job moving from one list to the other.

## What a job must leave behind

Its place in the history must be the same after it has gone: whose it is, which cluster ran it, its turn there, and whether it was deleted.

| Option | Why not |
|---|---|
| Keep every name's history in etcd | It grows without a bound, and a new cluster lacks it. |
| Put more into the folder's name | Scripts parse `TIME-USER-jobN-FINGERPRINT`, and a deletion would change a model's address. |
| Put a file into the model's folder | An archived model is `train`'s folder in every byte. |
| Keep the folders' times from going back | One clock that is years ahead would misdate every later model, and it does not order two clusters. |
| Have the client mark a deletion | Users need not be able to write to the archive, and it may be away. |

So each model has an empty note in `NAME/.history`, whose name says it all. A node writes it before the model. A deletion waits in
the cluster's record until a node has noted it, and clients read both places.

## Order without clocks

Within a cluster, job numbers give the order. A restored backup uses numbers again, so each recovery begins an era, with a random id
that also tells a restored copy from its original.

Between clusters, the archive lists them as they arrive, and a note says how long that list was. That separates what a cluster took
over from what another wrote beside it. If two earlier clusters overlapped, neither is the other's heir, and the name is refused.
A trial cluster that came after production's last model cannot be told from a successor, so a third cluster takes the trial's.

## Earlier archives

A model without a note is older than all that have one, and those are ordered by their times as before. An upgraded cluster writes the
notes of the jobs that it still has. We considered ranking a later model without a note above such a job. But 0.6.0 left the same trace
for a job that had expired and for one that was deleted as bad, so the upgrade itself could have handed the name to the bad one.

## When the archive is read

A client need not reach the archive while the nodes have its model, and that should stay true. So when a job expires, the leader
records its number in each job that would otherwise take its name. The archive is read only if the caller's newest done job has
such a number, is of an earlier era, or does not exist.

## Exact rules of release 0.11.0

- Otherwise it means the one other user's who has it, and is refused if several do.
- After `--data-of` it means the same job, apart from deleted ones and other clusters'.
- The archive is not needed while the cluster has your last done job, unless etcd has been recovered since you submitted it. The
  cluster remembers a job that expired unarchived for as long as it keeps that event.
- A model that is missing keeps its name, as an error, until you remove its notes too. To move an archive by hand, move its hidden
  files too: `.rotamax-clusters` and each `NAME/.history` say where a model is from, and whether its job was deleted.
