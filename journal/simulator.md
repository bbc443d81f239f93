# The simulator

**The problem.** A test on real processes takes up to a minute, and cannot replay a race. The
promises are about rare orders of events, so they need millions of faults, and an exact replay.

    cargo run -p rotamax-sim -- --count 100000       # seeds 0 to 99,999
    ROTAMAX_SIM_LOG=1 cargo run -p rotamax-sim -- 955   # all that happens in one
    cargo run -p rotamax-sim -- 7 --nodes 1000

## Choices

**It runs whole nodes and the real client, not only the leader's state machine.** Elections, the
store, framing and hedged queries are where a model of a worker would have been wrong. The price is
that all of that code reaches the world through the traits of `host`.

**Its executor is its own, about 300 lines.** tokio with paused time was the alternative, and was
not built: it cannot pause one node's tasks, skew one node's clock, or shuffle the ready tasks.

**The checker sees etcd, the disks and the answers, and nothing inside a node.** It checks as each
transaction is applied, each file removed and each answer received, which are the only steps that
can break a promise. A copy that a fault destroyed counts towards a commit only if that leader was
elected before the fault, because a later one has had a fresh inventory.

**Each seed uses a few kinds of fault**, and tries to aim 70% of them at a moment: an election, a
first copy, a hand-off, either side of a commit. Time alone misses, since a tiny job is over in a second.

**Some faults are never mended.** The first version healed everything before it demanded progress,
and found one [bug](bugs.md) in 5,000 seeds. The wrong guess was that the rest were in fencing and
commits. They were in liveness, and came out with two additions: a fault that lasts until the jobs
have finished in spite of it, and clusters cut to the least memory or disk that admission accepts.

**Timers fire on a tick of 25 µs for each node.** Steps take no simulated time, so without one the
leader went through its state once for every report. The story of 1,000 nodes took 144 s, of which
the leader had 75%. With the tick, and a quadratic search taken out of the seating of members
(5768d22), it took 61 s. Both were single runs, the first under a profiler, at a load of about 100 on 32 cores.

**The switches that break the promises depend on debug assertions, not on a cargo feature.**
Features are unified across a workspace, so one could leak into a release build. Of 500 seeds at b8cbf4a:

| Switch | Seeds that caught it | Mostly as |
|---|---|---|
| `fencing-off` | 104 | promise 3: a deposed leader changed a record |
| `one-copy` | 496 | promise 1 |
| `fsync-off` | 497 | promise 1 |
| `mass-twice` | 455 | promise 2 |

## 100,000 seeds

Seeds 0 to 99,999 at 1a8cb95, with debug assertions on: **no violation and no hang**, in one run.
It took 15 minutes on 10 threads at a load of about 115 on 32 cores, which was 48 ms of CPU a seed,
and covered 594 simulated hours. Those seeds have 2 to 60 nodes. The tests run the first 5,000, and
one seed and one story with 1,000 nodes.

| What happened | Count |
|---|---|
| Jobs submitted, and done | 177,276 and 147,656 |
| Jobs refused, and failed because their data was destroyed | 1,472 and 9,458 |
| Epochs committed, and batches accepted | 381,691 and 828,037 |
| Queries, and views of a job, checked against the reference | 250,200 and 607,437 |
| Large faults, of 22 kinds, each over 17,000 times | 406,839 |
| Of those, while a job was running, and on an aimed moment | 233,347 and 82,640 |
| Faults that lasted until the jobs were done | 5,625 |
| Messages stalled, connections reset, bits flipped on the wire, connections replayed | 85,707, 80,799, 78,378 and 120,239 |
| etcd requests with an unknown outcome, stale reads, failed fsyncs | 190,535, 72,309 and 115,156 |
| Elections | 198,986 |
| Rejected: a deposed leader's transactions, hand-offs, writes, results | 20,206, 45,181, 12,569 and 173,832 |
| Damaged copies found, batches revoked, epochs whose rebuild began | 48,363, 44,051 and 28,415 |

Only about a fifth of the faults met their moment. The others were not aimed, or none came within two seconds.

## What it does not show

- Blocking work runs in one step, so it has no races inside it, and a disk cannot hang halfway.
- Sockets have no back pressure, and objects fit in one piece. Nothing takes real memory or CPU time.
- etcd is one correct store behind a faulty network. Its members' own disks are tested on real processes.
- `--local-parts` and `export` need real folders for each node, and are not run.
- Tiny jobs book much more disk than they use, so few seeds fill their disks. [Stories](room.md#the-evidence) aim at that.

## Telling a slow job from a hang

**The problem.** Seed 902756 with `--tight-disks` was reported as a hang at a2085fb, although it committed an epoch every 25 to 45 s. Jobs get 300 s,
and then more while they commit every minute, up to an estimate of the slowest node's work.

**The system was not needlessly slow.** Three jobs took turns on two nodes that had the least memory that admits them. The slow node had three threads, but the
memory for only one stage at a time. It was running a stage for 256 of the 328 s of training, and some task for 291. The estimate was wrong in two ways. It divided the
work by all three threads. And it allowed two pieces of work for each lap, though on two nodes the reading of the class block, the return to the first slice and the two copies make three.

| Option | Result |
|---|---|
| Raise the 300 s or the factor of two | It excuses every slow seed, whatever the cause. Not tried |
| Count only the threads that the memory allows | It allows 270 s here, which is still too little |
| That, and each node's share of the work that a lap does once, with nothing for waiting (d8295af) | It allows 405 s. But seed 903444, one of 4,000, failed: its two nodes are equally slow, and also wait for each other |
| Twice that work, as the old estimate meant to allow | Both seeds pass |

**The choice** is the last. It allows more time than before, by a factor of three on two nodes and of 1.25 on sixteen, and more where memory limits the threads. So the extra
time now has two further conditions, which are measured and not estimated. No stage or result may be made again in it, or in the minute before it. And
some node must have had arithmetic or disk work for at least half of the wait. The old check excused any job that kept committing on a cluster with a slow node, even an idle one.
`a_job_that_is_slow_while_every_node_is_idle_is_taken_for_a_hang` shows that the new one does not.

## Regression tests that depended on a seed

Any change to the leader or the worker changes the order of events in every seed. So the regression tests were run on eight other sets of seeds,
where none that existed before failed. Those that did not assert that they reach their situation were then run with their fixes taken out.

| Test | What it depended on | Now |
|---|---|---|
| `a_suspect_whose_merge_fails_loses_its_slice` | Both replicas being recorded, in order, before the first lap ended | It cuts the link as a merge asks for the other replica's sums, and demands the fence before that epoch commits |
| `a_result_whose_only_copy_is_gone_before_it_is_reported_is_made_again` | It skipped its fault if the copy was on the leader | The leader has no disk, and the test demands that a part was dropped |
| `a_replica_gets_a_new_budget_when_the_footprint_changes` | Seed 1008135 | It builds that cluster for 40 data sets, and demands that some change their footprint. Without the fix, five to seven of them hang, on each of seven sets of seeds |
| `a_step_that_is_no_longer_needed_frees_its_thread` | About one seed in twelve | **It passed without its fix,** on 60 seeds. The leader now forgets a summary when its node goes, so a returning node no longer makes a step needless. It is kept as `ingest_ends_though_the_only_other_node_is_cut_off_again_and_again`. A unit test of the leader now has the old name, and holds that fix |

The first three fail with their fixes taken out.
