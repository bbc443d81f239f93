# A brief denial hid a Delta log

**How it showed.** After three denied requests, a partition passed for plain Parquet, and deleted rows were trained on.

**Cause.** The guard that asks again refused only if it could not tell, and passed if it saw the log.

**Fix.** Files that may be a table's are read as plain ones only once the store has said that there is no log.

**Tests.** `test_no_brief_denial_hides_a_log` in `python/tests/test_stores.py`.

**Cost.** The command ends with status 1, and must be repeated.

**Found by:** a tester.
