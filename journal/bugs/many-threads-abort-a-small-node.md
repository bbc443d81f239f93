# many-threads-abort-a-small-node

**How it showed.** Nodes of 60 MiB with 32 to 128 threads aborted after a few ordinary jobs.

**Found by:** a tester.

**The cause.** A node could start three blocking threads for each of its `--threads`. Each stack counts in full against `RLIMIT_DATA`, and no plan had them. On a node with 31 threads, the stacks had 72 or 188 KiB resident, of 512. The pool that orders classes had stacks of 2 MiB.

**The fix.** `process_bytes` has a share for stacks, and `Threads::within` starts only the threads that fit in it. Every pool of a node's arithmetic has the same small stacks.

**Not taken.** A share that follows `--threads` would cost nodes of one thread nothing, but every piece of advice would then have to know the threads that the larger node would use. Smaller stacks leave too little margin over 188 KiB.

**The test.** The case of this name in `tests/bugs`, and `the_stacks_fit_in_what_is_kept_for_them`.

**The cost.** By the formula, tasks get 8 MiB less on a node of 256 MiB, 56 less of 1 GiB and 192 less of 16 GiB. A node of up to 128 MiB loses no memory, and uses at most four threads.
