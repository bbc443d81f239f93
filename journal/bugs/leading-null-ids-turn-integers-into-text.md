# Leading null ids turned integers into text

**How it showed.** After 150,000 rows with a null id, one machine wrote the integer ids that followed as text.

**Cause.** The first row group decided the column's type, and took text if it had no id.

**Fix.** Row groups wait in a temporary file until every id column has shown a value, or the rows end. The nodes still
[write a misfit part again](shared-predict-fails-on-a-run-of-null-ids.md).

**Not chosen.** Scoring the rows again, as the nodes do, is impossible for a pipe. Holding the groups in memory has no bound.

**Test.** The case of this name in `tests/bugs`.

**Cost.** The answers before a column's first id pass through `$TMPDIR` uncompressed, if they fill more than one row group.

**Found by:** a tester.
