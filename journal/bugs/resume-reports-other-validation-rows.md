# A resumed job mixed figures, and missed kept epochs

**How it showed.** After `--validation` was changed, early epochs had the old rows' figures. After the `--keep-epochs`
folder was removed, the early epochs stayed missing.

**Cause.** The checkpoint knew nothing of the held-out rows, and only the path of the kept epochs.

**Fix.** It has a hash of the rows, and the saved figures are dropped if that differs. Each kept epoch must still have
its fingerprint, or the job starts afresh.

**Test.** `figures_from_other_held_out_rows_are_dropped` and `a_job_starts_afresh_if_a_kept_epoch_is_gone`.

**Cost.** Resuming opens each kept model.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
