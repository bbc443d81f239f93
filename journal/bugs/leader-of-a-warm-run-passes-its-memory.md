# leader-of-a-warm-run-passes-its-memory

**How it showed.** With a parent of four million words, the leader took 245 MiB of a budget of 184.

**Found by:** a tester of `run`.

**The cause.** It loaded the parent's catalogue, and copied it into pieces to upload.

**The fix.** The pages are uploaded from the file, and the pieces on their way take an eighth of the budget. `submit` opens its parent in the same way. The leader now takes 52 MiB.

**The test.** The case of this name in `tests/bugs`.

**The cost.** None.
