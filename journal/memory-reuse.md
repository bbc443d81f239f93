# Reusing freed memory under a hard cap

## The problem

A node must stay under its `--memory`, so it gave every allocation of 256 KiB or more back to the system at once, and allowed glibc one heap. `train` did that only when it was given `--memory`.
So a node paid a page fault for every 4 KiB of each epoch's normalizers, sums and buffers, and its threads shared one lock for small allocations.

## Options

These are single runs of 30 million listings on five separate machines of 8 cores.

| Option | Whole job | Opening an epoch, median | Peak memory |
| --- | --- | --- | --- |
| As it was | 45.9 s | 0.13 s | 3,140 MiB |
| glibc keeps all that is freed, in as many heaps as it likes | 41.7 s | 0.06 to 0.08 s | 3,662 MiB, and 4,860 MiB after one more job |

The second option shows what there is to gain. It cannot be used, because nothing bounds what the heaps keep, and a node that passes its cap is killed.
We expected the same of jemalloc and mimalloc, whose reserved addresses count against `RLIMIT_DATA`, and did not try them.

## What we chose (dc7977a)

A large allocation is still a mapping of its own, but freed mappings of up to 16 MiB are kept for reuse, up to a limit (`base/src/mapping.rs`). A reused mapping is cut to the
exact number of pages, so only the kept ones are waste. The limit comes out of the memory that admission already leaves to the process: about 500 MiB on a node of 27 GiB, and nothing below 768 MiB.
Large nodes also get several heaps. `Buffer` and the global allocator had two ways of asking for huge pages, and now share one.

The first version had two bugs, which `base/tests/allocator.rs` now reproduces. A process under `RLIMIT_DATA` could abort while it still kept freed mappings, so an allocation that fails now
gives them up and tries again. And a child that was forked while another thread held their lock hung in its first large allocation, so a thread that finds the lock taken now does without them.

The first comparison showed no gain: 59.4 s against 60.5 s for 50 million listings on eight machines, with another change mixed in. So we later timed one program
on one set of eight machines, with the reuse switched on and off in turns. With it the job took **34.8, 39.2, 34.5 and 33.2 s, and without it 41.7, 38.2 and 36.1 s.**
The first two runs with it and the first without were of a slightly earlier build.
