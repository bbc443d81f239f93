# compare-omits-the-names

**How it showed.** If two models differed only in the names of their columns, or in `same_indices`, `compare` listed no
input, and said that this should never happen.

**Found by:** a tester of the clients.

**The cause.** The names are in the fingerprint but not in the data's hash, and `same_indices` decides which of a parent's
weights are taken. The list of inputs had neither.

**The fix.** It has `feature names`, as their number and a hash, and `same_indices`.

**The test.** `test_compare_lists_the_names_and_same_indices`, in `python/tests/test_names.py`.

**The cost.** None.
