# An empty page of a listing hid a Delta log

**How it showed.** With 1,000 delete markers at the start of the log, a partition passed for plain Parquet, and deleted rows
were trained on.

**Cause.** The search for a log read one page, and dropped its token.

**Fix.** It follows the pages until it finds an entry or the end.

**Tests.** `test_an_empty_page_hides_no_log` in `python/tests/test_stores.py`.

**Cost.** A large folder called `metadata` that is not Iceberg's is listed whole.

**Found by:** a tester.
