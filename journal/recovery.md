# Recovering etcd's records from the nodes

## The problem

At 655cc66 we took an etcd snapshot, trained a job, and restored all three members. Within 15 s the leader had
removed the job's files as garbage, and the next job got its number. The leader trusted etcd completely, and the
files alone do not say which job or epoch they belong to.

## The options

| Option | Why not, or why |
|---|---|
| Save a manifest for each committed epoch beside its blocks, and scan the disks | It recovers models, but not deletions, job numbers or users. Each new kind of record would need recovery code. Not built |
| Send every node every change | One fsync on every node for each transaction, and up to 128 MiB on each. Not built |
| Have the leader save etcd snapshots now and then | Loses whatever came after the last one, so counters go back. Not built |
| **Three nodes keep replicas of the keys and values, and every node keeps the position** | Chosen. It knows nothing of what the records mean |

Transactions do not wait for the replicas, so training does not either. Only answers and removals wait, until two
machines have saved the records behind them. A recovery can therefore leave out the last transaction or two, but
only ones that nobody has seen. The simulator and the fault tests both require that the recovered records are exactly
some recent state, and then hold that state against all that clients were shown.

A counter of changes is not enough to notice a restore: a cluster that runs on from a snapshot soon passes the old
count. So a position also names the leader that wrote it, and etcd keeps where each of the last 64 leaders stopped.

## What we had not expected

- **A snapshot contains the leader's key and lease.** A leader that lived through a restore passed its own fence and
  would have written on top of the old state. Each transaction now also requires that the one before it is there.
- **Revisions start again,** and terms were revisions. Each recovery now adds 2⁴⁰ to them.
- **A machine that held an etcd member usually holds a node too.** If that node comes back first, with an empty disk, it founds
  a new cluster in the empty etcd. So a recovery may overwrite a cluster that has never had a job.
- **Insisting on two replicas would deadlock full disks,** because a deletion is an answer too. A node that has failed to
  save for one failure timeout is no longer waited for, and a metric shows it.
- The first version remembered the alarm on each node, and so told clients to run a recovery for a moment after one had
  ended. Four simulator stories caught that. A node now looks at etcd again before it says so.
- On 400 seeds, one story had a query fail just after a recovery. Its last try took an idle connection from before the power
  loss. Closing idle connections once one is found silent did not help. A read now closes them after its first failure of any kind.
- The replicas were first kept in `objects/`, which broke the promise that `--disk` covers that folder.

## What it costs

Four nodes on one busy machine (load 40 to 55), release builds, three runs of each in turns. The noise is larger than the difference.

| | 655cc66 | With replicas |
|---|---|---|
| `rotamax delete`, median of 30 | 14.5, 11.1, 20.2 ms | 16.2, 14.1, 15.8 ms |
| A job of 20 epochs on 3,000 rows | 1.10, 1.03, 2.92 s | 1.42, 1.53, 1.28 s |

Recovering the 671 records of a job of 200 epochs and 500 class blocks took 1.9 s (one run).

The leader now holds the records as bytes for its whole term. After a job of 400 epochs and 500 class blocks, its
peak memory was 81 MiB, and the other nodes' 19 MiB. A new leader also holds back its answers until the nodes
have had time to join, as it already did for submissions and models.

## Versions

A build works with exactly one version of each format. Reading old versions would need a migration for every change, and
no release has been promised that. The handshake travels with the first request, so it costs no round trip.

The test that ties shapes to versions reads type definitions from the source with `syn`. We first meant to use
`serde-reflection`, but it names types without their generic arguments, and our messages have both `Span<Object>` and
`Span<Located>`. We did not try it. The test does not see a change of meaning, or of a hand-written binary layout.

## Four faults found by reading

| Suspicion | Test | Fix |
|---|---|---|
| A leader whose transactions all fail keeps its lease for ever | `a_leader_whose_transactions_all_fail_gives_way_though_its_lease_is_renewed` | It gives up after five failure timeouts, and stays out of the next election |
| A peer can say "wait" for ever | `a_peer_that_only_says_wait_is_given_up_on` | Ten minutes at most |
| Any exit of etcd is taken for a damaged log, and a second one deletes the disk that was set aside | `an_unexplained_exit_of_etcd_costs_a_member_neither_its_vote_nor_its_disk`, `a_damaged_log_is_replaced_and_a_second_one_does_not_overwrite_the_first` | A member rejoins only if etcd's log blames the disk, and the first disk set aside is never removed |
| Slow uploads take the permits that saving needs | `slow_uploads_do_not_hold_up_training` | Uploads, and clients' reads, have permits of their own |

## Exact rules of release 0.11.0

- If you meant to begin a new cluster, but a node had an old one's folder, empty that folder, restart the node, and run `rotamax
  cluster recover --force`.
- Going on without one machine loses nothing, if no other has lost its disk and two could always write.
