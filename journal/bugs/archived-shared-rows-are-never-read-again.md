# An archived job's lost rows were neither read again nor given up

**How it showed.** An archived `--shared` job dropped its model while its files were out of reach, and so kept its rows. When their disks were emptied, 16 objects
stayed unavailable with no error, and `--data-of` was admitted and failed.

**Found by:** the simulator, and then a tester of the faults that the journal admitted.

**The cause.** The review of a cache stopped once the model had been dropped.

**The fix.** Rows that came from files are given up once any part of them is gone for good, as they already were when the model was dropped. The rest is of no use.

**The test.** `rows_that_have_outlasted_the_cache_are_given_up_once_part_of_them_is_lost` in the simulator.

**The cost.** None.
