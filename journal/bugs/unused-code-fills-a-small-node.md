# Code that was never run filled a small node

**How it showed.** `test_the_leader_of_far_too_small_nodes_deletes_a_job_within_its_memory` failed about one run in three:
"a node of 32 MiB has used 33931264 bytes".

**Cause.** The peak comes just after the election. The leader then had 12 MiB of data, which it
[needs](last-resort-leader-passes-its-memory.md), and 19 MiB of mapped files, nearly all the program itself. When a page
of the program is first used, Linux maps at least 64 KiB around it, and the code that a leader runs is spread over 28 MiB.
Unmapping the code twice a second did not help, because the election mapped 10 MiB of it within a tenth of a second.
The amount also depends on how the file came into the page cache: a copy of the program took 3 MiB more than the file
that the linker had written.

**Fix.** A node with under 96 MiB cuts its code and constants into mappings of 16 KiB when it starts (`split_code` in
`server/src/process.rs`). The kernel maps no neighbour beyond the end of a mapping. This had been tried and dropped
before, when the node seemed to fit without it. It does not depend on timing, or on how the file was written.

These are the leader's peaks in that test's case, in MiB. Eight clusters ran side by side, on 32 cores with a load of 37
to 88.

| The program | Peaks of 12 runs |
|---|---|
| Before, as linked | 27.2 27.5 27.8 27.9 28.0 28.1 28.3 28.8 28.9 28.9 29.0 29.1 |
| Before, a copy | 30.4 30.4 30.6 30.6 30.9 31.1 31.1 31.1 31.2 31.6 31.9 32.5 |
| After, as linked | 22.3 22.5 22.8 23.0 23.2 23.2 23.2 23.3 23.6 23.7 23.7 24.1 |
| After, a copy | 21.7 22.4 22.5 22.8 22.8 23.0 23.1 23.3 23.5 23.5 23.6 23.6 |

In one run that went on until the job's copies had been removed, the peak was 23.7. Pieces of 32 KiB gave 24.5, and
pieces of 64 KiB gave 27.2, as the higher of two runs each.

**Tests.** That test, unchanged, and `a_small_node_maps_little_more_of_the_program_than_it_uses` in `process.rs`. Without
the fix, reading one byte there maps 65,536.

**Cost.** Such a node has about 2,300 more mappings, and takes more page faults to map the code that it uses. The time
of those was not measured by itself, and the case takes as long as before. The pages that are no longer mapped may still
be in the page cache, from which the kernel can drop them.

**Found by:** the test, in repeated runs of the release build.
