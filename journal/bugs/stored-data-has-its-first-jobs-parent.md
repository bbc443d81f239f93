# stored-data-has-its-first-jobs-parent

**How it showed.** A job with `--data-of` did not give what `train` gives on the same rows.

- It took over the stored job's `--same-indices`. It started from a renumbered parent that `train` refuses, and its top-1
  was 0.626, where the right parent gave 0.911.
- A warm start on a stored matrix without names could miss its parent's names, or take them one column off. Top-1 on a
  frame was then 0.49.
- A job without a parent got the names of the stored job's parent.
- A warm start forgot its own parent's `multiline-csv`, and so refused a table that `train`'s model scored.

**Found by:** a tester of the core. The fix turned up two more. A stored frame skipped the check of its order against a
parent without names, and a validation table was matched by the names of the stored job's parent.

**The cause.** What was stored depended on the parent of the job that stored it. The header had that job's `same_indices`
and its parent's `had_numbered_columns` and `trusted_lines`. Python gave a matrix's width only if that parent had names,
and wrote those names into the rows of a dense matrix.

**The fix.** A data set's header has none of these. `CatalogueHeader::start_from` adds them to each model's header, on one
machine and on a cluster, where the steps of a warm start carry the job's `ParentOptions`. Python always gives a
bare matrix's width, and the rule for dense matrices has moved to `inherit_names`. `FeatureMatcher` checks the order.
Refusing such jobs would have been less code, but they are valid.

**The tests.** Those that use `data_of` in `python/tests/test_names.py`.

**The cost.** `ParentModel` has one more field. A warm start saves a header of its own if it has `--same-indices`, a dense
matrix or a parent that remembers `multiline-csv`. The options of every job on a bare matrix list `matrix_width`, as only some warm starts' did.

**What a tester of the fix found.**

- A crash that the fix had caused. With a `validation` frame, a job on a matrix that had taken its first parent's names read those
  names as indices. Python now asks the catalogue for the indices.
- Python reads columns that are called by numbers as names or as indices, whichever the parent needs. A frame with the columns
  3, 2, 1, 0 that was stored without a parent was matched to one by position: top-1 was 0.003, against 0.987 from `train`.
  The stored rows cannot be put in another order, so the option `numbered_table` now notes how the table was read, and a job
  that needs another way is refused. This is only the case if `train` would have read it differently, except that a table which was
  read for one parent is refused for every other.
- Stored Parquet skipped the check of [its lists](parquet-list-is-missed-in-silence.md). A job's progress now has the lists and the
  shortest dense row, and the leader refuses what `train` does.

The protocol, the records and the summary have new fields for these.
