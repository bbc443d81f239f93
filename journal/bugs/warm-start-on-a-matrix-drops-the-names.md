# warm-start-on-a-matrix-drops-the-names

This bug is only partly fixed.

**How it showed.** A parent was trained on a frame, and its child on the same rows as a bare matrix. The child read a
frame with reversed columns by position, and top-1 fell from 99.7% to 59.7%.

**The cause.** A model's feature names come only from its own data.

**The fix.** Python gives a matrix of the same width its parent's names. That would turn off the check that the columns
have not been renumbered, so it does so only with `same_indices`, or if no column is rare enough for that check.

**What is left.** Files, and other matrices. The names must reach ingest with the job, and count as inherited there, so
that features are still matched and checked by index. That changes the protocol, and has not been tried.

**The test.** `test_a_warm_start_on_a_bare_matrix_keeps_its_parents_names`, in `python/tests/test_numbers.py`.

**The cost.** Names are part of a fingerprint, so such a child has another than one trained on the same rows in a file.
