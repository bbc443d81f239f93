# Checking the promises on real processes

The harness and checker in `tests/faults` were written from the promises and the user documents, without
reading the protocol, worker, node, client or simulator. [tests/faults/README.md](../tests/faults/README.md) says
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

## A second look

Every fault test that its author had changed was then reviewed by someone who had written neither it nor
the system. The stricter checks pass the 12 soak records of 467e24d to 9e9abb2 that had passed before.

| The change | Was the original wrong? | Is the new one as strict? |
|---|---|---|
| The lawful order in a transaction | Yes: etcd gives no order within one | As far as etcd can show |
| A repeated put is no step | Yes | **No:** it hid a deposed leader's repeat. Now that too needs a leader and a ticket of its term |
| A rebuild writes its normalizers again | Yes: `records.md` allows it | Yes, and exports compare their bytes. Nothing forbade replacing *blocks*: now `commits_are_final` |
| A removed copy is dated by its last write | Yes: removal moves the ctime | But for one fsync's time, in that race alone |
| Two nodes cut off | Yes: they can hold both copies | Yes: a whole new job must finish |
| A refusal, and exit status 3 | Yes | **No:** any job could be refused, and any process exit at any time. Now only a job that is too large, and a process on a spoiled disk |
| etcd's panics | Yes | **No:** "no space" was allowed on any member. Now only on one whose disk was filled |
| Longer jobs, so that a fault lands | Yes | Stricter: a miss is an error |
| Links of 50 Mbit for 200, in three tests | Not shown: at 200 they passed 3 times of 3. They race the job's end, and blocks had shrunk to 0.21 of 0.94, so the slower links give back the time that they were written with | Yes. Added: the node that is killed is in a ring, and one machine commits nothing |
| Links of 20 Mbit on Ray | Yes, if the job ended first: that fails the test without testing anything | Yes. Added: the raylet that dies is in the ring |
| Simulator: a sabotage may break another promise first | Only for `fencing-off` | **No:** it was allowed for all four. Now only for that one |
| Simulator: dark machines, late transactions, the timers' tick | They were less like real machines | Yes: no check or time limit changed |
| Simulator, on tight disks: no copies destroyed, no slow nodes, room for uploads | **No** | **No.** All three are taken back. 8,000 seeds, with tight disks wherever the plot allows, pass without them |
| Simulator, on tight disks: room for a piece and the catalogue | **No: admission does not count them** | **No.** Without it, 6 of 7,000 such seeds fail: 5 jobs were refused on a calm cluster, and one waited for ever, on disks of 1 to 9 KB in the two that were read. It was [taken back later](room.md), with the cause |
| The harness replaces a connection file atomically (f30f61f) | Yes: a command read it half written, once, and the new check of exit status 2 said so | Yes: no check changed |

Comparing the documents with the checks afresh found that no test on real processes held these: that `--replicas 3` makes
three copies, that `cancel` stops a job under faults, that a failed `export` leaves nothing, and that
commands give up in time. They are checked now. Every run had also used the same data, which now follows its seed.

## Results

The machine had 32 cores and was busy with other work, at a load of 50 to 130 when it was looked at.

| Run | Commit | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|
| Soak, 4 clusters | about af2da12 | 162 | | | | 2 stopped for good (etcd, above) |
| Soak, 4 clusters | 467e24d | 201 | 243 | 1,817 | 1,373 | `export` panicked once |
| Soak, 4 clusters | aaa0a63 | 202 | 247 | 1,845 | 1,459 | No violation, though that bug was still there |
| Aimed: 25 scenarios and 4 sabotages, six at once | aaa0a63 | 125 | 254 | 1,760 | 1,668 | All pass, in about 4 minutes |
| Soak, 6 clusters | 9e9abb2 | 206 | 260 | 1,987 | 1,425 | No violation |
| Soak, 1 cluster, meant for 200 | 9e9abb2 | 70 | 61 | 455 | 442 | **No result:** it was killed from outside. Nothing was wrong until then |
| Four of the aimed, `memory_under_churn` among them | 9e9abb2 | 11 | | | | Pass. Its peak fell from 91.5 to 76.0 MiB |
| 16 real machines | 3eb29b3 | 16 | 73 | 572 | 1,582 | Every check passes **but memory** |

The sabotages ran on an older debug build, of about af2da12.

The real machines were one-core VMs with 96 MiB for each node, beside three for etcd and one for the
clients. The largest job had 400,000 rows of 40 non-zeros, 20,000 features and 2,000 classes. In 200 s they had:

- six power losses: one worker three times, every worker, an etcd member, and everything at once;
- four partitions: a minority, one way, some links only, and etcd without a quorum;
- four pauses, two of them of the leader, and a leader killed;
- one machine destroyed. Its copies were all made again.

The nodes logged 121 rejections.

## The final check

With the stricter checks, and seeds and data that had not been used. Each was run once. The program changed
after 80f0fd1, so the check was made again at ee4cbb7, whose Rust is that of 3fea377.

| Run | Commit | Seeds | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|---|
| Aimed: 26 scenarios and 4 sabotages | 80f0fd1 | 41 | 127 | 243 | 1,728 | 1,713 | All pass |
| Soak, 1 cluster, 13 minutes | 80f0fd1 | 501 | 201 | 290 | 2,220 | 1,767 | No violation |
| Soak, 3 clusters, 8 minutes | 80f0fd1 | 601 to 603 | 361 | 417 | 3,351 | 3,024 | No violation |
| 16 real machines | 80f0fd1 | 977 | 16 | 80 | 675 | 1,523 | No violation. The highest peak was 79.6 MiB of 96 |
| Aimed: 14 of the scenarios | ee4cbb7 | 71 | 53 | 155 | 1,204 | 1,188 | All pass |
| Soak, 3 clusters, 7 minutes | ee4cbb7 | 701 to 703 | 301 | 390 | 2,938 | 2,460 | No violation |
| 16 real machines | ee4cbb7 | 1313 | 16 | 83 | 580 | 1,430 | No violation. The highest peak was 81.3 MiB of 96 |
| Simulator, 20,000 seeds | ee4cbb7 | from 2,000,000 | | | | | No violation |

The real machines had the same shapes of job and the same 16 faults as before, with the single victims drawn
afresh. Their nodes logged 132 and 146 rejections, and none panicked. Their peaks were read once, at the end, so
they cover only the time since each node last started: about one to two minutes. `RLIMIT_DATA` held throughout.
The sabotages ran on a debug build from a few commits earlier.

Another run of `late_clean_up` at 80f0fd1 failed, by the harness's own fault with the connection file, above.
The simulator's 100,000 seeds were run before its three allowances were taken back.

## After the last fix

7b05b04, which changes only the order of a ring's members round a suspect, came after the check above. With it,
the 30 aimed scenarios and sabotages pass, and so do two soaks of 40 faults with new seeds (9101 and 9102). The
run on separate machines was not repeated.

## The release check

Braids, trials, disk accounting and recipe 2 came after all of the above, so the check was made again. The
promises were listed afresh from the design, the README and `docs/`, before the harness was read and without the
implementation. Most had a check. These had none on real processes under faults:

| Promise | Now |
|---|---|
| What cannot be made again is never lost: an upload, a warm start's parent | `saved_means_two_machines` demands both, from the submission on |
| What can be made again is not waited for | `results_stay_away` |
| `delete` leaves nothing, old epochs go, and so do abandoned uploads | Every scenario ends with no saved copy that etcd does not name, and a soak with no upload |
| Every way in gives the same bits, and a job outlives the one whose data or weights it took | `every_way_in`, and one more user in each soak. Some of its data is raw text, and some has a column out of scale |
| `wait` outlasts a restart of everything | `every_way_in` |
| An accepted job fits, with what faults leave behind and with a rebuild | `faults_on_tight_disks` |
| The five promises, in a braid and during a trial | `faults_in_a_braid`, `soak --braids`, `faults_in_the_trial`. Four jobs in five had asked for plain rings, and none was long enough for a trial |

Three guesses of ours were wrong. A trial cannot be provoked with slow links or many weights, only with
arithmetic, which is why that scenario is heavy. Six nodes with small weights seldom form a braid. And the check for
litter once failed 10 ms after a `delete`: it had looked first at a view of etcd that still had the job, and then
again. It now waits for that view to catch up, which also keeps it from passing for that reason.

Every fault test and simulator rule that was changed since e059f9a was reviewed:

