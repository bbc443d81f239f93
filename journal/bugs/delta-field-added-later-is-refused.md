# A field that a Delta table's struct had gained was refused

**How it showed.** Training on `attrs.colour` failed, because the older file had no such column.

**Cause.** Only top-level names were compared with the schema.

**Fix.** The fields of structs are compared too.

**Tests.** `test_a_field_that_a_struct_has_gained_is_missing_in_older_files` in `python/tests/test_delta.py`.

**Cost.** None.

**Found by:** a tester.
