# Checking the promises on real processes

The harness and checker in `tests/faults` were written from the promises and the user documents, without
reading the protocol, worker, node, client or simulator. [docs/guarantees.md](../docs/guarantees.md) says
what they check. This is how they were designed, what they found, and where they were wrong.

## Choices

- **Record first, judge afterwards.** One machine and sixteen then share a checker, a corrected check
  can be run on the very record that failed, and a record can be doctored.
- **Disks are followed, not sampled.** An epoch here lasts as little as 0.1 s, so by the time a disk
  was read its blocks would have been collected. inotify gives each copy a lifetime, and every copy is hashed.
- **Ticks.** A watch shows that a commit came before now, but "collected too early" needs the other
  bound. So the recorder writes a key of its own ten times a second.
- **Power loss is ext4's shutdown ioctl** on a loop device. It really drops unsynced writes:
  `fsync-off` is caught with one power loss.
- **Each scenario has its own network, mount and pid namespaces**, so there is no clean-up code.
- **strace** fails or holds fsyncs. Holding them is also how a fault lands between two copies.

## Bugs found

| What happened | Found by | Fixed in |
|---|---|---|
| A restarted etcd member gave up an intact disk and its vote. If another member lost its disk in the next seconds, the cluster stopped for good | 2 of the first 4 soaks; now `member_loses_its_disk_as_another_restarts` | dc46f1f |
| A node whose fsync hung still looked alive, and stalled its jobs without end | The aim between two copies; now `hung_disk` | a705d8c |
| A job that `plan` accepted was refused while streaming: uploads were not counted, and a failed attempt's stayed | `just_over_and_just_under` | 280bf3a, e365dba |
| `export` panicked when a rebuild cut the normalizers into other spans meanwhile | Once, in a soak. About 2,000 more exports under faults did not repeat it | cd2159f |
| 4 of 16 nodes peaked over a `--memory` of 96 MiB, the worst at 99.2 | The real machines only. `memory_under_churn` peaked at 91.5 on one machine before the fix, so it is no regression test for this | 3c87f56 |

No run showed a wrong answer, a lost job, a counter that went back or a second writer.

## Where the checks were wrong

Each was traced in the record before it was changed. The doctored records and the sabotages are still caught.

| The false alarm | The change |
|---|---|
| One transaction can start a generation, accept, revoke and commit | Its steps are judged in the lawful order. Two live writers after any transaction are still a violation |
| A transaction whose answer was lost is sent again | A put of the value that a key already has is no step |
| A rebuild writes `normalizers/EPOCH` again | The old spans are needed until then, and the new ones after. Both must cover every example block once |
| A copy removed as it was read was dated by its removal | It is dated by its last write |
| Two nodes cut off held both copies of a data set, and its jobs waited, as documented | Progress is demanded with one node cut off. With two, a new job must finish |
| A refused job is listed as `failed`, and `rotamax etcd` exits with 3 on a full disk | Both are allowed |
| etcd itself panics on a full disk, and on one that was rolled back | Those two messages are allowed, the second once for each rollback |
| On a busy machine a fault came after its job had ended | That job is longer, a miss is an error, and the recorders have priority |

## Results

The machine had 32 cores and was busy with other work, at a load of 50 to 130 when it was looked at.

| Run | Commit | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|
| Soak, 4 clusters | about af2da12 | 162 | | | | 2 stopped for good (etcd, above) |
| Soak, 4 clusters | 467e24d | 201 | 243 | 1,817 | 1,373 | `export` panicked once |
| Soak, 4 clusters | aaa0a63 | 202 | 247 | 1,845 | 1,459 | No violation, though that bug was still there |
| Aimed: 25 scenarios and 4 sabotages, six at once | aaa0a63 | 125 | 254 | 1,760 | 1,668 | All pass, in about 4 minutes |
| Soak, 6 clusters | 9e9abb2 | 206 | 260 | 1,987 | 1,425 | No violation |
| Four of the aimed, `memory_under_churn` among them | 9e9abb2 | 11 | | | | Pass. Its peak fell from 91.5 to 76.0 MiB |
| 16 real machines | 3eb29b3 | 16 | 73 | 572 | 1,582 | Every check passes **but memory** |

The sabotages ran on an older debug build, of about af2da12.

The real machines were one-core VMs with 96 MiB for each node, beside three for etcd and one for the
clients. The largest job had 400,000 rows of 40 non-zeros, 20,000 features and 2,000 classes. In 200 s they had:

- six power losses: one worker three times, every worker, an etcd member, and everything at once;
- four partitions: a minority, one way, some links only, and etcd without a quorum;
- four pauses, two of them of the leader, and a leader killed;
- one machine destroyed. Its copies were all made again.

The nodes logged 121 rejections. That run has not been repeated since the fix for memory.