| The change | Was the original wrong? | Is the new one as strict? |
|---|---|---|
| After a blackout the member with the shortest log resumes behind a write, and not as a learner | Yes: the launcher now must keep a good disk's vote | Yes: it still may not be chosen at the roll call, and the write must survive |
| Simulator: every job has a trial, of no length | No | **No:** the way that short jobs take was no longer simulated. Now half of the clusters have no trial |
| Simulator: tight disks lose their floor, and half of them get no shared folder | The floor hid a gap in admission | Stricter, with 1,000 more such seeds |
| The story of disks that fill keeps 40 epochs | Yes: its job came to fit on two disks | Yes, and the job must now say what it lacks |
| Simulator: each step of a thread takes its own time | It had no such steps | Yes: no check or limit changed |
| The story of a braid that loses two members keeps three copies | Yes: two copies do not survive that | **Not quite:** nothing was left of the case with two. Added, with one member coming back |
| The story of a suspect whose merge fails demands a fence, and then mends the link | It did not show the fence | **No:** the job had had to finish with the link still cut. It must again, and does |
| Two rebuilds take turns, where a rebuild and a running job did | It did not need the remedy that it was written for | **No:** it is another case. Both are kept |
| The story of a finished job's rebuild is larger, and has 4 seeds for 20 | It had room to spare | Yes: it now demands the remedy. All 20 passed when run once, in 75 s |
| Simulator: the 300 s for a hang grow with the slowest node's arithmetic | Yes: that seed committed every 25 to 40 s | **No:** it also excused a stall. Now the extra time comes a minute at a time, each with a commit. Our first version of that cut the 300 s short by the last wait between two looks, and failed seed 9325850, which had passed. They are counted as before again |
| Seed 213650 is pinned, for the ends of a cut link | | **No longer:** it passed with its fix taken out. It is now a story that does not. A first draft cut a link of the leader's, and found that a job which needs every node then waits: that breaks no promise, and is in `guarantees.md` |

A third reader checked the changes that this review had itself made. The old tests were indeed wrong, and the cut link's story hangs with its fix
taken out, where seed 213650 passes. Two replacements were laxer than they needed to be: the first minute of overtime needed no commit before it and its cap
was 2.25 times the slowest node's visits (now it does, and the cap is twice), and the check for litter trusted 0.3 s to make its view of etcd fresh (now it waits to see a later write).
Both were read once more, and are stricter than what they replaced.

### Results of the release check

Each run has its own seeds, and on real processes its own data. The machine was busy. The check began at 71787b5, and was
made again after each of its two fixes. **8816665 has the program of 566fb81, the last to change it**, with the stricter rules above.

| Run | Commit | Seeds | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|---|
| Aimed: 31 scenarios and 4 sabotages | 71787b5 | 4201 | 149 | 314 | 2,126 | 1,949 | All pass |
| Soak: 2 clusters, and 1 with braids | 71787b5 | 4211, 4212, 4221 | 301 | 447 | 2,990 | 2,063 | No violation |
| 16 real machines | 71787b5 | 4231 | 20 | 214 | 1,121 | 1,200 | No violation. The highest peak was 85.4 MiB of 96 |
| Simulator: 50,000, and 10,000 with tight disks | 71787b5 | from 9,000,000 and 9,100,000 | | | | | **One hang**, 9107067: [bug 18](bugs.md) |
| Aimed | ae3242f | 4301 | 149 | 296 | 2,166 | 1,827 | All pass |
| Soak | ae3242f | 4311, 4312, 4321 | 301 | 415 | 2,877 | 1,860 | No violation |
| Simulator: 50,000, and 30,000 tight | ae3242f | from 9,200,000 and 9,300,000 | | | | | **A job failed**, 9320954: bug 19. And the false alarm of 9325850, above |
| Aimed | 566fb81 | 4401 | 149 | 295 | 1,992 | 2,033 | All pass |
| Soak | 566fb81 | 4411, 4412, 4421 | 301 | 383 | 2,576 | 1,927 | No violation |
| Simulator: 50,000, and 50,000 tight | 566fb81 | from 9,400,000 and 9,300,000 | | | | | No violation. 30,000 of the tight seeds are those of the run before |
| Aimed | 8816665 | 4501 | 149 | 327 | 2,154 | 2,090 | All pass |
| Soak | 8816665 | 4511, 4512, 4521 | 183 | 255 | 1,705 | 1,417 | No violation |
| 16 real machines | 8816665 | 4531 | 20 | 99 | 491 | 1,095 | No violation. The highest peak was 82.4 MiB of 96 |
| Simulator: the same 50,000, and 30,000 tight | 8816665 | from 9,400,000 and 9,300,000 | | | | | No violation |

No run gave a wrong answer, lost a committed epoch, or had a second writer. Both bugs came from the seeds with tight disks,
though neither is about room: those have few nodes and several jobs.

The real machines were one-core VMs as before. The largest jobs had 360,000 rows × 1,800 classes, and 300,000 × 30,000, which is meant
to be long enough for a trial. The first run formed 95 braids. In 230 s each run had:

- five power losses: one worker three times, every worker, and everything at once;
- three disks wiped, two of workers and one of an etcd member, and one machine destroyed;
- four partitions: in halves, one way, some links only, and etcd without a quorum;
- four pauses, two of them of the leader, and a leader killed;
- a link that lost, repeated and reordered packets, and a disk of 20 operations a second.

Their nodes logged 162 and 140 rejections, and none panicked. Peaks were again read only at the end, and cover the time
since each node last started. Litter is not checked there.

## After the new learner

Rings, braids, batches and trials gave way to slices with holders, stages that the leader accepts, and split laps. Weights became
sparse. The harness was ported by someone who had written none of that, and who this time read the leader, to learn what can be observed.

**Promise 3 had lost its evidence.** It had been checked against the rings and batches in etcd, and now nothing is written there within
an epoch. The commit's `writer` tickets alone show only that a block is of the right term. Writing acceptances to etcd again would
slow every epoch for a test's sake. So the leader logs them (`decisions.rs`), and the checker replays that log under the old rules and
compares it with each commit. The batches had been the leader's own account too.

**The first port passed, and showed too little.** A small job now gets one slice, so its class blocks never travel. Of the 46 jobs that
were training within 3 s of 14 aimed faults, 6 had more than one slice. A third user now always has a job that needs several, faults are aimed at it, and only
commits of such jobs count as progress. The median epoch of the small jobs was 0.1 s, and the aimed faults still fell before their epochs' commits.

**The weights fitted on a node.** The job that was meant to have 31 MB of weights stored 1.5 MB, or 9.5 MB with `--exact`. Under the default
recipe, weights are a small fraction of the data, so no job for six nodes of 64 MiB can have enough. A larger `--exact` job has,
and the scenarios now measure that and fail if it stops being so.

| The change | Why it is as strict |
|---|---|
| `one_writer_and_none_after_its_fence` reads holders and acceptances from the log | The rules are the same: a live holder, no second writer unless the first result was dropped, no ticket twice, and a commit made of exactly what was accepted. They now cover parts too. The log has an order, which a transaction lacked. The rule that a batch is of the next epoch is gone, since rebuilds are logged too; `counter_rises_by_whole_commits` and `commits_are_final` hold what it protected. On real machines, a destroyed leader's commits cannot be compared with its log |
| `only_the_leader_writes` uses the author in `rotamax/history`, and the blocks' tickets | Stricter: it identifies the author of every transaction, and not only of those with a ring or a batch |
| Blocks are compared by their objects' digests | That is now the digest in the manifest |
| `saved_means_two_machines` also demands the schedule, and a parent's | Stricter |
| Four doctored records are rewritten for the log, and four are new | Each is still filed under one check, and must be caught by it |
| "Mid-lap" is a logged acceptance with at least half of the epoch to come. "Before the commit" is the start of the last slice's merge | They were an accepted batch with laps to come, and the last batch. Saves and merges now overlap, so the last acceptance can be the very moment of the commit |
| A worker is chosen among the holders of a job with several slices | It was chosen among the members of any ring |
| Progress needs two commits of jobs with several slices | Stricter: any two commits had counted |
| `paused_worker` and `paused_leader` count only rejections that name the woken node, or that it logs itself | Stricter: any node's had counted |
| The first job of the traffic has `--part-rows`, the second `--exact`, and dense, tabular and text jobs are added. `every_way_in` and the soak's extra user have them too | Sizes, epochs, link rates, time limits and seeds are as before |
| A cut-off ring is all holders of a job with several slices. A cut link is between holders of its first two | The same faults |
| `faults_in_a_braid` is `faults_in_replicated_slices`, and `soak --braids` is `soak --replicated` | The same faults on the same data, under both recipes. Added: a cut between two holders of one slice |
| `faults_in_the_trial` is `faults_before_the_first_lap` | There is no trial. The same four faults come at the same record, and again as slices load. They had to precede the first ring, which can now follow within milliseconds; they must precede the first commit |
| `results_stay_away` takes the last block and the last span, not the second | The test was wrong for the new system, and raised an IndexError: a job with one slice has one span |
| `just_over_and_just_under` gives `plan` the size of the upload | **It failed:** a job was refused on 2% more disk than `plan` asked for. The test was wrong. It streams its files but had left out `--upload`, which dense weights had hidden. With it, `plan` gives the refusal's very figures (258.4 MiB needed, 256.2 there). The margin is still 2% each way |
| `faults_on_tight_disks` has the larger `--exact` job, and its fault at a batch comes in mid-lap | Neither its data nor its weights fit on a node, as was intended |
| In `memory_under_churn` the largest job has `--exact`, and is also run with split laps | Without `--exact` its weights shrink from 19 MB to 3, and would not fill the nodes' buffers |
| An accepted class block takes the place of its parts | **Two soaks failed** the first version of the new check, with 34 parts that had a "second writer". The check was wrong. In the case that was traced, a block had been combined, then lost every copy and was dropped, and its parts were rightly run again. Now no part may be accepted while its block is. Both records pass the corrected check, without being run again |

