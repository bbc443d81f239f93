# period-is-read-as-its-ordinal

**How it showed.** A month of pandas was `2021-03` in a frame and in CSV, and `614` in the frame's Parquet file. A model of that
file had a top-1 of 1.00 on it, and under 0.2 on the CSV file.

**Found by:** a tester of the clients.

**The cause.** Parquet and Arrow hold a period's ordinal. Its frequency is in the metadata of an extension type, which was not read.

**The fix.** `crates/data/src/row/cell/period.rs` turns an ordinal into the value that pandas writes. Parquet's reader uses it, and
so does Python for tables of Arrow and Polars. A model without `decoded_cells` in its catalogue keeps the ordinals.

**The tests.** `test_a_period_of_pandas_means_the_same_in_every_form` and
`a_period_is_spelt_as_pandas_does_except_for_an_earlier_model`.

**The cost.** Such data gives another model than before. The child of a model that has ordinals learns those categories and classes
afresh, and as numbers, years and units under a day have another scale than the parent's. If the labels are periods, `compare`
refuses to read such a Parquet file for an earlier and a new model together.

**Later.** This fix caused [equal-fingerprints-read-cells-differently](equal-fingerprints-read-cells-differently.md) and
[parent-with-ordinals-is-refused](parent-with-ordinals-is-refused.md), whose fixes replace parts of it.
