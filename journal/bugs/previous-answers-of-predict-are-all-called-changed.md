# Previous answers from `predict` were all called changed

**How it showed.** `previous=old.predict(rows, top=1).labels` called 300 of 300 rows changed, against 32.

**Cause.** That array has one column, and each of its rows was spelt as a label, such as `['a']`.

**Fix.** `previous`, `given_label`, `within`, `exclude` and `skip_label` refuse a nested column or a table.

**Test.** `python/tests/test_arguments.py`: `test_a_nested_column_is_refused`.

**Cost.** None.

**Found by:** a tester of the clients.
