# parent-of-earlier-release-is-never-outdated

**How it showed.** With twenty times the rows of a parent of release 0.5.0, the log-loss was 0.543, against 0.493 cold.

**Found by:** a tester.

**The cause.** The comparison with the parent ended early if that had another recipe, or if the job gave `--step`.

**The fix.** The rows are compared in any case. A parent of another recipe is dropped unless it knows many other rows. If it has
no sample of its rows, it must have had twice as many.

**The test.** `test_a_parent_of_an_earlier_release_is_dropped_for_more_rows`.

**The cost.** A parent of release 0.5.0 with as many rows as its child is dropped even if they were other rows.