New are `parts_of_split_laps_are_lost`, `faults_in_a_job_larger_than_a_node`, `just_over_and_just_under_when_exact`, `owners_and_revocation`,
`served_model_is_replaced` and the failpoint `part-twice`.

### The review of those changes

Someone who had written neither the system nor the tests read every change since 655cc66 to `tests/faults`, the simulator, and the tests
of the command and of the leader. The rows of the table above are as strict as they say, except for `faults_before_the_first_lap`, below.

| The change | Is the new one as strict? |
|---|---|
| Simulator: promise 3 asked only that a committed block had been reported before its ticket was released | **No.** It had also checked that the writer was not fenced off, that there was no second writer, and that each accepted block was right. It could not see a late node's fence at all, because that node's release is held back, and no failpoint tested it. The simulator now replays the leader's log as well. The new failpoint `fenced-holder-kept` is caught as a breach of promise 3 |
| Simulator: the pinned seeds 9107067 and 1085161 were left as they were | **No longer.** Every seed means something else now. The first passed with its fix taken out, and the second committed no epoch. Each is now a story. The first hangs without its fix, and the second must last over 300 s |
| `faults_before_the_first_lap` let its fault come as late as the first commit | **No.** That allowed it after every lap had run. It must now also come before any lap is accepted. It passed in one run |
| The command's tests measured only a node's `objects` folder | **Not quite.** They now measure everything but `records`, which `--disk` does not cover |
| The rejections of a woken worker include those that the leader logs when a late node is heard from again | **At first no:** every ticket that had been retired counted, even if its work had been used. Now only discarded accumulators count, as they do when a node joins |
| The story of a finished job's rebuild no longer demands that the job starts its step again | Yes for the rebuild, which now always keeps one copy: the story measures that there is no room for two. But no story demands that remedy any more |
| `just_over_and_just_under` passes `--upload` | Yes. The guide had not said that `plan` needs it, and now does |
| `no_node_passes_its_budgets` has more classes, and runs under both recipes | For memory and disk, yes. Its `weights_bytes` is now a bound, so only `faults_in_a_job_larger_than_a_node` shows that real weights exceed a node |
| The job on the least disk no longer asserts that two dense epochs would not fit | Yes. Booking at half the dense size is gone, and the disk is still the least that `plan` accepts |
| `nodes_come_and_go_during_a_job` has other data, and needs one of the two new nodes rather than a named one | Yes. A new node must still hold a slice, and the killed one must still lose its own |
| The stories of braids are those of holders. Nodes' memory is worked out from the job, and `--rings` fixes the holders | Yes. The faults are the same, and the placement that they need is asserted |
| Simulator: a job that must be refused for disk is sized by its real model, not by dense weights | Yes. That is the line that promise 5 draws |
| `BeforeAccept` is a report on its way, not a transaction | Yes. There is no such transaction, and `BeforeCommit` still delays the one that there is |
| A recovery of etcd may undo changes in the record | Yes. The state must be exactly an earlier one, and whatever a client was shown still binds |

