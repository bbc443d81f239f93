# UUIDs from Polars got other answers

**How it showed.** A Parquet file's UUID column was 10.5% right through Polars, and 100% through Arrow.

**Cause.** Polars drops the type and gives 16 bytes, which were decoded as text.

**Fix.** Such a value has two meanings, since a file's reader spells out a UUID and keeps plain bytes. So 16 bytes that are not
UTF-8 are refused, as a cell or as a label, if all the column's values have 16. Other bytes that are not UTF-8 still get a warning.

**Test.** `test_bytes_that_may_be_uuids_are_refused`.

**Cost.** Such a file must be read with pandas or Arrow, or given by its path.

**Found by:** a tester.
