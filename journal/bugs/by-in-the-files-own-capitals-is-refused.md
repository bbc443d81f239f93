# `--by` in the file's own capitals was refused

**How it showed.** With `--by BRAND`, the model no longer found its `brand` in the column `BRAND`.

**Cause.** Two wanted names that differ only in case are taken for two columns.

**Fix.** A query's own column no longer counts as a rival of the model's.

**Test.** `test_a_query_may_spell_a_column_as_its_file_does`.

**Cost.** None.

**Found by:** a tester of the files that users bring.
