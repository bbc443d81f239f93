# A small JSON shard of nulls refused the whole export

**How it showed.** Shards named `export-00000000000N.json` were refused if an optional column was null throughout one. The
same rows trained as one file.

**Cause.** Only names that start with `part-` counted as one table.

**Fix.** A folder's JSON files whose names differ only in their digits are one table too.

**Tests.** The case of this name in `tests/bugs`.

**Cost.** Such a file that has lost a column, with no new key in its place, is read as nulls.

**Found by:** a tester.
