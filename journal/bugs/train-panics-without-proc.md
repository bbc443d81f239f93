# train-panics-without-proc

**How it showed.** Where `/proc` was not mounted, `train` panicked unless it was given `--memory`.

**The cause.** The library that finds the free memory read none, and then asserted that there was some.

**The fix.** The memory then comes from the `sysinfo` system call, and from the control group's limit if that can be read.

**The test.** `it_trains_where_proc_is_not_mounted`, in `crates/cli/tests/train.rs`.

**The cost.** None where `/proc` is mounted. Elsewhere at least half of the machine's memory is taken to be free.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
