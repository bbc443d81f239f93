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

**The tests.** The first seven in `python/tests/test_names.py`.

**The cost.** `ParentModel` has one more field. A warm start saves a header of its own if it has `--same-indices`, a dense
matrix or a parent that remembers `multiline-csv`. The options of every job on a bare matrix list `matrix_width`, as only some warm starts' did.
