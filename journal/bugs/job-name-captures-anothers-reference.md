# A job called `weekly@3` captured another user's third epoch

**How it showed.** After Bob had submitted `--name weekly@3`, Ann's `export weekly@3` gave her his model.

**Cause.** The whole word was taken for a name if any user's job had it.

**Fix.** Such a name is refused, by the same `split_epoch` that reads references. If an earlier job has one, the
caller's own jobs decide, and a word that still means two models is refused.

**Test.** `a_submission_with_any_one_bad_field_is_refused` and
`an_old_name_with_an_epoch_captures_nobody_elses_reference`.

**Cost.** Such names are refused.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
