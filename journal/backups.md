# New machines go on from a backup

## The problem

When all of a run's machines went, new ones read the data again and then repeated every committed epoch. When a third went, each class
block that lost both copies was trained again from its first epoch.

## The design

The leader has the nodes copy the schedule, the parent, the catalogue, all normalizers and one epoch's class blocks to the state.

- **A backup is named by its hash, and no record names it.** A new leader lists the store. The node that restores an object checks its hash. So a
  stale leader, a late write or a damaged store can cost only a recomputation, and nothing needs fencing.
- **An object with a backup is not lost.** That is one condition in `Replicas::is_lost_for`. Whatever a job wants and no node has is restored, and the
  existing rebuild walks back to the newest epoch that has a copy or a backup.
- **An epoch that is begun is finished,** and stays on the nodes meanwhile, unless a disk is crowded. The whole one before it is kept until then.
- **A commit never waits.** Only a node with notice does, and only if fewer than two machines stay.

| Not chosen | Why |
|---|---|
| Always turning to the newest epoch | If epochs are shorter than a backup, none is ever whole. |
| Writing a model's folder, as the archive does | One node would send it all, and a job cannot go on from a folder to the same bits. |
| Backing up the example blocks | They are larger than the files, which are in a bucket already. |
| Deleting the backups at the end | It would keep the leader's machine running, and users delete the state anyway. |

## What failed

The first version repeated all 60 epochs in the simulator. A new leader asked the jobs what they wanted, then received the listing, and removed
the one whole epoch, which no job had known of. It now lets a review pass. The checker had found nothing in 1,000 seeds, rightly, as only time was lost.

## Measured

In the simulator, with 60 epochs committed on four nodes and then all disks lost, 20 seeds each: after notice no epoch is repeated, and without
notice fewer than 30, where an epoch takes a tenth of a second. In 2,500 seeds of random faults, 84,862 parts were written and 2,373 read, and every promise held.

[The speed of a run](speed-of-a-run.md#when-a-third-is-replaced) has the time to replace a third of the machines. Standing clusters keep no backups.
