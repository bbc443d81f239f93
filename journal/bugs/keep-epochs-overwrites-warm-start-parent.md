# A warm start overwrote its parent with a kept epoch

**How it showed.** `train --warm-start epochs/epoch-2 --keep-epochs epochs` gave another model when it was run again
after an interruption.

**Cause.** Nothing kept the parent apart from the folders that the job writes.

**Fix.** Each `epoch-N` that the job will write goes through `guard::check_not_input` with the parent, before training
starts.

**Test.** `a_warm_start_never_keeps_an_epoch_in_place_of_its_parent`.

**Cost.** Such a job needs another `--keep-epochs` folder.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
