# Sparse rows of one length were read as dense ones

**How it showed.** A file with `values` and `term_indices`, two of each in every row, trained a model of two features.

**Cause.** [The earlier fix](ragged-values-are-read-as-dense.md) knew sparse rows only by their uneven lengths.

**Fix.** Training also refuses the values if the equally long list is called indices. Under any other name the rows stay dense, as the
manual says: an embedding may stand beside as many token ids, and no option could then insist on it.

**Test.** `test_the_values_of_sparse_rows_are_not_read_as_dense_ones`.

**Cost.** None.

**Found by:** a tester.
