# A compressed file was blamed on its line ends

**How it showed.** Nine of twenty `.xz` and `.deflate` files were refused for line ends or a missing column.

**Cause.** A file was known to be binary only by a zero byte in its first line.

**Fix.** Before anything is read as lines, xz and zip are known by their magic numbers, and Hadoop's codecs by their
extensions.

**Tests.** `test_a_compression_that_is_not_unpacked_is_named` in `python/tests/test_spark.py`.

**Cost.** None.

**Found by:** a tester.
