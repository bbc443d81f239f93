# Decimals of 76 digits were said not to be numbers

**How it showed.** A column of BigQuery's `BIGNUMERIC` was refused.

**Cause.** A cell holds a decimal in 128 bits.

**Fix.** Wider ones are spelt out with all their digits, and then mean what that text does in CSV.

**Tests.** `test_decimals_of_any_width_mean_the_same` in `python/tests/test_spark.py`.

**Cost.** None for other columns.

**Found by:** a tester.
