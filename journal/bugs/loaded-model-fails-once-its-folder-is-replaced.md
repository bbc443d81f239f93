# A loaded model failed once its folder had been replaced

**How it showed.** After `old = Model.load("m")` and `train(..., out="m")`, every `old.predict` failed, and said to try again.

**Cause.** Weights are read at their first use, and their files were opened by name only then.

**Fix.** `Model.load` keeps the files of weights open. There are at most eight. Reading the weights at once would not do,
because they may not fit in memory, and a warm start's parent needs none of them there.

A process holds at most 256 such files, so that many models do not use up its descriptors. It holds none on NFS, SMB or FUSE,
where an open file could keep the next writer from clearing up. That exception was not tested. In those cases, and for
`save`, pickling and a warm start, a replaced folder still gives an error, which now says to open the model again.

**Test.** `test_a_model_answers_after_its_folder_has_been_replaced`. `test_many_models_do_not_use_up_the_open_files` checks the limit.

**Cost.** Replaced weights take their disk until the `Model` is collected.

**Found by:** a tester of the clients.
