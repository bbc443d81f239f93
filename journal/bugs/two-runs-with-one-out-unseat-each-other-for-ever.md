# two-runs-with-one-out-unseat-each-other-for-ever

**How it showed.** Two runs with one `--out` began 30 times in 70 s, and wrote no model.

**Found by:** a tester of `run`.

**The cause.** A leader unseated any writer, taking it for a paused leader of its own run.

**The fix.** A work folder's name shows its run. Any other writer is waited for, until its files have stayed the same for two minutes.

**The test.** `a_work_folder_shows_whose_it_is`, and the case of this name in `tests/bugs`.

**The cost.** None.
