# Ids of two types failed the answers

**How it showed.** If a text id followed a whole row group of integer ids, Parquet answers failed, on one machine and within one part
of a scoring job. The same rows in another order were answered.

**Cause.** The first row group fixed the column's type.

**Fix.** The writer goes on, and reports a type that holds all the ids. The nodes already write a part of another type again, and one
machine now does so too.

**Test.** The case of this name in `tests/bugs`.

**Cost.** Such rows are scored twice. From a pipe they are still refused, with the advice to write CSV.

**Found by:** a tester, from the code.
