# The program's code, and the archive's writer, within `--memory`

## The problem

A node of 96 MiB was seen with 97.6 MiB resident, in the case `archive-writer-passes-the-nodes-memory`. Earlier, former leaders of that
size had [passed it by about 1 MiB](bugs/former-leader-passes-its-memory.md), and the cause was unknown. We suspected the heap and the reuse of freed pages.

Sampling `/proc/PID/status` every 10 ms showed 97.8 MiB in the first run: **59.4 MiB of data, and 38.4 MiB of mapped files.** The data was as
planned. The files were the program itself. Its code and constants have grown to 65 MiB, while comments still said 20, and a node of 96 MiB sets
32 aside for its whole process. A node that did not lead had 32 MiB of them mapped, which is why it showed on leaders.

Two defences existed, and neither applied:

- [Cutting the code into small mappings](bugs/unused-code-fills-a-small-node.md) was done only *below* 96 MiB.
- The code was unmapped every ten seconds, or twice a second within 6 MiB of the budget. A job fills the memory sooner than that, and the check
  ran on a thread that the node's own work can hold up.

## Options

| Option | The leader's mapped files at its peak | Verdict |
|---|---|---|
| As it was | 29 to 38 MiB | |
| Cut the code into small mappings on larger nodes too | 27 MiB, in one run with 95 MiB | Kept, but not enough: it grows with the program, and a node of 64 MiB sets only 24 aside |
| That, and an allowance that a thread enforces | 13 to 15 MiB | Chosen |
| Set more aside for the process | Not built | Jobs that are admitted today would be refused, and the program would outgrow it again |
| A smaller program, by link-time optimisation | Not built | It bounds nothing, and does not help the debug build |

## What we chose

`server/src/resident_code.rs` acts on any process with a `--memory` below 1 GiB: a node, `train`, `audit` or a scoring command. A thread reads `/proc/self/statm`
every 10 to 500 ms, more often the less there is to spare. Within 48 MiB of the budget, it unmaps the code whenever that has grown by over 6 MiB, or by
a thirty-second of the memory. So the code that stays resident is what has been used lately, however large the program is.

## The margins

These are the peaks of the fullest process, in MiB, on 32 cores with a load of 75 to 125. The case's are the sampled `VmRSS`, and the others' the higher of that and `VmHWM`.
The two differ by several MiB, in either direction, so a margin of 2 MiB is none.

| Test | `--memory` | Before | After |
|---|---|---|---|
| The case above, 12 runs each, four at a time | 96 | 92.7 93.2 94.0 94.1 94.1 94.4 96.1 96.7 97.2 97.5 97.7 99.1 | 67.4 67.4 67.9 68.0 68.3 68.3 68.6 68.7 69.4 69.5 69.6 70.2 |
| The same runs, the node with its writer | 96 | 106.3 to 110.1, and five runs whose node alone had 96 or more | 73.8 to 80.4 |
| `test_the_leader_of_far_too_small_nodes_deletes_a_job_within_its_memory` | 32 | 25.5 25.8 | 20.9 22.3 |
| `no_node_passes_its_budgets_with_data_and_weights_that_fit_none` | 64 | 57.9 | 50.4 |
| `no_node_passes_its_budgets_with_the_exact_recipe` | 64 | 60.2 | 49.0 |
| `a_cluster_that_is_full_of_metadata_keeps_to_its_memory_and_starts_again_with_less` | 72 | 49.3 | 39.3 |
| `a_leader_that_is_too_small_for_the_lists_keeps_to_its_memory_and_still_repairs` | 64 | 30.0 | 26.0 |
| `too_many_numbered_features_are_refused_within_the_memory`, the tightest of `train`'s | 32 | 22.8 | 22.2 |
| The history checker's profile `short`, by `VmHWM` | 96 | 60.5 | 45.5 |

The tests in Rust ran once each, on the debug build. In the profile `rough`, with the seed that had once shown a former leader over its budget, the peak was 51.5 of 96 MiB.

**The cost** is page faults, on a process that is within 48 MiB of its budget. Eight nodes of 64 MiB started and trained 300,000 rows, three times with each program in turn.
Their faults rose from 130,000 to between 269,000 and 301,000, and their processor time from 10.8, 11.0 and 11.6 s to 13.8, 13.6 and 12.7 s. The machine was too busy to compare the
times by the clock. A process with less than 1 GiB also has about 4,200 more mappings.

## The archive's writer

The writer is [a process of its own](archive.md), and was outside the budget.

- **It takes less.** It keeps no freed memory, where any other command keeps 32 MiB, and fetches 4 MiB at a time, not 8. A process with less than 512 MiB
  sends one part of 8 MiB at a time, not two. In the case, its data fell from 14.9 to 10.4 MiB.
- **The node makes room for it.** From the writer's start the node counts what it usually takes, which is 12 MiB on a small node, or what it is measured to
  take if that is more. Caches and scratch in memory give way to that.

Tasks do not wait for the writer, because an archive may hang and training must go on. Nor is it killed to make room for them: a model would then stay out of the archive for
as long as a large job runs. So a node whose tasks need all its memory can still pass it together with its writer, and the known issues say so.
