# shared-predict-of-many-labels-kills-nodes

**How it showed.** `predict --shared --top 100` on one gzip file of 600,000 rows aborted nodes of 96 MiB.

**Found by:** a tester.

**The cause.** The Parquet library's file writer holds the description of every column of every row group until the end. A row group was also bounded by its cells, and not by the length of their text.

**The fix.** `ParquetFile` serializes each group's description at once, and keeps it in a temporary file beyond 256 KiB. A group also ends at 1.5 MiB of text. So the writer's memory does not depend on the rows, on the nodes or on one machine.

**Not taken.** Asking for the memory as it grows would have saved the node, but failed an admitted job. Larger groups only make the growth a square root.

**The test.** The case of this name in `tests/bugs`, and `the_library_reads_back_any_number_of_groups`.

**The cost.** The answers have no page index. A footer of over 2 GiB is refused.
