# slow-out-costs-a-run-a-round-trip-for-each-file

**How it showed.** With 4 s for each request to `--out`, a run took minutes to write a tiny model. It made 44 requests one after another, where 0.12.0 made 19.

**Found by:** a tester of `run`.

**The cause.** Once a second machine had to write every model, a small one took the road of the large. A helper with little memory wrote one file at a time, however small, with three requests for each.
The witness then made nine more, and the leader had looked at the destination twice, a request at a time.

**The fix.** Requests that do not depend on each other are made together, a helper's memory is shared by its files' real sizes, and a file that has just been written is read without asking for its size.
Seven are left. [writing-the-model.md](../writing-the-model.md) lists them.

**The test.** The script of this name, and `small_files_wait_for_a_store_together`.

**The cost.** None was measured.
