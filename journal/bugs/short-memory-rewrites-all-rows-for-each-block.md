# With little memory, `train` rewrote all rows' sums for each class block

**How it showed.** One epoch on 2.5 million rows in 20,000 classes wrote 13 GB of scratch files with `--memory 64MiB`.

**Cause.** Unless all rows' partial sums fitted in memory, each tile read and wrote those of its example block.

**Fix.** The sums of the loaded slice stay in memory for the whole pass, and the plan counts them with the slice. The same epoch
writes 0.6 GB. The sums are integers, so no bit changes.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** Slices are a little shorter when memory is that short.

**Found by:** a tester.
