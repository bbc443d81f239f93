# A Parquet table's `weight` was taken for the sample weights

**How it showed.** A table with `label`, `text` and a product's `weight` gave another model as Parquet than as CSV.

**Cause.** The column was guessed whenever no feature column was named, which is also so for the default `text`.

**Fix.** It is guessed only for a file whose lists are read.

**Test.** `a_tables_column_called_weight_is_used_only_if_it_is_named`.

**Cost.** A model that was trained with the guess does not remember it, so `audit` now reads other weights for it.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
