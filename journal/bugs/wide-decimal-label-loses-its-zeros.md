# A wide decimal's label lost its zeros

**How it showed.** The label 1.10 was the class `1.1` from a Parquet `decimal256`, and `1.10` from a `decimal128`, from CSV, and from the
same table in memory.

**Cause.** Wide decimals were spelt without their last zeros, which suits numbers and categories but not labels.

**Fix.** A value that a narrow decimal could hold keeps them. BigQuery's 38 places still lose them, as no narrow column has their values.

**Test.** `test_a_decimal_label_is_spelt_alike_at_any_width`.

**Cost.** Such classes have other names than in a model of 0.7.0.

**Found by:** a tester, from the code.
