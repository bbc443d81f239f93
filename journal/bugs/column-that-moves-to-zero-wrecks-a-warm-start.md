# column-that-moves-to-zero-wrecks-a-warm-start

**How it showed.** A column lay around 2000 in the parent's rows, and around 0 in the child's. In nine warm starts the top-1 was
66 to 73, where cold starts had 94 to 96. They are now within 0.3 points of the cold starts.

**Found by:** a tester of the clients.

**The cause.** [The guard](changed-column-wrecks-a-warm-start.md) saw a move only if the child had centred the column, because
one that is not centred may lie anywhere. So the child inherited intercepts that made up for values of 2000.

**The fix.** The column has also left the parent's centre if a typical row of the child is too short to have such a value.

**The test.** `a_column_may_move_to_zero_before_a_warm_start`.

**The cost.** Such a column is learnt afresh, as one that has moved elsewhere is.