The same reader then looked for breaches of the promises in the leader's training, the workers' stages and merges, the replicas of the
records, the access checks and the learner. That found [two bugs](bugs.md#found-by-reading-the-new-training), neither of which gives a wrong answer.
Laps had been interrupted only on ordinary data. `awkward_laps_can_be_interrupted` now does it with extreme values and options, and 3,000 such jobs kept their bits.

### Results with the new learner

Each was run once, on a machine of 32 cores with a load of 50 to 170 from other work. Answers are those compared with the reference.

| Run | Commit | Seeds | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|---|
| Aimed, the first port: 34 scenarios and 5 failpoints | a05453a | 1 | 158 | 399 | 2,855 | 2,045 | **Two failed,** by the two faults of the tests that are described above |
| Aimed: 36 scenarios and 5 failpoints | 1890b2f | 1 | 166 | 532 | 4,721 | 3,328 | All pass |
| Soak: 4 clusters, and 1 with replicated slices | 1890b2f | 5101 to 5104, 5121 | 243 | 683 | 4,876 | 2,020 | **Two false alarms** about parts, above |
| The two long scenarios | 1890b2f | 5131 | 13 | 13 | 20 | 10 | Both pass |
| Aimed | 0d8b7c3 | 5201 | 166 | 662 | 5,136 | 3,493 | All pass, in 303 s |
| Soak: 6 clusters, and 2 with replicated slices | 6639f39 | 5301 to 5306, 5321, 5322 | 524 | 1,512 | 11,311 | 4,203 | No violation |
| The two long scenarios | 6639f39 | 5331 | 13 | 13 | 20 | 10 | Both pass |
| Aimed | 59c6d62 | 1 | 166 | 659 | 5,653 | 3,620 | All pass, in 276 s. They took 245 s before the port |

None of these runs found a fault in the system. They also missed the two bugs that 126c8bd and 59c6d62 fix: no job here has two example
blocks with the same bytes, and no run showed a job waiting for a result whose only copy had gone before it was reported. The soaks were not
repeated after those fixes. The commands for real machines (`machines.py`) have not been run since the port.

### A second review, and real machines

Someone who had written neither the system nor its tests read the changes that the review above had itself made, and those that followed it.

| The change | Is the new one as strict? |
|---|---|
| Simulator: the leader's log is replayed, and the failpoint `fenced-holder-kept` is new | Stricter. No check was removed, and the other failpoints keep their 200 seeds |
| Seed 9107067 is now `a_step_that_is_no_longer_needed_frees_its_thread` | Yes. With its fix taken out again, it hangs at its third seed. It does not assert that it reaches that case, so it can go stale as the seed did |
| Seed 1085161 is now `a_slow_job_is_not_taken_for_a_hang` | Yes. It fails when the extra time is taken out of the checker. It has one job, where the seed once had three |
| Seed 3589 is now `a_job_whose_uneven_example_blocks_take_every_node_is_squeezed_when_one_is_lost` | Yes. With its fix taken out, it hangs with the seed's own message |
| Simulator: rows may all have the same value | Yes. It only adds a kind of data |
| `faults_before_the_first_lap` demands that no lap has been accepted | Stricter than the version before it, but **not quite** as strict as `faults_in_the_trial`, whose fault came before any lap could begin. It also misses an acceptance in the last few milliseconds, which has not yet been read from the log. This concerns only the fault's aim, not what is demanded after it |
| The command's tests measure a node's whole folder but for `records` | Stricter than the version before it. It covers every file that existed at 655cc66. No test here bounds `records`, which the documents put outside `--disk` |
| `a_block_with_no_reachable_copy_is_an_error_and_not_a_guess` trains three epochs on four holders | Yes. The test was wrong, because the node that survived could have the whole model. The fault and the checks are the same |

`machines.py` still worked, but it left the logs to its user, noticed no crash, read peak memory only at the end, and had no job that needs several slices.
It now has `supervise` and `--large`, and reads the peaks every second. No check changed.

| Run | Commit | Seed | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|---|
| 16 real machines | 393ffc6 | 7701 | 22 | 553 | 3,861 | 1,564 | No violation. The highest peak was 55.6 MiB of 64 |
| 16 real machines | 6b8c9a0, built at f36a64e, whose Rust is the same | 7802 | 21 | 387 | 2,722 | 1,174 | No violation. The highest peak was 60.2 MiB of 64 |

Each was run once. The second came after the last change to the program. The machines were one-core VMs with links of 100 Mbit, beside three for etcd and one for the clients, and their clocks were allowed to differ by 50 ms.
Six users submitted sparse, dense, tabular and text jobs. The largest had 150,000 rows of 40 non-zeros, one with split laps and one with `--exact`.
In the first run, 786 of the 3,925 epochs that were started had between two and six slices. In about five minutes it had:

- ten power losses: one worker five times, the leader, an etcd member, every worker twice, and everything at once. Two of the workers and the member came back with empty disks;
- four partitions: in halves, one way, some links only, and etcd without a quorum;
- four pauses, two of them of the leader, and a leader killed;
- a link that lost, repeated and reordered packets, and a disk of 20 operations a second;
- the leader's machine destroyed. It was first cut off and stopped, so that its log and the record of its disk could be kept.

There were nine terms. The nodes logged 123 rejections, none ended by itself, and none panicked. The longest time without a commit was 9 s, when etcd had no quorum for 8 s.
These faults came at fixed times, and were not aimed at moments within an epoch.

No saved copy was left that etcd did not name. Four copies of uploads were left, on two nodes that had been paused or without power when the other copies were removed.
The oldest had been there for over four minutes. Each new leader keeps an upload that it does not know for a minute, and no later term lasted that long, so this run does not show them being removed.

The second run had the same faults in about four minutes, with other victims and one power loss of a worker fewer. Of its 2,780 epochs, 472 had between two and eight slices.
There were eleven terms and 143 rejections, and again no node ended by itself or panicked. Its last term lasted over a minute, and no copy of any kind was left that etcd did not name.
Its longest time without a commit was 9.3 s, during the 10 s partition in halves, although the half with etcd's majority had a new leader after 3.5 s. The probable cause is in [overlapping-slices.md](overlapping-slices.md#two-older-observations).
These runs demand that every job ends after healing, but not that epochs are committed during a fault. With 16 nodes they also do not reach the way that ingest waits for lost runs above 128 nodes.

The change to `machines.py` in a265b5f was then read by someone who did not write it. It only adds recording and load, and weakens no check.

## Raw text

Ingest was rewritten for raw text, and the scenarios had mostly met numbered features. So someone who had written none of the system added
`faults_in_raw_text` and its long form, `soak --text`. Three users train on `synth --listings` and then warm-start from that job, in turns, while another
user's jobs and three observers go on as usual. The features are chosen from the data, so the files are read twice, and `--max-features` applies. There
are five bad rows and `--max-bad-rows 5`, so a job fails if it counts one twice. The leader now logs each task of ingest as it starts it, and a fault is
aimed at that line. It strikes the task's node, a node that made its input, the leader, or every machine. The long form takes eight faults (a kill, a pause, a power
loss, a partition, a broken link, an empty disk, a full disk, and the loss of a step's finished outputs) to each of thirteen steps, in a random order. All the existing checks apply.
A new one, `reports_equal_the_reference`, compares the skipped rows, the chosen features and the warnings with those of `train`, in every scenario.

### The scenario can fail

Three bugs were planted in a release build, and not committed. Each acts only after a fault.

| The bug | The short scenario |
|---|---|
| While a node is down, a piece is scattered with the wrong row numbers | Fails: jobs end with "a row came twice to its example block" |
| While a node is down, the bad rows are not reported | Fails in `reports_equal_the_reference` |
| The leader never makes a lost run again | **Passed at first,** on the one seed tried. When the victim became the node that had made the step's input, two of four seeds failed. Probably the next step reads such small runs before a fault can land, so one fault now holds a task up while the other nodes lose power. With it, three of three seeds fail |

### What was found

| Failure | Cause |
|---|---|
| `just_over_and_just_under`: a job was refused on 2% more disk than `plan` had asked for | Admission counted the shards' ranks, and `plan` did not. Both now reserve at least an eighth of the data's size for them (51129e3). Data with very many terms still needs more than `plan` says, and `room.rs` bounds how much |
| `minority_partitions`: an `export` whose job was deleted left `.model.partial` | A thread that was still writing a block kept the writer alive until the process ended. Exports that were made to fail left the folder in 14 of 30 tries before 45ec4e8, and in none of 30 after |
| Two ordinary soaks: a job with `--data-of` did not show the chosen features | Only the bad rows were copied from the first job (9c359ad). Both seeds pass with the fix |
| `served_model_is_replaced`: every answer differed | The test was wrong. `predict --json` had gained the field `unseen`, which a server's answer does not have. Only that field is left out (e1bb1ca) |

### Results with raw text

The machine had 32 cores, and a load of 30 to 150. The long form gained its full disks at seed 201, its aim at the input at 401, and its lost outputs at 601.

| Run | Built from | Seeds | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|---|
| `soak --text` | 3f195d7, with the new log line | 101 to 104 | 360 | 1,201 | 4,922 | 3,053 | No violation |
| The 36 other aimed scenarios | the same | 1 | 161 | 500 | 4,490 | 3,070 | **Three failed,** above |
| `soak --text` | 23ebc44, with the first two fixes | 201 to 204 | 481 | 1,523 | 6,205 | 4,310 | No violation |
| `soak` | the same | 301, 302 | 81 | 212 | 1,614 | 683 | **Both failed,** above |
| `soak` | 9c359ad | 301, 302 | 81 | 211 | 1,571 | 639 | No violation |
| `soak --text` | 9c359ad | 401 to 403 | 270 | 777 | 3,209 | 2,298 | No violation |
| `soak --text` | 39e3cb3 | 501 to 504, 601 to 603 | 770 | 2,538 | 10,287 | 6,518 | No violation |
| All 39 aimed scenarios | 39e3cb3 | 2 | 187 | 676 | 5,815 | 3,352 | All pass |
| `soak --text` | 705e093 | 701 to 703 | 182 | 546 | 2,200 | 1,543 | No violation |
| Eight aimed scenarios | 705e093 | 3 | 52 | 112 | 844 | 762 | All pass |

The failpoints, which need a debug build, were not run. The jobs have at most 12,000 rows, and six nodes do not reach the way that ingest waits for lost runs above 128 nodes.

### The review of the changed tests

| The change | Is the new one as strict? |
|---|---|
| Three stories poll every millisecond | Yes. Their faults and assertions are the same |
| The simulator's etcd enforces its limits, and its disk has `write_files` | Yes. A batch meets the same faults as one file |
| `saved_means_two_machines` takes the catalogue as a list | Yes. It demands two copies of every page |
| The failpoint `part-twice` acts when a stage ends | Yes. Half of the seeds must still notice, and each must name the cause |
| The story of a paused holder became two | **Not quite.** One holder has no work to lose, and the other keeps its work. No story demands that a holder is fenced within the pause when it has work that is quicker to do again |
| `a_refusal_says_what_would_fit_and_plan_agrees` allows 1% | **No.** It had also stopped comparing the disk that there is and the shortfall. It compares them again |
| The job with the largest weights follows the refusal's advice | **No.** `plan` could have been short by any amount, and was by 15%. The shortfall is now bounded by 48 bytes for each term |
| The list of jobs may have up to four lines after a hostile error | **Not quite.** It must now have exactly four |
| `--shared` data is refused by the rows that have been parsed | Yes. The time limit is the same |

## Fixing the rows and the recipe, and validation under faults

The soak and `traffic` can now give every job one kind of rows and one recipe, and they print which kinds of job finished. In one run of all 43 scenarios and failpoints,
that table had no job of text or of a table with split laps, and `--exact` only on sparse rows. So a release check needs these options. `--split-laps` sizes the parts for each job. Two of the options needed other sizes of job:
under `--exact` the job that must have several slices fitted on one node, and a table of 12,000 rows was rightly refused by nodes of 64 MiB.

`validation_and_a_parent_folder` and the check `validations_equal_the_reference` are new. The soak also submits such jobs.

The commands for separate machines were rehearsed on 20 network namespaces. The first rehearsal recorded none of etcd's history and did not say so, because gRPC's own resolver
did not resolve the names in `/etc/hosts` where no name server answered. The harness now uses the system's resolver, and `traffic` stops if a member does not answer. The second
rehearsal had 16 faults, 306 jobs and 2,021 commits, and no violation.

## The review of the changes since 7c7bb4c

Someone who had written neither the system nor its tests read these changes. A bug that is named below was planted in a release build, and not committed.
The commits that only rename or move tests were checked by comparing their numbers, comparisons and assertions before and after, and none was lost.

| The change | Was the original wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's [extra time for slow jobs](simulator.md#telling-a-slow-job-from-a-hang) | Yes. It counted threads that had no memory, and too little work for a lap | **No.** Its cap is up to three times as long, and more where memory limits the threads. The ban on repeated work that was to make up for it missed rebuilds, everything before the first extension, and everything in the last. It now covers those, from 240 s into the wait. `a_slow_job_that_repeats_its_work_just_before_the_extra_time_gets_none` fails under the earlier rule |
| `the_half_that_has_etcd_commits_again_without_the_other` chooses a half that has every slice | Yes. On 5 of 12 seeds the old half had no copy of some example block, and the job said so | Yes. It fails if a rebuild is never urgent. The half no longer has to load a slice from disk, which it did only by luck. Whether it needs a rebuild still depends on the seed (10 of 12 do), but the test asserts that |
| `a_replica_that_pauses_in_a_long_epoch_keeps_its_work` pauses one that has counted a stage | Yes. In the one seed of 20 in which the replica was fenced, no stage was counted again | Yes. It fails if the leader never waits, or waits only as long as redoing the work would take |
| `a_paused_replica_whose_work_is_quick_to_redo_is_fenced_before_it_is_taken_to_be_down` does the same | Yes, for the same reason | Yes. It fails if the leader always waits |
| `a_suspect_whose_merge_fails_loses_its_slice` | Yes. It depended on the order of events | Stricter. It fails if the suspect keeps its slice |
| `a_result_whose_only_copy_is_gone_before_it_is_reported_is_made_again` | Yes. It could skip its fault | Stricter. It fails without the periodic check of results |
| `a_replica_gets_a_new_budget_when_the_footprint_changes` builds its cluster | Yes. A pinned seed goes stale | Yes. It fails if a replica keeps its old budget |
| `a_step_that_is_no_longer_needed_frees_its_thread` was renamed | Yes. It passed without its fix | **No,** because nothing held the fix. A unit test of that name now does, and fails if a merge is collected only when its output is asked for |

These were only read.

| The change | Is the new one as strict? |
|---|---|
| The test of a raylet kills a machine that is at work, and makes sure that it has an etcd member | Stricter. It now checks that the member dies |
| The test of ancestors abstains at 0.4, and not at 0.2 | Yes. It still demands rows of all three kinds |
| The test of priorities has a fixed `--disk` | Yes. It depended on the machine's free space |
| The test of numbered features has 2.1 times the memory | Stricter. It has 2.8 times the features |
| The disks' checks understand packs | Yes, except that a copy in a pack that lost another copy is dated by the watcher's last look, or by the pack's creation if that is later |
| Cut links and placements follow overlapping runs of slices | Yes. A new test cuts a link that every lap needs |
| Validation, a parent's folder, and the soak's options with their sizes of job | Yes. They only add checks and kinds of job |

With the tightened rule, 15,000 seeds from 2,000,000 and 12,000 with `--tight-disks` from 900,000 had no violation, and one of them got extra time.
The cap's factor of two stays, because slow seeds with tight disks took up to 1.45 times the estimate. The estimate is rough, though: one of the two regression
tests of slow jobs takes only a fifth of it. So a bug that keeps a slow node busy for several times too long, without repeating anything that is counted, would pass.

One planted bug was missed by all the simulator's regression tests. Late in an epoch, the leader should keep a suspected replica for as long as redoing its work would take,
and they pass if it does not. That would cost time, but no right answer.

## The release check of 0.2.0

Someone who had written none of the system listed the promises again, and looked for a recorded check of each. Split laps, the recovery of etcd's records, owners and
revocation, the swapping of a served model and bad rows each had one under faults. Six things had none: a job that crashes nodes, a node of another version, a job that waits
for another's disk, quotas, expiry, and a job with too many bad rows. Each was tried on real processes, under load and 12 to 21 faults, and the usual checks were run on its record,
allowing the refusals that it provokes. Those scenarios are not in the repository, and three of them need specially patched builds.

Each run had new seeds and data. The soaks were one for each of signed, dense, table and text rows, with the default recipe, with `--exact` and with split laps.
The simulator had 9,000 seeds for each of those twelve, 80,000 of its usual mix, and 12,000 with tight disks.

| Run | Commit | First seed | Faults | Jobs | Commits | Answers | Result |
|---|---|---|---|---|---|---|---|
| Simulator, 56,000 seeds of various kinds | 2adc7fc | 30,000,000 | | | | | **Two failed** |
| Simulator, 200,000 seeds | e37f5fa | 40,000,000 | | | | | **Six failed** |
| 12 soaks | e37f5fa | 63001 | 507 | 1,185 | 9,094 | 4,675 | No violation |
| 38 aimed scenarios and 5 failpoints | e37f5fa | 63050 | 185 | 661 | 5,284 | 3,607 | All pass |
| 12 soaks | e7d787a | 64001 | 506 | 1,094 | 8,270 | 4,538 | No violation |
| Simulator, 200,000 seeds | 4dac513 | 60,000,000 | | | | | No violation |
| 12 soaks | 4dac513 | 65001 | 509 | 1,170 | 8,902 | 4,683 | No violation |
| 38 aimed scenarios and 5 failpoints | 4dac513 | 65050 | 185 | 611 | 5,197 | 3,470 | All pass. The simulator catches its failpoints too |
| Versions, waiting for disk, quotas, expiry and too many bad rows | 4dac513 | 66001 | | | | | No violation |
| Jobs that crash nodes | e7d787a, patched | 66002 | 20 | 65 | 457 | 287 | **Three nodes did not restart themselves** |
| 16 real machines | aaf30e6 | 67001 | 16 | 262 | 1,787 | 1,110 | No violation |

No run showed a wrong answer, a lost commit or a second writer. The real machines had seven power losses (one of them of etcd and one of every worker, at the same time), four partitions,
four pauses (two of the leader) and one machine destroyed. Their jobs had both recipes, split laps and every kind of rows.

The 200,000 seeds at 4dac513 missed [a bug](bugs.md#a-job-was-failed-while-a-copy-of-its-data-was-on-its-way) that one of the fixed seeds of `make test` then found.
Only the run on real machines came after its fix.

| What was found | What was done |
|---|---|
| One node of another version [led alone for ever](bugs.md#one-node-of-another-version-could-take-the-cluster-over) | Fixed in a6bf650 |
| Two jobs [waited for each other's large nodes](bugs.md#two-jobs-waited-for-each-others-large-nodes) (seed 40058307) | Fixed in e7d787a |
| The simulator panicked when it flipped a bit in an empty file (seed 32018488) | Fixed in 7d498c7 |
| Five slow jobs with split laps were taken for hangs, at least two of them with no fault at all | The test was wrong: it counted a split lap as one lap. Since c5c1189 it adds the time for the parts and their combining, both to its cap and to the minute between commits. That is looser for split laps, and the same for other jobs |
| In one of those five (seed 32006563, tight disks), only the slowest nodes had the memory to combine parts. That took 110 s of an epoch of 138 | **Open.** It costs only time. The planner does not keep that memory on a fast node |
| A summary of 82 KiB fitted on no disk of 74 KiB, so a job that the planner accepts was refused (seed 42805122, `--data table --recipe exact`) | **Open,** and that seed still failed at 4dac513. The planner's disk needs count no summary, and the step that merges them is retried for 80 s |
| When a job uses up a node's memory, another thread may fail first. If that thread has no job, the node aborts and blames nobody. If it is another job's, `Buffer::zeroed` panics, and a panic fails its job at once | **Open,** and in `operations.md`. Making other threads wait for a restart that has begun was tried on the same seed, and one node still aborted. Memory ran out as the first failure printed its backtrace |

## The disk watcher recorded a copy that had gone

`kill_of_member` failed once at aaf30e6, because a copy seemed never to be cleaned up. The scan of the disk at the end of that run did not find it. The record had its removal, and
0.1 ms later its arrival. A node opens a pack to trim it, and another thread can remove that name meanwhile. Linux then reports the closing of the file after its removal, and the
watcher took that for a new copy. It now ignores the closing of a name that has been removed and not made again. No limit or expectation changed.

## The review of the changes since 6c4962e

Two people who had written none of these changes read every changed fault test and rule of a checker, and every assertion that was removed or changed in the other tests,
up to 7ce548a. They planted no bugs. No limit or range of seeds changed.

| The change | Is the new one as strict? |
|---|---|
| The simulator starts a node again if it cannot start | **No,** at first: it hid every error. Since 8d04ecd it allows only the two errors of an injected fault |
| With `--replicas 3`, a borrowed object may have two copies until the first commit | **No,** at first: it allowed that even if the lender had to keep three. Since c95de02 it does not. The profile `copies` passes on seed 2, where that tightens the rule for 16 of 83 borrowed objects |
| The lists of old epochs' class blocks may be deleted | Looser, as the new behaviour needs. It is never allowed for the last epoch, or with `--keep-epochs` |
| A job that ended before it was admitted needs no copies of its data or its parent | Looser, as the new behaviour needs. The simulator now counts such copies as leaks |
| Copies on a dead disk, and damaged copies of a needed object that has no good one, are not leaks | Looser, because they cannot or must not be removed |
| A job whose record was damaged on purpose need not show its epochs | Looser only for that job. Its counter is still checked |
| Removals, a job's ending, its final records, its status and the wait for repair | Stricter. For example, the copies that stay after a removal must be known to be good |
| Two tests of losses expect a done job to stay done | Yes. They used to demand the bug. Both check that the error names what is gone |
| `the_half_that_has_etcd_commits_again_without_the_other` cuts just after a commit, and chooses a half that lacks a class block | Yes. It used to reach that case by luck. Its 20 s and its assertions are the same |
| The tests of surplus and damaged copies expect a verification, or a copy that is set aside | Yes. The same copies remain in the end |
| The crowd of silent callers sends a whole TLS record | Yes. Only that still fills the places for handshakes, and a new test has callers that send less |
| Two property tests of cutting a CSV file allow no error | Stricter |
| The property tests of awkward values leave out data that is refused as too small | Looser. They ask the program what it refuses, but other tests demand that 1e-30 is learnt and that 1e-38 is refused |
| Four pinned fingerprints | Yes. They changed with recipe 5 |
| The weekly example's test looks at the model that is served | Yes. Only the second week's has 50,000 rows |

The later changes, up to e374dea, were read in the same way, together with the tests of the last three fixes before them.

| The change | Is the new one as strict? |
|---|---|
| The simulator allows a removal if that node still has a good copy of the same bytes (3adccb1) | Looser only in that case, in which no machine loses a good copy. Two machines must still have the object, and the removal of a node's last good copy is checked as before |
| The crowd of silent callers sends a real greeting, and the oldest is read to its end (a7e95e8) | Yes, for callers that stall: the 400 callers, the 5 s and the 1 s are the same. The node now answers a greeting, so the test must read past that answer. Its client is near; a far one is `replayed-greetings-keep-far-clients-out` |
| The two known issues of `serve` became unit tests (5d99b15, 7ce548a) | Stricter about the causes, which they force: no request runs inside another, and a small one is answered while the batches' thread is held. Narrower otherwise, since no test now counts overtaken batches on a real server |
| The known issue of a repeated key became a Python test (f65e89a) | Stricter. It also demands the same job, and covers a missing file, `data_of` and a pipe |
| The Python tests' cluster has nodes of 256 MiB, and not 128 (e374dea) | Yes. It is no fault test, and no assertion changed. But it shows a cost: nodes of 128 MiB used to take a job of 20,000 epochs, and now refuse it |
| New tests of revocation and of a leader's memory (7939caa, bc42a4d) | They replace nothing |

The random scenarios did change. They draw from 31 faults and not 22, so each old one is rarer. More jobs read shared files, and some clusters forget a node within seconds.
So a seed from an earlier section no longer gives the run that is described there.

## The review of the changes since 1be4038

A second reader, who had not written it, read each changed fault test and each test that replaced an expected failure. Nobody planted a bug.
Of the 19 removed expected failures of etcd, the queue and the disks, 17 pass unchanged, and the fixes rightly take away the set-up of the other two.
Ten removed cases of `test_remainders.py` pass unchanged too.

| The change | Is the new one as strict? |
|---|---|
| The crowd of silent callers sends 400 different greetings, without a valid pass | Yes, for strangers. Copies no longer take a place, so the old crowd would fill none. The 400, the 5 s and the 1 s are the same, and the oldest must still give way. But the client now goes first by its pass. No test has a crowd with valid passes, which a revoked user can make |
| The simulator's `measure` calls admission's `Measured::of_pieces` | Nearly. It already shared `Measured::new`, and now shares the adding up of files too. So the new `admission_measures_what_the_simulator_expects` checks that a real run has the pieces that the simulator expects, but **compares the formula with itself**, and bounds the catalogue only from above. Too low a figure should still stop a job on tight disks. Too high a one would pass. Since then `admission_measures_the_bytes_that_are_really_stored` holds the figures to within 1/32 above what the disks had |
| Committed normalizers are final, in both checkers | Stricter |
| The test of a thousand nodes fails if its job ends before the first commit | Stricter. It used to wait for ever |
| The simulator cancels a job that waits for an input whose copies are all damaged | Looser, as the new behaviour needs: only if the simulator knows of the damage and the status names it |
| The tests of etcd members that return | At first they gave a member of another history 60 s to catch up, where the old ones gave it 20 s. 063be188 put that back |
| The tests of the queue's priorities and of advised memory | Yes. Two are now unit tests with the same assertions, and one search runs on three nodes and not two. It ended at 1 MiB, until bbffda02 put back 0.5 MiB |
| The simulator's limit between commits with split laps | **No:** it was wider, so it [was put back](bugs/tight-disks-stall-jobs.md#the-seeds-with---split-laps) |
| The test of full file systems | **No,** at first: it had lost its first set-up. 68c30653 added large disks to it |
| Hung source files: 24, and not 60 | Yes. That is still more threads than the nodes may abandon, and it also checks the jobs that are left hanging |
| Replayed greetings: 300 callers and 1 s, and not 400 and 10 s | Yes. That is well past the 0.2 s after which a handshake counts as stalled, and there are four kinds of crowd |
| A command by name gives up in time | **No,** at first: only the library was tested. The test of the real command is back, in `test_fixed.py` |
| A useful tiny column is scaled up | **No:** its test rows have no spikes. That case [was fixed later](bugs/spikes-in-a-useful-tiny-column-give-extreme-scores.md) |
| The other tests of input, learning, twin nodes, shared paths, exports, slow links and recovery | Yes, or stricter |

### What those fixes cost

1be4038 and da4e80ae ran in turns on an idle machine of 32 cores, five times each. These are medians and ranges, in seconds.
The numbered data is `synth --rows 1000000 --classes 2000 --features 100000`, and the text is the titles of
`synth --listings --rows 500000 --classes 2000`.

| | 1be4038 | da4e80ae |
|---|---|---|
| `train` on the numbered data | 1.88 (1.78 to 2.29) | 1.94 (1.83 to 2.11) |
| `train` on the text | 4.50 (4.47 to 4.93) | 4.70 (4.27 to 4.81) |
| The numbered data on four local nodes, each of 1 GiB and four threads | 3.90 (3.87 to 4.01) | 4.07 (3.88 to 4.32) |
| Processor time of all three | 149.5 (146.3 to 155.4) | 147.8 (146.0 to 157.7) |

## The review of the changes since e5a49b2c

Second readers, who had not written them, read each changed fault test and checker. Nobody planted a bug.

| The change | Is the new one as strict? |
|---|---|
| The simulator's tests of split laps and of the queue, and its users' handling of damaged inputs | Yes |
| `a_node_that_founded_a_cluster_in_the_emptied_etcd_joins_after_an_interrupted_recovery` asks throughout 200 ms | Stricter than the sleep that first replaced it. It allows only empty answers, from before the leader can know of the old nodes |
| `models_of_an_early_build_of_this_recipe_pass` | Yes. Its message now pins the real reason |
| `a_half_written_epoch_is_dropped_if_a_rebuild_needs_its_disk` counts the blocks that are dropped | Its assertions are stricter. But **no,** at first: it could spend 300 s before its limit began. The limit now covers both |
| The three tests of clones became `crates/leader/tests/clones` | **No,** at first: nothing checked that the absent node's record goes. That is back |
| `only_two_large_replies_are_held_at_once_even_after_small_ones_of_their_kind` | **No,** at first: it no longer checked that a small reply leaves a large one remembered. That is back |
| `a_warm_start_keeps_the_parents_units_and_passes_its_audit` has a milder change of its column | **No,** at first: the audit of the former case had gone. That is back |
| The follower's tests wait one more failure timeout | Yes. That is the node's call to its own address, which the tests leave unanswered |
| `test_hung_files_hold_memory` has a harder case | Yes. The former case must now pass |
| The simulator's check of a recovery expects the mark in the policy | Stricter. The records must still be equal |
| `tests/known_issues` measures a command's memory through a small process | Yes. The figure used to start at pytest's own size, which failed a test once that had grown. The limits are the same |
| A warm start of another width refuses its own frame, and the jobs of `tune` have other numbers | Yes |

### The checks

The independent checker passed all nine of its profiles at 8aa304c8, on the seeds 270170 to 270179, with 1,938 jobs and 178
faults. One more run had no verdict, because the machine's disk filled while its record was being saved.

Testers then read the code and attacked the real programs, each with a part of their own. One extended that checker with disk
errors, clock steps, twin nodes and recoveries, and ran 2,017 jobs under 171 faults. Together they wrote up 34 finds. Others
attacked the fixes of those, and wrote up ten more. Each file in [bugs](bugs/) says who found its bug.

### What those fixes cost

e5a49b2c and f1eb4da1 ran in turns on an idle machine of 32 cores, five times each, on the data of the last section. These are
medians and ranges, in seconds. Which fix slowed the cluster was not looked into. Hashing the rows at admission is new there.

| | e5a49b2c | f1eb4da1 |
|---|---|---|
| `train` on the numbered data | 1.81 (1.66 to 1.82) | 1.70 (1.67 to 1.82) |
| `train` on the text | 4.22 (4.16 to 4.34) | 4.10 (4.06 to 4.19) |
| The numbered data on four local nodes | 3.80 (3.75 to 3.95) | 4.15 (3.85 to 4.45) |
| Processor time of all three | 141.6 (138.6 to 146.7) | 144.8 (137.5 to 148.7) |

## The review of the changes since c70d2cf1

The independent checker passed all nine of its profiles at c70d2cf1, on the seeds 270190 to 270198, with 2,304 jobs, 27,459
commands and 197 faults. All 167 of the listed bugs' scripts said `right`, three of them once their own set-up had been mended.

Three testers attacked the core, the clients and the operator's tools, and wrote up 21 finds. The first checked records of 2,165
jobs under 161 faults with a checker of their own. Six others attacked the fixes, and wrote up 18 more. Most of those were new
bugs that a fix had caused.

These tests were changed, and someone else read each change.

| The change | Why | As strict? |
|---|---|---|
| The two open bugs of sentinels became `test_sentinels.py` | They were fixed | Stricter |
| The test of a forked child on Ray left out both processes' normal ends | Ray's destructors crash in a child | **No,** at first. A program's normal end has a test again, and the child's handles are now checked directly |
| `test_restores.py` is an ordinary test | The bug was fixed | Stricter |
| The simulator demands the policy's mark of every recovery | Every recovery now makes it | Stricter |
| The simulator demands a warm start's own header | It took that for a leaked copy | **No,** at first: any header would do. It must now be the reference's, and be saved when it is recorded |
| The second job of `a_job_that_fits_only_later_is_queued` has 15 epochs | Its data had counted twice | Yes |
| The test of a restarted leader puts a lineage in etcd | A node now waits before it founds a cluster | Yes |
| `test_polling_slows_jobs_on_slow_links` became a test in the simulator | The bug was fixed | **No,** at first: it timed a whole job on one seed. A second test times the epochs on 20 |
| The fault tests demand the policy's mark of every recovery | Three scenarios failed on it | Yes. The records must still be equal |
| `admission_measures_the_bytes_that_are_really_stored` stops watching when numbering begins | That step saves three objects in any order, and the test knew of two | Yes |
| Two tests of slow links derive their limits from the nodes that store blocks | They held only for some placements | On more seeds, and with lower upper limits, except where a first query asks fewer nodes than a later one. The old limit was wrong there |
| Two tests of quotes in TSV | They asserted a bug | **No,** at first: one compared a reading with itself, and no query file lacked a header. Both are back |

At e271749c all 167 scripts said `right`, and the checker passed five profiles on the seeds 270200 to 270204, with 1,385 jobs and
79 faults. At 9867b424 the simulator ran 30,000 seeds from 273000000. Two of them failed. One was
[a bug](bugs/reader-of-a-set-aside-job-never-finishes.md), and the other a mistake in the simulator.

That was seed 273004133, which said that a job that fits was refused. Its warm start asks for three copies, and its parent has
two. So a third copy of the parent's model is made, which the simulator left out when it sized the disks. The refusal was right:

| | Bytes |
|---|---|
| What the finished parent keeps | 112,854 |
| The third copy of its class blocks, catalogue and schedule | 49,417 |
| What the warm start retains | 227,634 |
| Its working space | 235,370 |
| The sum | 625,275 |
| The disks | 618,027 |

The simulator now adds those copies and nothing else. It measures them on the reference's model, and gets the same 49,417 bytes.
Every seed without such a warm start has the disks that it had.

Then 200,000 seeds from 274000000 ran, divided among the simulator's options. About the first third ran at 5f82b141, and the rest
with both changes. One failed, 274049678 with `--tight-disks`, for the same mistake in the disks' size, and it passes now. At
44744cce all of 60,000 more passed. So did 59,000 seeds of a scratch build in which each had a warm start, and far more jobs had
three copies. Of those, 54,000 drew six to eight faults where others draw one to eight, and 5,000 had no fault and the least disk.

## The review of the changes since 5f82b141

At 5f82b141 the independent checker passed all nine of its profiles, on the seeds 270210 to 270218, with 2,435 jobs and 197 faults.
At 159cf201 all 167 scripts said `right`, and it passed four profiles on the seeds 270240 to 270243, with 1,205 jobs and 70 faults.

Two groups of three testers attacked the core, the clients and the operator's tools. The first group wrote up 15 finds, and the second
12. The testers of the core checked records of 1,899 and 2,296 jobs, under 168 and 187 faults, and no fault changed a bit. Others
attacked the fixes. Each file in [bugs](bugs/) says who found its bug.

These tests were changed, and someone else read each change.

| The change | Why | As strict? |
|---|---|---|
| The simulator sizes its disks with a parent's further copies | The last section shows that it was wrong | Yes |
| `test_unreleased_builds_share_a_version` shows what is left of that bug | The rest was fixed | Yes, once its check of version 2 was back |
| `another_build_is_refused`, and the tests in `on_nodes.rs` | The handshake and a job's header changed | Yes |
| Two tests of quotes in TSV | They asserted a bug | Yes |
| `test_a_model_that_has_the_ordinals_of_periods_is_given_those` leaves out years as numbers | A fix gave that case up | **No.** It is now a case of `test_periods_and_ordinals_look_alike`, which is expected to fail |
| Two pinned fingerprints of split laps with a given `C` | The penalty was fixed | Yes. But the recipe kept its number, which is [an open bug](bugs/unreleased-builds-share-a-recipe.md) |
| The lists of formats have the schedule's `averages_penalty` | The same fix | Yes. Clusters of 5f82b141 are refused anyway |
| Two tests of a restored etcd are no longer expected to fail | Their bugs were fixed | Stricter |
| `test_compare_needs_the_old_models_columns_in_a_table_but_not_in_a_matrix` now needs them in a matrix too | It demanded a top-1 of 0.797 for a model that has 0.997 | Stricter |
| Two snapshots have new intervals of macro recall | The old ones were wrong | Yes. The figures were worked out again independently |
| `test_harness.py` looks for Rust tests that are expected to fail in every crate | One is the leader's | Yes |

### The check after the last fix

Each of these ran once, and none failed. They ran at 5208154f, except for the two large clusters, which ran at 931e2b43. That commit changed only
`compare`, so the ten scripts that mention it ran again there.

| The check | Its size |
|---|---|
| The listed bugs' scripts, unchanged | 167 of 167 said `right` |
| The independent checker, on the seeds 270300 to 270308 | All nine profiles: 2,241 jobs, 26,316 commands and 195 faults |
| The simulator, on the seeds from 279000000, divided among its options | 200,000 seeds, and 1,643 simulated hours |
| `make soak` | 1,212 jobs and 453 faults |
| 256 nodes of 176 MiB, with 3,000,000 rows and `--exact` | The job ran on 255 of them, through 12 kills and 8 pauses. One fault struck the leader |
| The same nodes, with 400,000 rows in ten slices | 16 kills and 12 pauses. Two faults struck the leader |
| `make demo` and the README's commands, in a fresh clone | They gave the fingerprint and the figures that it shows |

Both large jobs had the fingerprint of `train`, and no node used more than 57 MiB. The independent checker has no verdict on about 106 of the 168
promises. [The promises](../tests/faults/PROMISES.md) name the tests of those.

### What all the fixes cost

6c4962e and 5208154f ran in turns on another machine of 32 cores, five times each, on the same data as above. That machine was slower, so these
figures cannot be compared with the earlier ones. They are medians and ranges, in seconds.

| | 6c4962e | 5208154f |
|---|---|---|
| `train` on the numbered data | 2.28 (2.22 to 2.34) | 2.53 (2.40 to 2.71) |
| `train` on the text | 5.71 (5.41 to 5.93) | 5.81 (5.76 to 5.97) |
| The numbered data on four local nodes, each of 1 GiB and four threads | 4.75 (4.65 to 4.82) | 5.32 (5.28 to 5.58) |
| All three, with the start of a new cluster | 14.1 (13.7 to 16.1) | 19.0 (18.7 to 19.3) |
| Their processor time | 177.8 (176.1 to 180.3) | 191.3 (189.1 to 193.5) |

## Release 0.4.0

A tester who wrote none of the code recorded three users' commands under faults, and checked the record against the promises. Each run was made once, and all passed.

| Commit | Seeds | Profiles | Jobs | Faults |
|---|---|---|---|---|
| bf7621a2 | 280100 to 280105 | Ordinary faults, four at once, long outages, lost copies, three copies, infinite figures | 1,639 | 132 |
| 2e595869 | 280106 to 280108 | Many records, ordinary faults, nearly everything | 715 | 68 |
| ec68821b | 280109 | Ordinary faults | 300 | 23 |

By hand, these held on real processes: five upgrades from 0.3.0 with kills, late nodes and a lost etcd; 45 rounds of `cluster forget`; 30 rounds of
drains on 12 nodes; and reordered rows on 2 to 9 nodes. Another tester found all 226 archived models whole after 36 kills and pauses. What they broke is in
[keys.md](keys.md), [archive.md](archive.md), [models-in-buckets.md](models-in-buckets.md) and [split-laps.md](split-laps.md).

The first tester also read every change to `tests/faults` and the simulator's tests, and found each as strict as before. Two other tests had become
less strict, and were mended ([row-order.md](row-order.md)).

## Release 0.6.0

The mixed load had no vectors, no Parquet, no scoring job, no drain and no archive. It now has them, and the profiles `spot`, `caches`, `copysets`,
`vectors` and `scoring` aim at them. `make test` gained no run: its short profile turns the archive on after the last fault, so that every new check is
also shown to fail there. A drained node's disk used to excuse missing copies as any destroyed disk does, and no longer does.

A tester who wrote none of the code found three faults. **Random faults found none of them.** Each came from a short script of plain use, in which
two features met:

| Commit | What happened | The two features |
|---|---|---|
| 65ef2ccf | A model had been removed from the archive, or the archive was not mounted. The nodes still dropped their copies, and `wait` succeeded | Caches, and an archive that others tidy |
| 65ef2ccf | A scoring job that was under way during an upgrade ended as done, with no rows and no files | Scoring jobs, and the fresh start of a job of another recipe |
| 18a120f8 | A name meant the user's own deleted job, and not another user's newer job on the cluster | Names in the archive, and `delete` |

Two first runs failed through the harness's own mistakes. The large job with vectors did not fit on nodes of 96 MiB with split laps, and was rightly
refused. The first `lost_caches` destroyed the only copies of parents whose jobs had been deleted, which no promise covers.

An old reproduction, `rereading-files-waits-for-own-slices`, can no longer set its case up. It kills two of three nodes and waits for the status to name the lost
example blocks. Since 0.5.0 the status says instead that a commit needs two machines. With that one wait changed, 31 objects were only on the lost
disks, and the job read its files again and went on.

**One check was wrong.** `outages` failed on dbb50e16 and on release 0.5.0 alike, because a finished job showed the documented warning that its data is only
on forgotten nodes, and the check allowed only the warnings of `train`. It now allows that warning during a long outage, if it names a node that was killed
then. The failed record was checked again, and the run was not repeated.

On 2d1d5ded the three faults above were gone, and all 15 profiles passed at their first run, with seeds 290100 to 290106: 2,616 jobs and 208 faults.
The failpoints were not run. A second checker passed seven of eight profiles. In the eighth it objected that a refused job's key gave a new job, which
is documented. The later change to warm starts, 614ec548, was not in that build.

The benchmarks of sharing and of reclaimed machines ran once each on a million rows, on a machine whose load was about 100 or more. Every job had `train`'s bits.
The times are only indications: the calm job takes 5 to 8 s, so fixed costs weigh heavily.

| | Release 0.5.0 | 2d1d5ded | Target |
|---|---|---|---|
| `bursts` on 6 nodes: the 90th percentile against `train` | 10.4 | 6.9 | 5 |
| `behind` on 6 nodes: the worst small job, and the large one | 15.0, +16% | 2.2, +16% | 5, +10% |
| `reclaim` on 8 nodes, against calm | 1.11 | 1.40 | 1.25 |
| `reclaim-without-notice` | 1.58 | 2.12 | 1.5 |

## The release check of 0.6.0

The checker had written none of the code. The machine's load was between 40 and 340. Each run below was the first with its seed.

| Run | Commit | Seeds | Result |
|---|---|---|---|
| All of `make soak`, for the first time since nodes hand class blocks on | 2d1d5ded, and 5a067cab for `--exact` and the aimed pair | 300000 to 300004 | 453 faults, 989 jobs, no violation |
| All 15 profiles | 5a067cab | 300100 to 300114 | No violation |
| The four failpoints | 25f6a1e7 | 300120 | All caught |
| A second checker's nine profiles | 5a067cab for two, 4d8b3430 for seven | 300200 to 300208 | **`all` broke FA3,** below |
| 204 reproductions of earlier bugs | 5a067cab | | 202 were right. One cannot set its case up, as above. One passed its time limit, and was right in 10 s once NumPy had one thread |
| Six weeks of warm starts with a vector, and scoring jobs, under kills, pauses, notices and drains | 5a067cab, and with an archive a build of about 339e0850 | 300300, 300301 | 98 faults. Every model, answer and export was one machine's |
| 15 `--local-parts` jobs, with one machine replaced | 4d8b3430 | 300303 | Nine were still running then. 14 had `train`'s bits, and one rightly failed because its files had changed |
| The README, the weekly script and the demo, and the first two as 48848879 had them | 5a067cab | | All work |
| A debug wheel outside the checkout, with the examples of python.md now and at 48848879 | 25f6a1e7 | | All work |

**A node ran out of memory, and this is not fixed.** It had 96 MiB, and had led with so many records of 80,000 classes that only 8 MiB were left for its tasks.
It resigned, and 47 s later failed an allocation of 371 kB, just after a job of that size had released its slice and while it ran ingest steps. It restarted
itself and rejoined within a second, and every other promise held. Perhaps the leader's freed memory was offered to tasks before the allocator had given it back,
but that was not examined.

**Three changes made some models worse.** Each was found by training the same rows with the build before it.

| Change | The rows | Top-1 before, and after | Outcome |
|---|---|---|---|
| Counting copies as one row | Five classes given once, and the others six times | 46.0, 20.4 on those five | 46.0 since 25f6a1e7 |
| Dropping an outdated parent | A ninth of the parent's rows, with a vector dropped, replaced or added | 40.6, 34.7 at worst | Changed in babbe6a9. Only the added vector was measured again: 52.5, against a cold start's 49.8 |
| Probably the smaller steps for a vector's large classes | 100,000 made-up rows that a linear map puts in 100 classes | 93.9, 91.8 | Open. Real embeddings and noisy rows did not change |
| The same | 20,000 rows in 12 classes that the vector's length gives | 90.1, 75.8 | Open |

Short warm starts still fall behind. After twelve weeks of 2% new rows of WordNet's words, top-1 was 29.4 and a cold start's 31.2 (420814a3).

**Changed tests were reviewed.**

| Test | Verdict |
|---|---|
| A trigger chooses its victims once (c033e3aa) | As strict. It removes a race in the harness |
| Upgrades wait for etcd's ports (5a067cab) | As strict about upgrades |
| `a_job_that_fits_only_later_is_queued` has 12 MiB to spare | Its assertions are the same. But with 1, 4, 8 or 20 MiB the second job starts at once, so a change to admission will break it again |
| `outages` allows one warning | As strict otherwise. The warning is documented, and is allowed only during the outage and for a node that it killed |
| `a_wait_finds_the_few_nodes_that_are_not_silent`, and the simulated user of e8ca773f | As strict |
| `a_job_of_ten_seconds_is_faster_on_a_cluster_and_takes_about_as_long_as_planned` went in ac326ff3 | **Weaker, and not restored.** It needed the former leader. `measured.rs` compares the planner with recorded times, within 30% and not 25%, so it cannot notice a cluster that has become slower than its plan |

The second checker's objection to a key's second job did not recur. Its rule is older than the one that frees a failed job's key, and counts the numbers of failed jobs
too. If the first job had failed, as the entry above says, the objection is wrong.

**After the last change to the product, on 770b485f,** no run found a violation.

| Run | Seeds | Passed | Not run, or stopped unfinished for lack of time |
|---|---|---|---|
| Profiles | 301000 to 301011 | `spot`, `scoring`, `vectors`, `caches`, `copysets`, `short`, `calm`, `rough` and `outages` | The other six, and the failpoints |
| `make soak` | 301020 to 301023 | `--replicated`, `--recipe exact` and the aimed pair | `--text`, and the 200 faults |
| The second checker | 301030, 301031 | `rough` and `losses` | The other seven, among them `all` |
| The reproductions | | 151, and the same one had no case. Two of the 151 first had no case, with a Python package of 5a067cab, and were right with one of 420814a3 | The other 52 |
| The README and the weekly script, now and at 48848879, and the demo | | All | The wheel |

### The simulator's last sweep

With 770b485f, 200,000 seeds from 8100000 had no violation. Of 20,000 seeds from 8400000 with `--tight-disks`, **three had one, and none is fixed.**

| Seeds | Violation |
|---|---|
| 8412907, 8419336 | A new leader adopted epoch 2 with the work of one replica, whose accumulator belonged to an older plan than another's. The checker ends the run there, so we did not see the model |
| 8415777 | A job failed because every copy of its catalogue was gone, though nothing that it needs was lost |

The underfitted vectors above were [mended for jobs that are not screened](vector-runaways.md#separable-classes) in 8983ac84, which came after these runs.

## Names, expiry and cancelled scoring jobs

A tester's checker found bugs in 0.6.0 that ours could not. Our load never marked a job, let one expire, deleted one before `wait`, or cancelled a
scoring job, and our check of names ignored archived models. The profiles `archive`, `expiry`, `cancels` and `drains` add those.

They have loads of their own, so the earlier profiles are as they were. The mixed load could not have been used with expiry, because it
borrows the data of jobs that may then go. The general checks now accept that a job has gone if its transaction has an `expire` event, under a policy.

The check of names works out what the manual says for every state of etcd that a call may have seen, and demands one of those. So it needs no excuses
for jobs that finish, expire or are deleted during the call.

| Program and seeds | Profile | Violations |
|---|---|---|
| 0.6.0, 1 | `expiry` | 143 of names, 15 jobs that went without their models, 7 readings of a missing model and 4 audits |
| | `archive` | 9 jobs that went without their models, 10 readings of a missing model and 3 audits |
| | `cancels` | 15 cancels that stopped nothing |
| 0.7.0, 1 | `expiry`, `archive` | 2 and 4 audits |
| 0.7.0, 2 | `cancels`, `drains` | 18 and 10 cancels that stopped nothing, and in `cancels` 3 staging folders that were left. Both bugs were listed |
| f37b407b, 3 | `cancels`, `drains` | None |
| | `expiry`, `archive` | 1 and 4 audits |

With 0.6.0, each `delete --force` was a violation too, only because that release lacks the option. The failed audits of the later programs are a new bug,
`unmount-makes-an-audit-call-a-model-damaged`. The first run of `cancels`, on 0.7.0, also showed a mistake of ours: it demanded that jobs with forbidden folders be done.

## The check after the fixes of 0.9.0

It is incomplete. Release 0.9.0 differs from 0.8.0 only in the move to a new archive.

| Check | Release | Result |
|---|---|---|
| All earlier reproductions | 0.8.0 | 321 of 327 are right. One shows [a new bug](bugs/half-copied-part-fails-a-waiting-scoring-job.md). |
| Eight of the history checker's profiles | 0.8.0 | The only breach was [a former leader's memory](bugs/former-leader-passes-its-memory.md). |
| 8,000 new simulator seeds, over eight sets of options | 0.9.0 | No violation. The aim was 200,000. |
| The whole suite in a fresh clone, with the stored data of 0.3.0 to 0.7.0 | 0.9.0 | It passed. There are no fixtures of 0.8.0. |
| The examples of 0.6.0's manual | 0.8.0 | Those that a tester ran work. S3, TLS, Ray and the archive were left out. |
| The demonstration | 0.9.0 | We stopped it after 60 seconds, before its end. |
| The time of a retrain | | Not measured. |

Five reproductions failed to set up their case, and so show nothing: `retry-undoes-a-roll-back`, `polars-uuids-get-other-answers`,
`probe-port-serves-revoked-users`, `rereading-files-waits-for-own-slices` and `lap-batch-fits-on-no-small-disk`.
