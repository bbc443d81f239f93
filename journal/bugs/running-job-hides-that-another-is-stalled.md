# A running job hid that another was stalled

**How it showed.** A `--local-parts` job waited for a machine that was down. It was not `stalled` for as long as any other job trained.

**Found by:** a tester of the core.

**The cause.** Any running job excused a wait, unless stored data was lacking.

**The fix.** Files that may be on a machine which is down count as lacking data.

**The test.** The script of this name.

**The cost.** None.
