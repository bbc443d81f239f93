# first-leader-with-part-of-the-data-decides-the-model

**How it showed.** The first machine lacked a volume below the data. All four exited with 0 and a model of half the rows. It was never released.

**Found by:** a tester of the rewritten `run`.

**The cause.** The leader's own listing was pinned, and the nodes then left every other file out. That bypassed their check that all see the same.

**The fix.** Before the first job, up to eight other machines list the folder. A file that is not pinned, and is older than the pin, shows that the pin lacks files. It is then withdrawn, and the leader gives way. If machines see other contents, or most lack files, the run is refused and nothing is recorded.

**The test.** `only_a_file_that_has_come_since_the_pin_is_left_out`, and the case of this name in `tests/bugs`.

**The cost.** Nine more listings of a folder, side by side.
