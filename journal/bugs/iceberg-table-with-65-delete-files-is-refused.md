# An Iceberg table with 65 delete files was refused

**How it showed.** 65 inserts and one DELETE, as DuckDB writes them, were refused.

**Cause.** The manifest ties those delete files to no data file, so each applied to all, and a data file may have only 64.

**Fix.** If a partition has over 32 such files, the listing reads which data files each names. A data file from which over 64
files truly delete rows is still refused by name.

**Test.** `test_each_data_file_may_have_a_delete_file`.

**Cost.** Those delete files are read once more.

**Found by:** a tester who followed the earlier testers' leads.
