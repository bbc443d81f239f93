# Large records in a state aborted the leader

**How it showed.** A node of 96 MiB aborted at job 29 or 30, where with etcd job 35 was refused.

**Cause.** A snapshot read 16 entries of a megabyte at once, and held all the changes since the last one.

**Fix.** A reader asks for half a megabyte at a time, by the sizes in the listing, and holds 2 MiB of changes. If there are more,
it reads the entries again for the next range of keys. Job 35 is now refused.

**Test.** `large_changes_are_read_a_few_at_a_time`.

**Cost.** With 4 MiB of changes, a snapshot reads its entries two or three times.

**Found by:** a tester of the operator's tools.
