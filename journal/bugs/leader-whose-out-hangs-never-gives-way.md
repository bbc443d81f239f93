# leader-whose-out-hangs-never-gives-way

**How it showed.** `--out` hung on the leader alone, and no model was written.

**Found by:** a tester who followed up others' leads.

**The cause.** The thread that wrote the model was also the only one that could have given up.

**The fix.** Another thread watches it. If no byte moves for too long, the node gives way, and declines shares for as long as it hangs.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
