# link-out-of-a-runs-data-is-called-a-missing-volume

**How it showed.** A link led out of the data, and `--data-root` was forgotten. The machines submitted one job after another, and blamed a missing volume. It was never released.

**Found by:** a tester of the rewritten `run`.

**The cause.** The leader listed the files without its node's data roots. Nodes that refuse pinned files count as not seeing them.

**The fix.** Before it pins the files, the leader makes sure that its node may read each.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
