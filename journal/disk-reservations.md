# Plain disk reservations, measured again

## The problem

A job reserves the disk that it keeps, and a working space for its next epoch, for ingest or for a rebuild. A running job has
its working space to itself. Queued and finished jobs share one, so the leader must pre-empt jobs when several rebuild at
once ([room.md](room.md)). With plain reservations every job would keep its own working space, and none would be pre-empted.
[admission.md](admission.md) compared the two before the leader was cut into components. This entry compares them again.

## The options

| | Shared (ed390ff) | Plain (05c8686) |
|---|---|---|
| Lines | | 20 fewer |
| `small` jobs admitted together on 24 disks of 4 GiB | 27 | 13 |
| `many` jobs on the same disks | 11 | 6 |
| `fleet` jobs on 50 disks of 4 GiB | 7 | 4 |
| `--tight-disks`, seeds 0 to 11,999: jobs admitted, refused and done | 19,788, 165 and 17,474 | 19,840, 159 and 17,628 |
| Seeds with a violation | 0 | 1 |
| Times that the disks stayed full for a repair delay | 112 | 80 |
| The 22 regression tests of capacity and full disks | All pass | 3 fail |

The counts of jobs are arithmetic on what `plan` gives. A job keeps 3.42, 8.15 or 22.88 GiB, and needs 6.90, 14.32 or 40.52 GiB with
its working space. The simulator and the regression tests ran on e759b5a with a switch for each rule, and their plain rule also
had no starting over. Each seed gets the least disk that its own rule admits, so the plain runs had more disk.

The violation is seed 8744, whose jobs were still committing slowly when the checker's time ran out. Two of the three tests fail because
their second job is now refused. The third fails because the disks can no longer be filled as it requires. The five capacity scenarios
on real processes pass with plain reservations too. Four of them run one job at a time, so they cannot tell the rules apart.

**Sharing stays.** It admits nearly twice as many jobs, and plain reservations would save only 20 lines. The rest of the code is needed
under either rule, because files arrive before their size is known and readers keep old epochs.

## Both remedies are needed

When the disks stay full, the first job pre-empts the others, and later starts its own step again. We took out each remedy in turn.
The 12,000 seeds and the 22 tests all still passed, because the models of the simulator's jobs are far smaller than their reservations.
Two new tests (ed390ff) use jobs that declare nearly their real size with `--max-model-size`:

| Taken out | The test that then hangs |
|---|---|
| Pre-emption | `rebuilds_that_fill_the_disks_are_preempted_by_the_first` |
| Starting over | `a_half_written_epoch_is_dropped_if_a_rebuild_needs_its_disk` |

The second has only one job, so plain reservations would not make that remedy unnecessary.

That test used to lose its normalizers after 180 of the epoch's 300 laps. The epoch is now committed first in those runs, so
they stay as a test of their own. The loss now comes earlier, and the test looks at the disks just before the job starts over.
In four runs at least 180 of the epoch's class blocks must be there. All 300 were, and it still hangs without the remedy.

## A job was refused for disk that was only reserved

A running job's reservation is for the largest model that its data allows, and shrinks to the real size when it ends. A new job that did
not fit beside that reservation was refused, although it would often have fitted a little later.

| Option | Why, or why not |
|---|---|
| Admit it, and queue it | The running job may use all that it reserved. The new job would then never run, which breaks promise 5 |
| Let `submit` return, and refuse the job later if need be | Promise 5 says that the refusal comes at submission |
| **Put off the verdict** (bb4ea8f) | The job waits without being admitted, and `submit` waits with it |

A job is now refused for disk only if it does not fit beside what the other jobs have stored so far, or if its uploaded files do not fit beside
their reservations. A deferred job drops its parsed rows, and its files count as reserved. It does not hold up the jobs behind it, because
it may be waiting for one of them. So smaller jobs can overtake it, and can take the disk that it was waiting for.

## Exact rules of release 0.11.0

- Disk to read the files again is reserved only if there is enough. Otherwise the job has a warning, and no later job is admitted
  until the disks have that room, or the job is archived or deleted. `plan` leaves it out. Jobs share their temporary disk. If it
  fills, they take turns, and `status` says which goes first.
- Without `--disk`, the budget is what the folder holds and 90% of the free space. It rises when other programs free more, and
  does not fall. A node that trains on uploaded data also keeps its slices' stored bytes in unnamed files, which `df` counts and
  `du` does not. Those stay within the budget, and go as soon as a copy needs their room.
