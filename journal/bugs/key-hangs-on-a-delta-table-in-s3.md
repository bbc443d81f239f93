# Repeating a key hung for a Delta table in S3

**How it showed.** The second `submit --shared --key` printed nothing and never ended.

**Cause.** A table's objects had no version, so the files had no digest, and the comparison took that for a listing that had
not ended.

**Fix.** Those objects get their ETags from the bucket's listing. Whether the files are listed is now kept apart from their
digest, so a store without ETags has its rows compared.

**Tests.** `test_a_key_is_compared_with_a_table_in_a_bucket` in `python/tests/test_delta.py`.

**Cost.** One request for each file that was committed while the table was being listed.

**Found by:** a tester.
